#pragma once

#include <memory>

#include "base/address.h"
#include "base/time.h"

namespace tidemesh {

// One way to ask one router to forward one UDP port. Every call blocks, for a few seconds at most.
class HomeRouter {
 public:
  // Short, so that a killed node's mapping soon goes.
  static constexpr std::chrono::seconds kLease = 10min;
  // A router on the same network answers in milliseconds. `tidemesh host` waits this long if none does.
  static constexpr int kPolls = 8;
  static constexpr Duration kPoll = 100ms;

  struct Grant {
    Address outside;
    Duration lasts;
  };

  HomeRouter() = default;
  HomeRouter(const HomeRouter&) = delete;
  HomeRouter& operator=(const HomeRouter&) = delete;
  virtual ~HomeRouter() = default;

  virtual const char* protocol() const = 0;
  // `held` is what it granted last, if that has not run out.
  virtual std::optional<Grant> map(const std::optional<Address>& held) = 0;
  virtual void unmap(const Address& held) = 0;
};

// The default IPv4 gateway, which is the only one that is believed, with the port of NAT-PMP and PCP.
std::optional<Address> default_gateway();

// `inside` is this machine's address and port. The first goes on by PCP if the router speaks only that.
std::unique_ptr<HomeRouter> nat_pmp_router(const Address& gateway, const Address& inside);
std::unique_ptr<HomeRouter> pcp_router(const Address& gateway, const Address& inside);
// Null if the gateway does not answer a search.
std::unique_ptr<HomeRouter> find_upnp_router(const Address& gateway, const Address& inside);

}  // namespace tidemesh
