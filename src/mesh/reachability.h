#pragma once

#include <set>
#include <utility>

#include "mesh/knocker.h"

namespace tidemesh {

// Works out where others see this node, and what lies between. If each sees another port, it is a symmetric
// NAT. Otherwise the node is open if a greeting arrives from somewhere that it has never sent to, and behind
// a cone if members that it has asked for one, by way of others, do not get through.
class Reachability {
 public:
  Reachability(RunTag own_run, std::vector<Address> local, const Directory& directory, const Links& links,
               Knocker& knocker, uint64_t seed, Instant now);

  void set_local_addresses(Instant now, std::vector<Address> local);
  void observe(Instant now, RunTag observer, const Address& seen);
  // Every address that is sent anything, and every one that a greeting for this run comes from.
  void note_sent(const Address& to);
  void note_greeted(Instant now, const Address& from);
  // An earlier run at this address may have left its NAT open to all that it knew.
  void note_announcement(Instant now, const Announcement& other);

  void handle_timeout(Instant now);
  Instant next_wake() const { return std::min(test_at_, ask_at_); }

  // True once after reach() or addresses() may have changed.
  bool take_change() { return std::exchange(changed_, false); }
  const std::vector<Address>& local_addresses() const { return local_; }
  Reach reach() const;
  const std::optional<Address>& seen_at() const { return seen_at_; }
  std::vector<Address> addresses() const;
  // It has been asked for a greeting, which would prove nothing if this node sent to it first.
  bool is_witness(Peer peer) const;

 private:
  struct Observation {
    RunTag observer;
    Address seen;
    Instant at;
  };

  bool is_local(const Address& address) const;
  void move_to(Instant now, const Address& seen);
  void set_filter(Reach filter);
  void judge_mapping();
  void ask_where(Instant now);
  void choose_witnesses();
  void test_filter(Instant now);

  RunTag own_run_;
  const Directory& directory_;
  const Links& links_;
  Knocker& knocker_;
  Random random_;
  Instant started_at_;
  bool changed_ = false;
  std::vector<Address> local_;

  std::optional<Address> seen_at_;
  std::deque<Observation> observations_;  // the newest few, each by another observer
  bool symmetric_ = false;
  Instant ask_at_;

  std::set<Address> contacted_;
  Reach filter_ = Reach::unknown;
  bool proven_open_here_ = false;
  bool follows_run_behind_nat_ = false;
  std::vector<Peer> witnesses_;
  int test_rounds_ = 0;
  Duration test_pause_ = 1s;
  Instant test_at_;
};

}  // namespace tidemesh
