#pragma once

#include <functional>
#include <optional>
#include <thread>

#include "base/address.h"

namespace tidemesh {

struct PortMapping {
  Address outside;
  const char* protocol;  // "NAT-PMP" or "UPnP"
};

// Asks the router to forward a UDP port to this machine, keeps that up, and undoes it when destroyed.
// The libraries block, so all this happens on a thread of its own.
class PortMapper {
 public:
  // `report` is called on that thread after every attempt. The first takes a few seconds at most.
  using Report = std::function<void(std::optional<PortMapping>)>;
  PortMapper(uint16_t port, Report report);

 private:
  std::jthread thread_;
};

}  // namespace tidemesh
