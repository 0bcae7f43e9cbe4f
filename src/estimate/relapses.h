#pragma once

#include <optional>

#include "base/rate.h"

namespace tidemesh {

// Remembers a load that has proved too much more than once. One spell of lateness may have been a rush of
// joining, or other work on the machine. A second, soon after the first was cured, is the load coming back.
class Relapses {
 public:
  // Call ten times a second. `load` is in the same terms as the limit.
  void update(bool late, Rate load);
  // Somewhat less than the load at which the last relapse began, until it is time to try again.
  std::optional<Rate> limit() const;

 private:
  // Times are in updates.
  int late_for_ = 0;  // in the present spell
  int well_for_ = 0;
  int wary_for_ = 0;  // a spell that begins meanwhile is a relapse
  int limited_for_ = 0;
  int patience_ = 0;
  Rate onset_;  // the load when the present spell began
  Rate limit_;
};

}  // namespace tidemesh
