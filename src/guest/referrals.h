#pragma once

#include <utility>

#include "guest/doors.h"

namespace tidemesh::guest {

// Looks for a better host on one guest's behalf. Each node that is named costs both ends a handshake, so
// referrals that lead nowhere grow ever rarer.
class Referrals {
 public:
  // Nodes in places that may be nearer to a guest with that round trip. A place is named once, and once more
  // after a camera starts, so in the end only those are that a member has since come to.
  std::vector<Door> poll_nearer(Instant now, const Mesh& mesh, Random& random, Duration rtt, bool open_only,
                                bool has_camera);

  // True the first time, with a camera and without.
  bool poll_neighbours(bool has_camera) {
    return !std::exchange(neighbours_named_[has_camera ? 1 : 0], true);
  }

  // Whether they differ from those of the last call.
  bool poll_new_anchors(std::span<const RunTag> anchors) {
    if (std::ranges::equal(anchors, anchors_)) return false;
    return !std::exchange(anchors_, {anchors.begin(), anchors.end()}).empty();
  }

  // Whether it is time to ask this guest again to make room.
  bool may_be_asked(Instant now) const { return now >= asked_at_ + asking_gap_; }
  bool may_be_leaving(Instant now) const { return now < asked_at_ + kFirstAskingGap; }
  Instant asked_at() const { return asked_at_; }
  void note_asked(Instant now);
  // Its host has room again, so the next shortage is news.
  void note_room() { asking_gap_ = kFirstAskingGap; }

 private:
  static constexpr Duration kFirstAskingGap = 750ms;

  std::set<Place> named_;
  std::vector<RunTag> anchors_;
  std::array<bool, 2> neighbours_named_{};
  bool has_searched_for_camera_ = false;
  Instant search_at_ = kLongAgo;
  Duration search_gap_ = 400ms;
  Instant asked_at_ = kLongAgo;
  Duration asking_gap_ = kFirstAskingGap;
};

}  // namespace tidemesh::guest
