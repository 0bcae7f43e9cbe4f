#pragma once

#include <pthread.h>

#include <functional>
#include <mutex>
#include <string>
#include <thread>

#include "base/time.h"

namespace tidemesh::lab {

// Whoever holds it runs at the priority of whoever waits for it. With a plain mutex, a real-time thread would
// wait for as long as the holder queued for a core.
class LendingMutex {
 public:
  LendingMutex();
  LendingMutex(const LendingMutex&) = delete;
  ~LendingMutex() { pthread_mutex_destroy(&mutex_); }

  void lock() { pthread_mutex_lock(&mutex_); }
  void unlock() { pthread_mutex_unlock(&mutex_); }

 private:
  pthread_mutex_t mutex_;
};

// A thread that does one job over and over. Under load that is much cheaper than waking for each datagram.
// It ticks at whole multiples of the period, so that threads on one core share an interrupt.
class Ticker {
 public:
  Ticker(const std::string& name, Duration period, std::function<void()> job);

  // The job does not run while this is held.
  [[nodiscard]] std::unique_lock<LendingMutex> hold() { return std::unique_lock{mutex_}; }
  void stop() { thread_ = {}; }

 private:
  LendingMutex mutex_;
  std::jthread thread_;
};

// The cores that this process may use.
size_t usable_cores();
// Enough threads for `peers`, as far as half of those cores go.
size_t threads_for(size_t peers, size_t peers_per_thread);

}  // namespace tidemesh::lab
