#pragma once

#include <array>

#include "mesh/floor_history.h"
#include "mesh/peer.h"

namespace tidemesh {

// The most that may be queued on this node's last mile without its links knowing, because it stood there
// before they opened. Half of such a queue goes into their clock offsets. See journal/standing-queues.md.
//
// Every round trip crosses the last mile, so no queue there is longer than the round trip to the nearest
// peer. All of that is charged, in each direction, until it has passed a LoadProbe. The links that were open
// during a decisive one have no such queue in their floors. Failing that, most links must agree that it is
// idle: a queue here would be on all of them, so one link's level floor may be luck. Those links then see any
// later queue, and the charge returns if they are all lost.
class HiddenQueue {
 public:
  // The links' votes on one direction.
  struct Poll {
    size_t level = 0;
    size_t queued = 0;
    bool complete = false;  // some link has been level for the whole time
    size_t rises = 0;
    Duration total_rise{};
    // Of the links that were open during the latest probe: whether they lose as a full buffer does.
    size_t overflowing = 0;
    size_t flowing = 0;
    // And whether they have lately met their floors, as they would not on a plateau of a queue that moves.
    size_t above_floor = 0;
    size_t at_floor = 0;
    // Those that have, less those that have not, among all links that are older than the latest probe.
    int still_idle = 0;
    // The least by which each way has lengthened, of the links that have known the line empty.
    std::optional<Duration> least_lengthening;
    bool has_newcomer = false;  // a link that has not

    void add(const FloorHistory::Vote& vote);
  };

  // Of the links that are up and cross the last mile. Each time is the least of theirs.
  struct Survey {
    size_t calm_peers = 0;                   // that tell of no queue of their own
    std::array<Poll, 2> polls;               // by direction
    Duration present_rtt = Duration::max();  // with whatever is queued now
    Duration lowest_rtt = Duration::max();   // that a link has ever seen
    Duration jitter = Duration::max();
    Instant opened = kNever;
    std::array<Instant, 2> opened_if_near_floor{kNever, kNever};  // by direction

    void add(Duration rtt, Duration lowest, Instant link_opened, const FloorHistory& history);
  };

  // The latest LoadProbe that one direction has passed.
  struct Probe {
    Instant passed_at = kLongAgo;
    Duration nearest_rtt{};   // the least since it began
    bool telling = false;     // its load would have shown any queue that the long wait could
    bool conclusive = false;  // it was telling, or its load was fitted to a line that is known to be slow
    bool decisive = false;  // it is conclusive by what it measured itself, and not by an estimate of the line
    bool had_room = false;  // a heavier load had just raised the delay plainly, so the buffer was not full
    bool undone = false;    // a later one failed while no link watched the line
  };

  // Call it when a link comes up, and a few times a second.
  void update(Instant now, const Survey& survey);
  // Whether links that were shown idle have seen the line empty since any other's word was last taken.
  void set_watched(DelaySample::Direction direction, bool watched) {
    watched_[static_cast<size_t>(direction)] = watched;
  }

  bool needs_load_probe(Instant now, DelaySample::Direction direction) const;
  bool passed_inconclusively(DelaySample::Direction direction) const {
    const Probe& probe = probes_[static_cast<size_t>(direction)];
    return probe.passed_at != kLongAgo && !probe.conclusive;
  }
  Instant probed_at(DelaySample::Direction direction) const {
    return probes_[static_cast<size_t>(direction)].passed_at;
  }
  Duration nearest_rtt() const { return survey_.lowest_rtt; }
  void set_probe(DelaySample::Direction direction, const Probe& probe);
  // The latest pass may have been luck, so level floors no longer end the charge on the strength of it.
  void fail_probe(DelaySample::Direction direction);

  // For how many periods a link's floor must be level.
  size_t level_periods(Instant now, DelaySample::Direction direction) const;
  // As of the latest survey.
  bool looks_idle(DelaySample::Direction direction) const;
  // A decisive probe has just found it free, and a link that opened then was being timed meanwhile.
  bool was_probed_since(Instant now, DelaySample::Direction direction, Instant link_opened) const;
  // And so that link can watch it. Its floor may hold its peer's queue, so a calm peer's is preferred.
  bool can_be_watched_by(Instant now, DelaySample::Direction direction, Instant link_opened, bool calm) const;
  Duration least_jitter() const { return survey_.jitter; }
  Duration at_most(DelaySample::Direction direction) const;
  // What may stand there beyond that, because the probe was too light or too noisy to tell.
  Duration untested(DelaySample::Direction direction) const;
  // What may have come to stand there since the latest probe. With a like queue at each peer it passes for
  // longer paths. That leaves those links' clocks right, but not the clock of a link that opens afterwards.
  Duration behind_longer_paths(DelaySample::Direction direction) const {
    return lengthening_[static_cast<size_t>(direction)];
  }
  // A conclusive probe has shown it idle, and it has been so ever since. Floors loosen, and so in time take
  // in any queue. So once one has stood, only another probe can show that it has gone.
  bool is_clear(Instant now, DelaySample::Direction direction) const;
  // The most by which it may differ between two links, both directions together.
  Duration movement() const;

 private:
  Duration resolution(size_t links) const;
  bool eldest_are_near_floor(size_t i) const;
  bool is_probed(size_t i) const;

  std::array<Probe, 2> probes_;
  std::array<Duration, 2> nearest_since_probe_{};  // the least present round trip
  std::array<Duration, 2> lengthening_{};          // it outlasts the links that showed it
  // The highest present round trip in this period and the last: a far link sees a queue drain a little later.
  std::array<Duration, 2> recent_{};
  Instant period_began_ = kLongAgo;
  Survey survey_;
  Duration lowest_ever_ = Duration::max();
  Instant surveyed_at_ = kLongAgo;
  Instant first_opened_ = kNever;
  std::array<bool, 2> watched_{};
  std::array<bool, 2> once_idle_{};
  std::array<Instant, 2> clear_at_{kLongAgo, kLongAgo};
};

}  // namespace tidemesh
