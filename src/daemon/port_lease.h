#pragma once

#include <string>

#include "daemon/router.h"

namespace tidemesh {

struct PortMapping {
  Address outside;
  const char* protocol;  // "NAT-PMP", "PCP" or "UPnP"
};

// The one mapping that a node holds at its router. It is closed when this is destroyed. Every call blocks.
class PortLease {
 public:
  explicit PortLease(uint16_t port) : port_(port) {}
  PortLease(const PortLease&) = delete;
  PortLease& operator=(const PortLease&) = delete;
  ~PortLease() { release(); }

  // Renews the mapping, or asks for one. Returns how long that is granted for, or nothing if it failed.
  std::optional<Duration> renew(Instant now);
  // It outlasts a renewal that failed, until it runs out.
  std::optional<PortMapping> mapping(Instant now) const;

 private:
  struct Network {
    Address gateway;
    Address inside;
    std::optional<std::string> router_hardware;
  };

  void follow_network();
  std::optional<Duration> ask(Instant now, HomeRouter& router);
  void release();

  uint16_t port_;
  std::optional<Network> network_;
  std::unique_ptr<HomeRouter> router_;  // the one that granted it
  Address outside_;
  Instant expires_ = kLongAgo;
};

}  // namespace tidemesh
