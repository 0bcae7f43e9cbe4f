// UPnP's WANIPConnection.

#include "daemon/router.h"

#include <miniupnpc/miniupnpc.h>
#include <miniupnpc/upnpcommands.h>

#include <utility>

namespace tidemesh {
namespace {

constexpr int kDiscoveryMs = 1000;
// Other machines behind the same router may have the first ones.
constexpr int kPortsTried = 4;
// The library gives the router's own codes as they are, and its own below zero.
constexpr int kConflict = 718;
constexpr int kOnlyPermanentLeases = 725;

std::string ip_of(const Address& address) {
  const std::string text = address.to_string();
  return text.substr(0, text.rfind(':'));
}

bool is_at(const char* url, const Address& host) {
  const std::string_view text = url ? url : "";
  const std::string start = "http://" + ip_of(host);
  return text.starts_with(start + ":") || text.starts_with(start + "/");
}

class Upnp final : public HomeRouter {
 public:
  explicit Upnp(const Address& inside) : inside_(inside) {}
  ~Upnp() override { FreeUPNPUrls(&urls_); }

  // Any device on the network can answer a search, so only what the router itself serves is believed.
  bool find(const Address& gateway) {
    int error = 0;
    UPNPDev* devices = upnpDiscover(kDiscoveryMs, nullptr, nullptr, UPNP_LOCAL_PORT_ANY, 0, 2, &error);
    for (UPNPDev** next = &devices; *next;) {
      if (is_at((*next)->descURL, gateway)) {
        next = &(*next)->pNext;
      } else {
        UPNPDev* impostor = std::exchange(*next, (*next)->pNext);
        impostor->pNext = nullptr;
        freeUPNPDevlist(impostor);
      }
    }
    const bool found = devices && UPNP_GetValidIGD(devices, &urls_, &gateway_, nullptr, 0) > 0 &&
                       is_at(urls_.controlURL, gateway);
    freeUPNPDevlist(devices);
    return found;
  }

  const char* protocol() const override { return "UPnP"; }

  std::optional<Grant> map(const std::optional<Address>& held) override {
    std::array<char, 40> ip{};
    if (UPNP_GetExternalIPAddress(urls_.controlURL, service(), ip.data()) != 0) return std::nullopt;
    std::optional<Address> outside = Address::parse(std::string{ip.data()} + ":0");
    if (!outside) return std::nullopt;
    outside->port = held.value_or(inside_).port;
    for (int tried = 0; tried < kPortsTried; ++tried, ++outside->port) {
      const bool is_held = held && tried == 0;
      int result = add(outside->port);
      // Some routers refuse to renew a mapping, even one that an earlier run of this node has left.
      if (result == kConflict && leads_here(outside->port).value_or(is_held)) {
        remove(outside->port);
        result = add(outside->port);
      }
      if (result == 0) return Grant{*outside, kLease};
      // A request with no answer may have been carried out, and a busy router keeps what it has granted.
      if (result < 0 || (is_held && result != kConflict)) break;
    }
    return std::nullopt;
  }

  // Once it has run out, or at another router with the same address, that port may be somebody else's.
  void unmap(const Address& held) override {
    if (leads_here(held.port).value_or(true)) remove(held.port);
  }

 private:
  const char* service() const { return gateway_.first.servicetype; }

  void remove(uint16_t outside_port) {
    UPNP_DeletePortMapping(urls_.controlURL, service(), std::to_string(outside_port).c_str(), "UDP", nullptr);
  }

  // A lease of zero outlives a killed node, so it is asked only of a router that says it takes no other.
  int add(uint16_t outside_port) {
    const auto add_for = [&](std::chrono::seconds lease) {
      return UPNP_AddPortMapping(urls_.controlURL, service(), std::to_string(outside_port).c_str(),
                                 std::to_string(inside_.port).c_str(), ip_of(inside_).c_str(), "Tidemesh",
                                 "UDP", nullptr, std::to_string(lease.count()).c_str());
    };
    const int result = add_for(kLease);
    return result == kOnlyPermanentLeases ? add_for(0s) : result;
  }

  // Nothing if the router does not say.
  std::optional<bool> leads_here(uint16_t outside_port) {
    std::array<char, 16> ip{};
    std::array<char, 6> port{};
    if (UPNP_GetSpecificPortMappingEntry(urls_.controlURL, service(), std::to_string(outside_port).c_str(),
                                         "UDP", nullptr, ip.data(), port.data(), nullptr, nullptr,
                                         nullptr) != 0)
      return std::nullopt;
    return Address::parse(std::string{ip.data()} + ":" + port.data()) == inside_;
  }

  Address inside_;
  UPNPUrls urls_{};
  IGDdatas gateway_{};
};

}  // namespace

std::unique_ptr<HomeRouter> find_upnp_router(const Address& gateway, const Address& inside) {
  auto router = std::make_unique<Upnp>(inside);
  return router->find(gateway) ? std::move(router) : nullptr;
}

}  // namespace tidemesh
