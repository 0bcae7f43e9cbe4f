#pragma once

#include <memory>

#include "platform/udp_socket.h"

namespace tidemesh {

// Sends a socket's datagrams from another core. The kernel's work on them was a fifth of the time of a host
// with 65 guests, which had one core for everything: see journal/host-cost.md.
class SendThread {
 public:
  explicit SendThread(UdpSocket& socket);
  // It first sends all that it has taken.
  ~SendThread();
  SendThread(const SendThread&) = delete;
  SendThread& operator=(const SendThread&) = delete;

  // False if the socket has to send this one itself. Those that it takes leave in order.
  bool take(const Datagram& datagram);
  // Sets off all that it has taken. Returns the longest that any has waited to leave since the last call.
  Duration flush();
  // As the socket's own count.
  uint64_t unsent() const;

 private:
  struct State;  // each system's own
  std::unique_ptr<State> state_;
};

}  // namespace tidemesh
