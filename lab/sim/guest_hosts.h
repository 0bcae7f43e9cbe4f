#pragma once

#include <functional>
#include <list>
#include <set>

#include "base/random.h"
#include "sim/guest_line.h"
#include "wire/invitation.h"

namespace tidemesh::lab {

// Chooses the node that takes a simulated guest in, and keeps a second one ready. It is
// web/src/guest/hosts.ts, step for step, and the reasons are given there. It leaves out the asking of
// witnesses, since no simulated node poses as a host.
class GuestHosts {
 public:
  static constexpr Duration kTick = 100ms;

  GuestHosts(PeerConnections& connections, const Invitation& invitation, uint64_t seed);

  // Returns whether the host has changed.
  bool tick(Instant now);
  GuestLine* host() const { return host_; }
  std::list<GuestLine>& lines() { return lines_; }
  const std::list<GuestLine>& lines() const { return lines_; }

 private:
  struct Known {
    Address address;
    std::optional<RunTag> run;
    Duration cost{};
    Instant dialled_at = kLongAgo;
    std::optional<Duration> rtt;
    std::vector<Address> via;
  };

  // Those that answer, but for the host, the best first.
  std::vector<GuestLine*> others();
  bool is_stranded(const GuestLine& line) const;
  bool will_do(const GuestLine* line) const;
  void review(Instant now);
  // Nothing: it stays where it is.
  std::optional<GuestLine*> choose(Instant now, GuestLine* best);
  std::optional<GuestLine*> watch(Instant now, GuestLine* standby);
  bool is_open_only() const { return nats_missed_ >= 3 && !has_passed_a_nat_; }
  bool is_in_use(const Known& door) const;
  void dial_more(Instant now);

  PeerConnections& connections_;
  const Invitation invitation_;
  Random random_;
  std::list<GuestLine> lines_;
  GuestLine* host_ = nullptr;
  std::vector<Known> doors_;
  std::set<RunTag> refusals_;
  Instant compare_until_ = kNever;
  bool refused_ = false;
  int nats_missed_ = 0;
  bool has_passed_a_nat_ = false;
  size_t ticks_ = 0;
  uint32_t most_reached_ = 0;
  bool host_is_cut_off_ = false;
  int tries_left_ = 0;  // of the search that that began
  int dialled_ = 0;     // since it last lost a host
};

}  // namespace tidemesh::lab
