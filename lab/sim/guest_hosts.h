#pragma once

#include <map>
#include <ranges>

#include "roaming/choice.h"
#include "sim/guest_line.h"
#include "sim/guest_status.h"
#include "wire/invitation.h"

namespace tidemesh::lab {

// Holds a lab guest's lines for a roaming::Choice, as web/src/guest/hosts.ts does for the page. It asks no
// witnesses, since no node of the lab poses as a host.
class GuestHosts {
 public:
  static constexpr Duration kTick = roaming::Choice::kTick;

  GuestHosts(PeerConnections& connections, const Invitation& invitation, uint64_t seed);

  // For the lines that it dials from now on.
  void set_deadline(Duration deadline, Duration extension);

  // Returns whether the host has changed.
  bool tick(Instant now, bool is_sending);
  GuestLine* host() { return host_ && lines_.contains(*host_) ? &lines_.at(*host_) : nullptr; }
  auto lines() { return std::views::values(lines_); }
  auto lines() const { return std::views::values(lines_); }
  GuestStatus status() const;
  // The open members by which nodes have lately answered, as in web/src/guest/pod/reflectors.ts.
  const std::vector<Address>& reflectors() const { return reflectors_; }

  Duration wall_lead{};  // of the wall clock over the page's own

 private:
  std::vector<roaming::Door> keep(std::span<const guest::Door> doors);
  void keep_reflector(const guest::Door& door);
  void obey(Instant now, roaming::Command command);

  PeerConnections& connections_;
  const Invitation invitation_;
  Duration deadline_ = invitation_.deadline;
  Duration extension_{};
  roaming::Choice choice_;
  std::map<Address, roaming::DoorId> ids_;
  std::map<roaming::DoorId, guest::Door> doors_;
  std::map<roaming::DoorId, GuestLine> lines_;
  std::vector<Address> reflectors_;  // the latest last
  std::optional<roaming::DoorId> host_;
  roaming::DoorId next_id_ = 0;
  size_t dials_ = 0;
  size_t moves_ = 0;
};

}  // namespace tidemesh::lab
