#pragma once

#include <functional>
#include <mutex>
#include <string>
#include <thread>

#include "base/time.h"

namespace tidemesh::lab {

// A thread that does one job over and over. Under load that is much cheaper than waking for each datagram.
class Ticker {
 public:
  Ticker(const std::string& name, Duration period, std::function<void()> job);

  // The job does not run while this is held.
  [[nodiscard]] std::unique_lock<std::mutex> hold() { return std::unique_lock{mutex_}; }
  void stop() { thread_ = {}; }

 private:
  std::mutex mutex_;
  std::jthread thread_;
};

// The cores that this process may use.
size_t usable_cores();
// Enough threads for `peers`, as far as half of those cores go.
size_t threads_for(size_t peers, size_t peers_per_thread);

}  // namespace tidemesh::lab
