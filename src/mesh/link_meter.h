#pragma once

#include "mesh/floor_history.h"
#include "mesh/last_mile.h"
#include "mesh/link_clock.h"
#include "mesh/timing.h"

namespace tidemesh {

// Turns the timings and counters that arrive on one link into its delays, clock offset and loss.
class LinkMeter {
 public:
  // `rough_offset` need only be right to within a minute.
  LinkMeter(Instant now, Peer peer, Duration rough_offset)
      : peer_(peer), opened_at_(now), rough_offset_(rough_offset) {}

  Instant opened_at() const { return opened_at_; }

  void count_sent() { ++out_.datagrams; }
  // `skipped` is how many counters it jumped over, or -1 if it filled such a gap.
  void count_arrived(int64_t skipped) {
    ++in_.datagrams;
    missing_ = static_cast<uint8_t>(missing_ + skipped);
  }

  Timing unpack(ByteView packed, Instant arrived) const;
  // Takes in a timing from the peer. False if a newer one has overtaken it.
  bool add(Instant now, Instant arrived, const Timing& timing, LastMile& last_mile, LinkView& view);
  // Takes in the SendStamp of a datagram that left after the newest timing.
  void add_stamp(Instant arrived, ByteView stamp);
  // Counts the gaps in `window` that reordering has had time to fill.
  void count_gaps(Instant now, const ReplayWindow& window, LastMile& last_mile, LinkView& view);
  // For when the peer begins to send in another session, and after an outage, which is not loss.
  void restart_counting_gaps(const ReplayWindow& window);
  // Brings the view's clock up to date. False while that is unknown.
  bool read_clock(Instant now, LinkView& view) const;

  const LinkClock& clock() const { return clock_; }
  void allow_for_drift(double drift) { clock_.allow_for_drift(drift); }
  const FloorHistory& history() const { return history_; }
  // Adds what this link knows of this node's last mile.
  void testify(Instant now, const LastMile& last_mile, const LinkView& view,
               HiddenQueue::Survey& survey) const;
  // If a probe, or this link and most others, have shown the last mile idle, its floors are taken to hold no
  // queue.
  void take_verdict(Instant now, LastMile& last_mile);

  // The measured parts of a timing that leaves now.
  Timing report(Instant now);
  Instant timing_arrived_at() const { return newest_arrived_; }
  uint32_t round_trips() const { return round_trips_; }

 private:
  // One direction's datagrams since its last sample.
  struct Flow {
    uint32_t datagrams = 0;
    uint8_t most_missing = 0;
    LossTally losses;
    uint16_t newly_lost(uint8_t missing, bool up);
  };

  void add_passage_in(Passage passage);
  void add_echo(Instant now, Instant arrived, const Timing& timing, LastMile& last_mile, LinkView& view);
  void add_one_way(Instant now, DelaySample sample, Duration apparent, Passage quickest,
                   Duration remote_queues, LastMile& last_mile, LinkView& view);
  // The queue that a timing shows on the last mile, or that the floors have taken in. Not above zero if none.
  Duration beyond_noise(Duration queued, std::optional<Duration> idle_rtt) const;
  // Of each way, since this link knew the last mile empty. Nothing if it never has.
  std::optional<Duration> lengthening(const HiddenQueue& hidden, DelaySample::Direction direction) const;
  void note_if_empty(Instant now, const LastMile& last_mile, DelaySample::Direction direction);
  // What this link's floor may hold of a queue on the last mile.
  Duration hidden_in_floor(const HiddenQueue& hidden, DelaySample::Direction direction) const;
  void check_verdict(HiddenQueue& hidden);
  bool is_excused(Instant now) const;
  void vote(Instant now, const LastMile& last_mile, const LinkView& view);

  Flow in_;
  Flow out_;
  Quickest since_timing_;  // of the way in, for this end's clock
  Quickest since_report_;  // and for the peer's
  uint8_t missing_ = 0;
  Peer peer_;
  uint32_t round_trips_ = 0;
  Instant opened_at_;
  Duration rough_offset_;
  Instant newest_sent_at_ = kLongAgo;  // on the peer's clock
  Instant newest_arrived_ = kLongAgo;
  uint64_t counted_to_ = 0;
  uint64_t count_next_to_ = 0;
  Instant counted_at_ = kLongAgo;
  LinkClock clock_;
  FloorHistory history_;
  Instant peer_queued_at_ = kLongAgo;  // when it last told of a queue on its own last mile
  bool uplink_is_clear_ = false;
  // By direction.
  std::array<FloorHistory::Vote, 2> votes_;
  std::array<std::optional<Duration>, 2> idle_rtt_;  // its base, when that was last shown to hold no queue
  // The same, but never by the word of links that have all lengthened.
  struct Empty {
    Instant at;
    Duration rtt;
  };
  std::array<std::optional<Empty>, 2> known_empty_;
  std::array<bool, 2> verdict_holds_{};
  std::array<Instant, 2> met_floor_at_{kLongAgo, kLongAgo};
  std::array<Instant, 2> verdict_at_{kLongAgo, kLongAgo};
};

}  // namespace tidemesh
