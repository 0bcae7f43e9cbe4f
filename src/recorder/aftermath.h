#pragma once

#include "base/status.h"
#include "recorder/losses.h"

namespace tidemesh::recorder {

// What goes wrong in a recording's last moments shows only after its end. This says how long to listen on,
// and which of the losses that then show are the recording's.
class Aftermath {
 public:
  // `last` is the latest status before the end.
  Aftermath(Instant end, const Status& last);

  void note_status(Instant now, const Status& status);
  bool is_over() const { return is_over_; }
  Losses before_the_end(const Losses& found) const;

 private:
  Instant end_;
  Duration patience_;
  std::set<PeerId> failing_;  // speakers, in any status since
  bool is_over_ = false;
};

}  // namespace tidemesh::recorder
