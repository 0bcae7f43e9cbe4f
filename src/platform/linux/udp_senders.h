#pragma once

#include <vector>

#include "platform/descriptor.h"

namespace tidemesh {

// The sockets through which one port sends. Linux charges a socket for each datagram until it has left, and
// holds 208 kB for every neighbour that does not answer ARP. At the usual limit two dead neighbours fill a
// socket, and so would cost every other peer its datagrams. The port then goes on through another socket.
class UdpSenders {
 public:
  // With the usual limit, they hold what one socket is asked for.
  static constexpr size_t kMost = 20;

  int current(const Fd& first) const { return place_ == 0 ? first.get() : spares_[place_ - 1].get(); }
  // The current one is full. It turns to one that has room, and is false if there can be none.
  bool turn_from_full(const Fd& first);
  // From now on, also for those that are opened later.
  bool allow_fragments(const Fd& first);

 private:
  bool open_spare(const Fd& first);

  std::vector<Fd> spares_;
  size_t place_ = 0;
};

}  // namespace tidemesh
