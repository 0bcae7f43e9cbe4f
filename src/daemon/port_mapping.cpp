#include "daemon/port_mapping.h"

#include <miniupnpc/miniupnpc.h>
#include <miniupnpc/upnpcommands.h>
#include <natpmp.h>

#include <algorithm>
#include <memory>
#include <utility>

#include "base/time.h"
#include "platform/inet.h"
#include "platform/sockets.h"

namespace tidemesh {
namespace {

// Short, so that a killed node's mapping soon goes and a restarted router's soon comes back.
constexpr std::chrono::seconds kLease = 10min;
constexpr std::chrono::seconds kRenewal = 2min;
// It doubles from here. A route can come after the address, and a router's service after its DHCP.
constexpr std::chrono::seconds kFirstRetry = 5s;
// A router on the same network answers in milliseconds. `tidemesh host` waits this long if none does.
constexpr int kNatPmpPolls = 8;
constexpr Duration kNatPmpPoll = 100ms;
constexpr int kUpnpDiscoveryMs = 1000;
constexpr uint16_t kUpnpPortsTried = 4;

class NatPmp {
 public:
  NatPmp() : open_(initnatpmp(&client_, 0, 0) == 0) {}
  NatPmp(const NatPmp&) = delete;
  ~NatPmp() { closenatpmp(&client_); }

  // The default gateway's IP address, which is the only one that the library takes answers from.
  std::optional<std::string> router() const {
    char ip[INET_ADDRSTRLEN];
    if (!open_ || !inet_ntop(AF_INET, &client_.gateway, ip, sizeof ip)) return std::nullopt;
    return ip;
  }

  // A lease of zero removes the mapping.
  std::optional<Address> map(uint16_t port, std::chrono::seconds lease) {
    const auto address =
        answer_to(open_ ? sendpublicaddressrequest(&client_) : -1, NATPMP_RESPTYPE_PUBLICADDRESS);
    if (!address) return std::nullopt;
    const auto mapping =
        answer_to(sendnewportmappingrequest(&client_, NATPMP_PROTOCOL_UDP, port, lease > 0s ? port : 0,
                                            static_cast<uint32_t>(lease.count())),
                  NATPMP_RESPTYPE_UDPPORTMAPPING);
    if (!mapping) return std::nullopt;
    return Address::v4(ntohl(address->pnu.publicaddress.addr.s_addr),
                       mapping->pnu.newportmapping.mappedpublicport);
  }

 private:
  std::optional<natpmpresp_t> answer_to(int sent, uint16_t type) {
    natpmpresp_t answer;
    int result = sent < 0 ? sent : NATPMP_TRYAGAIN;
    for (int i = 0; i < kNatPmpPolls && result == NATPMP_TRYAGAIN; ++i) {
      Awaited router{.fd = client_.s};
      wait_for({&router, 1}, kNatPmpPoll);
      result = readnatpmpresponseorretry(&client_, &answer);
      if (result != 0 || answer.type == type) continue;
      // The library repeats a request after 250 ms, so a slow router answers the last one twice.
      client_.has_pending_request = 1;
      result = NATPMP_TRYAGAIN;
    }
    return result == 0 ? std::optional{answer} : std::nullopt;
  }

  natpmp_t client_{};
  bool open_;
};

bool is_at(const char* url, const std::string& host) {
  const std::string_view text = url ? url : "";
  const std::string start = "http://" + host;
  return text.starts_with(start + ":") || text.starts_with(start + "/");
}

// Any device on the network can answer a search, so only what the router itself serves is believed.
class Upnp {
 public:
  explicit Upnp(const std::string& router) {
    int error = 0;
    UPNPDev* devices = upnpDiscover(kUpnpDiscoveryMs, nullptr, nullptr, UPNP_LOCAL_PORT_ANY, 0, 2, &error);
    for (UPNPDev** next = &devices; *next;) {
      if (is_at((*next)->descURL, router)) {
        next = &(*next)->pNext;
      } else {
        UPNPDev* impostor = std::exchange(*next, (*next)->pNext);
        impostor->pNext = nullptr;
        freeUPNPDevlist(impostor);
      }
    }
    found_ = devices && UPNP_GetValidIGD(devices, &urls_, &gateway_, inside_, sizeof inside_) > 0 &&
             is_at(urls_.controlURL, router);
    freeUPNPDevlist(devices);
  }
  Upnp(const Upnp&) = delete;
  ~Upnp() { FreeUPNPUrls(&urls_); }

  std::optional<Address> map(uint16_t port) {
    char ip[40] = "";
    if (!found_ || UPNP_GetExternalIPAddress(urls_.controlURL, gateway_.first.servicetype, ip) != 0)
      return std::nullopt;
    std::optional<Address> outside = Address::parse(std::string{ip} + ":" + std::to_string(port));
    // Another machine behind the same router may have the port already.
    for (int tried = 0; outside && tried < kUpnpPortsTried; ++tried, ++outside->port) {
      if (add(outside->port, port, kLease) || add(outside->port, port, 0s)) return outside;
    }
    return std::nullopt;
  }

  void unmap(uint16_t outside_port) {
    UPNP_DeletePortMapping(urls_.controlURL, gateway_.first.servicetype, std::to_string(outside_port).c_str(),
                           "UDP", nullptr);
  }

 private:
  // A lease of zero lasts for ever. Some old routers take no other.
  bool add(uint16_t outside_port, uint16_t port, std::chrono::seconds lease) {
    return UPNP_AddPortMapping(urls_.controlURL, gateway_.first.servicetype,
                               std::to_string(outside_port).c_str(), std::to_string(port).c_str(), inside_,
                               "Tidemesh", "UDP", nullptr, std::to_string(lease.count()).c_str()) == 0;
  }

  UPNPUrls urls_{};
  IGDdatas gateway_{};
  char inside_[64] = "";
  bool found_ = false;
};

struct Attempt {
  std::optional<PortMapping> mapping;
  std::function<void()> undo = [] {};
};

// The router is looked for afresh each time, since a laptop may have moved to another network.
Attempt attempt(uint16_t port) {
  NatPmp nat_pmp;
  const std::optional<std::string> router = nat_pmp.router();
  if (!router) return {};
  if (const auto outside = nat_pmp.map(port, kLease)) {
    return {PortMapping{*outside, "NAT-PMP"}, [port] { NatPmp{}.map(port, 0s); }};
  }
  const auto upnp = std::make_shared<Upnp>(*router);
  if (const auto outside = upnp->map(port)) {
    return {PortMapping{*outside, "UPnP"}, [upnp, outside] { upnp->unmap(outside->port); }};
  }
  return {};
}

}  // namespace

PortMapper::PortMapper(uint16_t port, Report report)
    : thread_([this, port, report = std::move(report)](std::stop_token stop) {
        keep_mapped(stop, port, report);
      }) {}

void PortMapper::ask_again() {
  const std::lock_guard lock{mutex_};
  is_asked_ = true;
  asked_.notify_one();
}

void PortMapper::keep_mapped(std::stop_token stop, uint16_t port, const Report& report) {
  Attempt latest;
  std::chrono::seconds retry = kFirstRetry;
  do {
    latest = attempt(port);
    report(latest.mapping);
    std::unique_lock lock{mutex_};
    asked_.wait_for(lock, stop, latest.mapping ? kRenewal : retry, [this] { return is_asked_; });
    retry = std::exchange(is_asked_, false) || latest.mapping ? kFirstRetry : std::min(2 * retry, kRenewal);
  } while (!stop.stop_requested());
  latest.undo();
}

}  // namespace tidemesh
