#pragma once

#include <future>

#include "base/nat64.h"
#include "wire/invitation.h"

namespace tidemesh {

// That of a network with only IPv6. It may wait for the DNS, but not while there is a route for IPv4.
std::optional<Nat64> look_up_nat64();

// Looks a link's names up in the DNS, again and again, since their addresses may change. Each has a thread
// of its own, so a server that does not answer holds up nothing.
class DoorFinder {
 public:
  explicit DoorFinder(const std::vector<DoorName>& names);

  // All the addresses, if any have changed. A lookup that fails leaves the last ones.
  std::optional<std::vector<Address>> poll(Instant now, bool alone);
  // Those that a web door has given for itself.
  void set_told(const std::vector<Address>& addresses) {
    told_ = addresses;
    is_told_anew_ = true;
  }

 private:
  struct Lookup {
    DoorName name;
    std::vector<Address> addresses;
    std::future<std::vector<Address>> coming;
    Instant asked_at = kLongAgo;
  };

  std::vector<Lookup> lookups_;
  std::vector<Address> told_;
  bool is_told_anew_ = false;
};

}  // namespace tidemesh
