#include "daemon/door_finder.h"

#include <thread>

#include "base/algorithms.h"
#include "daemon/interfaces.h"
#include "platform/socket_address.h"

namespace tidemesh {
namespace {

constexpr Duration kGapWhileAlone = 2s;
// Two groups that began apart meet when one of them finds the other's door.
constexpr Duration kGapInCompany = 30s;
constexpr size_t kMostForAName = 16;

std::vector<Address> ask_dns(const DoorName& name) {
  const addrinfo hints{.ai_socktype = SOCK_DGRAM};
  addrinfo* found = nullptr;
  if (getaddrinfo(name.host.c_str(), std::to_string(name.port).c_str(), &hints, &found) != 0) return {};
  std::vector<Address> addresses;
  for (const addrinfo* each = found; each && addresses.size() < kMostForAName; each = each->ai_next)
    addresses.push_back(to_address(*each->ai_addr));
  freeaddrinfo(found);
  sort_unique(addresses);
  return addresses;
}

// Beside a NAT64 the DNS gives IPv6 addresses for IPv4 doors, and their answers come as from the latter.
std::vector<Address> look_up(const DoorName& name) {
  std::vector<Address> addresses = ask_dns(name);
  if (const std::optional<Nat64> nat64 = addresses.empty() ? std::nullopt : look_up_nat64()) {
    for (Address& address : addresses) address = nat64->to_v4(address);
    sort_unique(addresses);
  }
  return addresses;
}

}  // namespace

std::optional<Nat64> look_up_nat64() {
  return has_only_ipv6() ? Nat64::from_answers(ask_dns({Nat64::kName})) : std::nullopt;
}

DoorFinder::DoorFinder(const std::vector<DoorName>& names) {
  for (const DoorName& name : names) lookups_.push_back({name});
}

std::optional<std::vector<Address>> DoorFinder::poll(Instant now, bool alone) {
  bool changed = std::exchange(is_told_anew_, false);
  std::vector<Address> all = told_;
  for (Lookup& lookup : lookups_) {
    if (lookup.coming.valid() && lookup.coming.wait_for(0s) == std::future_status::ready) {
      const std::vector<Address> found = lookup.coming.get();
      changed |= !found.empty() && std::exchange(lookup.addresses, found) != found;
    }
    if (!lookup.coming.valid() && now >= lookup.asked_at + (alone ? kGapWhileAlone : kGapInCompany)) {
      std::packaged_task task{[name = lookup.name] { return look_up(name); }};
      lookup.coming = task.get_future();
      lookup.asked_at = now;
      std::thread{std::move(task)}.detach();  // leaving must not wait for it
    }
    all.insert(all.end(), lookup.addresses.begin(), lookup.addresses.end());
  }
  return changed ? std::optional{all} : std::nullopt;
}

}  // namespace tidemesh
