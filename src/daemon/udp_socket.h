#pragma once

#include <memory>
#include <span>
#include <vector>

#include "base/datagram.h"
#include "base/result.h"
#include "client/posix.h"
#include "daemon/arrival_clock.h"

namespace tidemesh {

inline constexpr uint16_t kUsualPort = 7400;

// The node's one UDP socket. It never blocks, and moves many datagrams with each system call.
class UdpSocket {
 public:
  static constexpr size_t kBatch = 32;

  struct Arrival {
    Address from;
    Instant at;
    MutableBytes bytes;
  };

  // With no address: every interface, IPv4 and IPv6, on the usual port or else on any free one.
  static Result<UdpSocket> open(const std::optional<Address>& address);
  UdpSocket(UdpSocket&&) noexcept;
  ~UdpSocket();

  // Up to kBatch datagrams, which last until the next call. Fewer mean that the socket is now empty.
  std::span<const Arrival> receive();
  // Up to kBatch datagrams. Any that the kernel refuses are lost, as they might have been further on.
  void send(std::span<const Datagram> datagrams);

  int fd() const { return fd_.get(); }
  const Address& bound() const { return bound_; }

 private:
  struct Inbox;
  UdpSocket(Fd fd, int family);
  bool allow_fragments();

  Fd fd_;
  int family_;
  bool fragments_ = false;
  Address bound_;
  ArrivalClock clock_;
  std::unique_ptr<Inbox> inbox_;
};

}  // namespace tidemesh
