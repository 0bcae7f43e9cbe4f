#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <optional>
#include <thread>

#include "daemon/port_lease.h"

namespace tidemesh {

// Asks the router to forward a UDP port to this machine, keeps that up, and undoes it when destroyed.
// The libraries block, so all this happens on a thread of its own.
class PortMapper {
 public:
  // `report` is called on that thread after every attempt. The first takes a few seconds at most.
  using Report = std::function<void(std::optional<PortMapping>)>;
  PortMapper(uint16_t port, Report report);
  // The machine has come onto another network, so its router is asked at once.
  void ask_again();

 private:
  void keep_mapped(std::stop_token stop, uint16_t port, const Report& report);

  std::mutex mutex_;
  std::condition_variable_any asked_;
  bool is_asked_ = false;
  std::jthread thread_;
};

}  // namespace tidemesh
