#include "daemon/port_lease.h"

#include <utility>

#include "platform/network.h"

namespace tidemesh {

std::optional<Duration> PortLease::renew(Instant now) {
  follow_network();
  if (!network_) return std::nullopt;
  if (const auto lasts = router_ ? ask(now, *router_) : std::nullopt) return lasts;
  // A router that has restarted may answer in another way, or at another port.
  for (const auto find : {nat_pmp_router, find_upnp_router}) {
    std::unique_ptr<HomeRouter> router = find(network_->gateway, network_->inside);
    const Address before = outside_;
    const std::optional<Duration> lasts = router ? ask(now, *router) : std::nullopt;
    if (!lasts) continue;
    if (router_ && router_->protocol() != std::string_view{router->protocol()} &&
        before.port != outside_.port)
      router_->unmap(before);
    router_ = std::move(router);
    return lasts;
  }
  return std::nullopt;
}

std::optional<PortMapping> PortLease::mapping(Instant now) const {
  return router_ && now < expires_ ? std::optional{PortMapping{outside_, router_->protocol()}} : std::nullopt;
}

std::optional<Duration> PortLease::ask(Instant now, HomeRouter& router) {
  const auto grant = router.map(mapping(now) ? std::optional{outside_} : std::nullopt);
  if (!grant || grant->lasts <= 0s) return std::nullopt;
  outside_ = grant->outside;
  expires_ = now + grant->lasts;
  return grant->lasts;
}

// Many homes have the same addresses, so the router's hardware tells them apart.
void PortLease::follow_network() {
  const std::optional<Address> gateway = default_gateway();
  const std::optional<Address> own = gateway ? source_towards(*gateway) : std::nullopt;
  std::optional<Network> found;
  if (gateway && own) found = Network{*gateway, {own->ip, port_}, router_hardware_address()};
  if (network_ && found && network_->gateway == found->gateway) {
    const auto& known = network_->router_hardware;
    if (!found->router_hardware) found->router_hardware = known;
    // This router's port of that number is somebody else's.
    if (known && known != found->router_hardware) router_.reset();
  }
  if (!network_ || !found || network_->gateway != found->gateway || network_->inside != found->inside)
    release();
  network_ = std::move(found);
}

void PortLease::release() {
  if (router_) std::exchange(router_, nullptr)->unmap(outside_);
}

}  // namespace tidemesh
