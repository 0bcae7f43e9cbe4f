#pragma once

#include <array>
#include <optional>

#include "mesh/floor_history.h"
#include "mesh/peer.h"

namespace tidemesh {

// The most that may be queued on this node's last mile without its links knowing, because it stood there
// before they opened. Half of such a queue goes into their clock offsets. See journal/standing-queues.md.
//
// Every round trip crosses the last mile, so no queue there is longer than the round trip to the nearest
// peer. All of that is charged, in each direction, until some link has shown that direction to be idle.
class HiddenQueue {
 public:
  // The least of each of these over the links that are up and cross the last mile.
  struct Survey {
    Duration present_rtt = Duration::max();  // with whatever is queued now
    Duration lowest_rtt = Duration::max();   // that a link has ever seen
    Duration jitter = Duration::max();
    Instant opened = kNever;
    std::array<Instant, 2> opened_if_near_floor{kNever, kNever};  // by direction

    void add(Duration rtt, Duration lowest, Instant link_opened, const FloorHistory& history);
  };

  explicit HiddenQueue(Duration deadline);

  // Call it when a link comes up, and a few times a second.
  void update(Instant now, const Survey& survey);
  void on_shown_idle(DelaySample::Direction direction);

  Duration least_jitter() const { return survey_.jitter; }
  Duration at_most(DelaySample::Direction direction) const;
  // The most by which it may differ between two links, both directions together.
  Duration movement() const;

 private:
  Duration longest_idle_;
  // The highest present round trip in this period and the last: a far link sees a queue drain a little later.
  std::array<Duration, 2> recent_{};
  Instant period_began_ = kLongAgo;
  Survey survey_;
  Duration lowest_ever_ = Duration::max();
  std::array<std::optional<Duration>, 2> lowest_when_idle_;
};

}  // namespace tidemesh
