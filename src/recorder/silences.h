#pragma once

#include <map>

#include "base/status.h"

namespace tidemesh::recorder {

// Follows the members who fall silent with no goodbye. A crash looks like a cut, beyond which they may talk
// on, even with somebody of whom this side never hears.
class Silences {
 public:
  struct Silence {
    SilentMember member;
    Instant from;
    Instant to;
    int listed_in = 0;  // statuses in a row since then
  };

  // `present` are all whom the meeting lists.
  void note_status(Instant now, const Status& status, const std::map<PeerId, std::string>& present);

  const std::vector<Silence>& all() const { return all_; }
  // Of those who are not back, in words. Empty if there are none.
  std::string names_of_the_absent() const;

 private:
  static bool is_back(const Silence& silence);

  std::vector<Silence> all_;
};

}  // namespace tidemesh::recorder
