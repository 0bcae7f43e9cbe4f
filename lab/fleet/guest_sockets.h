#pragma once

#include <utility>

#include "base/bytes.h"
#include "fleet/ticker.h"
#include "network/addresses.h"

namespace tidemesh::lab {

// Guests run inside the lab, so their datagrams pass to and from the switch without the kernel.
struct GuestSockets {
  struct Packet {
    Duration at{};
    SocketIndex socket = 0;
    Address far;
    Bytes bytes;
  };

  // For any thread.
  class Queue {
   public:
    void push(Packet packet) {
      const std::lock_guard lock{mutex_};
      if (packets_.size() < kMostWaiting) packets_.push_back(std::move(packet));
    }
    std::vector<Packet> take() {
      const std::lock_guard lock{mutex_};
      return std::exchange(packets_, {});
    }

   private:
    static constexpr size_t kMostWaiting = 2048;  // only a paused guest has so many

    LendingMutex mutex_;
    std::vector<Packet> packets_;
  };

  Queue sent;
  Queue received;
};

}  // namespace tidemesh::lab
