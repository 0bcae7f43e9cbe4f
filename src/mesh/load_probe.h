#pragma once

#include "governor/governor.h"
#include "mesh/budgets.h"
#include "mesh/links.h"
#include "mesh/load_sender.h"
#include "mesh/load_tally.h"

namespace tidemesh {

// Tells a long path from a queue that keeps still, which no timing can. See
// journal/standing-queues.md.
//
// A line with a standing queue is never free, so whatever is added to it delays all that follows. An idle
// line takes a light load without any rise in its least delay. So a peer and this node time a few dozen small
// datagrams before, under and after a short load.
class LoadProbe {
 public:
  LoadProbe(const Directory& directory, Links& links, Budgets& budgets, Governor& governor, uint64_t seed)
      : directory_(directory), links_(links), sender_(links, budgets), governor_(governor), random_(seed) {}

  // At which this node sends. It puts up no load of more than half that.
  void set_pace(Rate pace);
  // If that is known to be short. A small share of it is then load enough.
  void set_downlink(std::optional<Rate> rate);

  // A queue on the uplink can make only a source's own frames late, and a gateway's as far as it moves.
  void set_source(bool is_source) { is_source_ = is_source; }
  void set_gateway(bool is_gateway) { is_gateway_ = is_gateway; }

  void handle(Instant now, Peer from, const AskLoad& ask) { sender_.oblige(now, from, ask); }
  void handle(Instant arrived, Peer from, const Load& load);
  void handle(Instant arrived, Peer from, const LoadEcho& echo);
  void handle(Instant now, Peer from, const Probing& probing);
  void handle(Instant now, Peer from, const Probed& probed);
  void forget(Peer peer);

  void handle_timeout(Instant now);
  Instant next_wake() const;
  bool has_transmit() const { return sender_.has_transmit(); }
  // Stamped as it leaves.
  bool poll_transmit(Instant now, Datagram& out) { return sender_.poll_transmit(now, out); }

 private:
  using Direction = DelaySample::Direction;

  static constexpr Rate kMostRate = LoadSender::kMostRate;
  static constexpr Rate kLeastRate = LoadSender::kLeastRate;
  static constexpr Duration kPhase = LoadSender::kPhase;
  static constexpr Duration kShortestPause = 100ms;
  static constexpr Duration kLongestPause = 8s;
  // A transfer's round trip with a queue of 20 ms on a path of 30, less half a phase.
  static constexpr Duration kShortTransfer = 30ms;

  // The delays of one phase, on clocks that need not agree.
  struct Floor {
    Duration least = Duration::max();
    int count = 0;
    Instant first_at = kNever;  // when they came
    Instant last_at = kLongAgo;
    std::array<Duration, 4> runners_up{Duration::max(), Duration::max(), Duration::max(), Duration::max()};

    void add(Instant arrived, Duration delay);
    // Between its quickest timings, and so about how far the least may lie above the true floor.
    Duration gap() const;
  };
  struct Arrival {
    Instant at = kLongAgo;
    uint64_t bytes_so_far = 0;  // over the downlink
  };
  // The full load raised the delay by so much that it may have filled an idle line. A standing queue rises in
  // proportion to the load, and that one does not, so the same path is tried with less.
  struct Lighter {
    Peer peer;
    Rate rate;
    int tries = 0;
    Duration last_rise{};

    // For a load that failed. True if the next is to be lighter still.
    bool lighten(Duration rise, Duration tolerance);
  };
  // The probes of one direction of this node's line.
  struct Trial {
    std::optional<Peer> peer;    // while one is running
    Instant next_at = kLongAgo;  // when it ends, or when the next may begin
    Instant planned_end = kLongAgo;
    Duration nearest_rtt{};  // as it began
    Duration lead{};
    Rate expected;        // of the load
    size_t paddings = 0;  // that have come
    std::optional<uint32_t> origin;
    std::array<Floor, Load::kTimedPhases> floors;
    Floor padding_floor;          // of a light load on the uplink
    std::array<Arrival, 2> tail;  // the first timing that left after the load, and the last of that phase
    std::optional<Lighter> lighter;
    Duration pause = kShortestPause;
    int failures = 1;  // that no pass has made up for. It begins at one, since other traffic can fake a pass
    bool seconds = false;           // the running one is only to bear another peer's out
    bool is_share_of_line = false;  // the running one has been lightened to a rate that a heavier one showed
    bool adds_up = false;           // the running one is only for the Tally
  };
  struct Tally {
    // With whom the full load once seemed to fill the line, which a burst of other traffic can fake.
    std::optional<Peer> overran;
    int tries = 0;
    LoadTally rises;
  };
  // A peer can fake a pass, so none is decisive until a second peer's bears it out.
  struct Voucher {
    Peer peer;  // the latest whose pass would be decisive if it could be trusted
    Instant at;
    bool overran_twice = false;  // its full load overran the line, and so did a second one
  };

  std::vector<Peer> strong_peers() const;
  std::optional<Peer> choose_peer(Instant now, Direction direction);
  std::optional<Peer> voucher(Instant now, Direction direction) const;
  // Takes the word of a peer whose pass would be decisive. True if it is.
  bool vouch(Instant now, Direction direction, Peer peer);
  void conclude_overrun(Instant now, Direction direction, Lighter lighter);
  bool is_only_peer(Peer peer) const;
  bool costs_frames(Direction direction) const;
  bool wants_second_opinion(Instant now, Direction direction) const;
  bool has_risen_lately(Instant now, Direction direction) const;
  std::optional<Rate> known_line(Instant now, Direction direction, Peer peer) const;
  Duration telling_rise(Instant now, Direction direction, Peer peer, Rate load) const;
  void begin_if_wanted(Instant now, Direction direction);
  Rate room_on_downlink() const;
  void begin(Instant now, Direction direction, Grant grant);
  void plan_next(Instant now, Direction direction, Peer peer, bool crowded_out);
  void finish(Instant now, Direction direction);
  bool was_still_draining() const;
  bool is_uplink_slow(Peer peer, Duration tolerance);
  bool would_show_on_slow_uplink(Duration tolerance);
  Rate load_of(Direction direction);
  bool wants_repeat(Direction direction) const;
  void add_up(Instant now, Direction direction, Peer peer, Duration rise, Duration tolerance);
  void conclude(Instant now, Direction direction, bool decisive);
  void count_failure(Direction direction);
  void count_pass(Instant now, Direction direction, Peer peer, Duration tolerance, bool slow);
  void take_result(Instant now, const Probed& probed, Duration nearest_rtt, bool decisive);
  void note(Instant arrived, Direction direction, Peer from, Load::Phase phase, uint32_t delay);
  Trial& trial(Direction direction) { return trials_[static_cast<size_t>(direction)]; }

  const Directory& directory_;
  Links& links_;
  LoadSender sender_;
  Governor& governor_;
  Random random_;
  Rate most_asked_ = kMostRate;
  std::optional<Rate> short_downlink_;
  Rate passed_out_;  // the load that its uplink passed
  bool is_source_ = false;
  bool is_gateway_ = false;
  std::array<Trial, 2> trials_;
  std::array<Tally, 2> tallies_;
  std::array<std::optional<Voucher>, 2> vouchers_;
  std::array<Instant, 2> rose_at_{kLongAgo, kLongAgo};  // when a load last raised the delay plainly
  Floor padding_lag_;  // behind the small datagrams, in all probes of the uplink since a conclusive one
};

}  // namespace tidemesh
