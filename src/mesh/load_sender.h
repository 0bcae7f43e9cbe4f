#pragma once

#include <deque>
#include <map>
#include <utility>
#include <vector>

#include "mesh/budgets.h"
#include "mesh/links.h"

namespace tidemesh {

// Sends the timings, padding and echoes of load probes: this node's own, and those that peers ask for.
class LoadSender {
 public:
  // Timings in each phase. Their least is within a fortieth of the jitter's range of the floor.
  static constexpr int kTimings = 40;
  static constexpr Duration kPhase = kTimings * 1ms;
  // A transfer's queue rises until it gives way, one of its round trips after the load begins. So the load
  // leads the timings by the longest queue that there can be and a phase for the transfer's path, up to this
  // much.
  static constexpr Duration kLongestLead = 300ms;
  static constexpr size_t kPaddingPacketBytes = Load::kPaddingBytes + kPacketOverheadBytes;
  static constexpr Rate kLeastRate = Rate::from_kbps(100);
  static constexpr Rate kMostRate = Rate::from_kbps(5000);  // a dozen cameras' worth

  // It ends halfway through its timings. A standing queue stays up for the rest of them, while an idle line
  // that it nearly filled has time to empty.
  static Duration load_length(Duration lead) { return lead + kPhase / 2; }
  static Duration length_of(const AskLoad& ask) { return 3 * kPhase + 2 * ask.lead; }
  // On clocks that need not agree.
  static uint32_t delay_of(const Load& load, Instant arrived);

  LoadSender(Links& links, Budgets& budgets) : links_(links), budgets_(budgets) {}

  // At which this node sends. It puts up no load of more than half that.
  void set_pace(Rate pace);
  Rate most_rate() const { return most_sent_; }

  // Returns about how many bytes that will be.
  size_t plan(Instant now, Peer to, const AskLoad& ask, bool wants_echo);
  // Unless it is busy with others' probes.
  void oblige(Instant now, Peer from, const AskLoad& ask);
  void echo(Instant arrived, Peer from, const Load& load);
  void forget(Peer peer);

  void handle_timeout(Instant now);
  Instant next_wake() const;
  bool has_transmit() const { return !due_.empty(); }
  // Stamped as it leaves.
  bool poll_transmit(Instant now, Datagram& out);

 private:
  struct Planned {
    Instant at;
    Peer to;
    Load load;
  };
  // One for whose probe this node is sending.
  struct Obliged {
    Peer peer;
    Instant until;
  };

  void send_echoes();

  Links& links_;
  Budgets& budgets_;
  Rate most_sent_ = kMostRate;
  std::deque<Planned> planned_;  // soonest first
  std::deque<Planned> due_;
  std::vector<std::pair<Peer, LoadEcho>> echoes_;
  Instant echoes_due_ = kNever;
  std::map<Peer, Duration> load_behind_;  // how long after its plan the latest padding left
  std::vector<Obliged> obliged_;
  size_t most_obliged_ = 1;
};

}  // namespace tidemesh
