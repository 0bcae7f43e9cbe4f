#pragma once

#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "base/datagram.h"
#include "base/result.h"
#include "base/time.h"
#include "platform/descriptor.h"
#include "platform/udp_paths.h"

namespace boost::asio {
class io_context;
}

namespace tidemesh {

inline constexpr uint16_t kUsualPort = 7400;

// The node's one UDP socket. It never blocks, and knows when each datagram came, however late it is read.
class UdpSocket {
 public:
  static constexpr size_t kBatch = 32;
  // Asked for each way. Linux charges about 2.3 kB a datagram and doubles this figure, so it holds a good
  // second of a full call.
  static constexpr int kBufferBytes = 4 << 20;
  // A browser chooses the size of what it sends (RFC 6347, 4.1.1.1). This is far more than a path across the
  // internet carries in one piece, and nothing of a longer datagram is given.
  static constexpr size_t kLargestReceived = 4096;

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
  // From another port at the same address, which is closed again at once.
  void send_from_fresh_port(const Datagram& datagram);
  void set_nat64(const std::optional<Nat64>& nat64) { paths_.set_nat64(nat64); }

  // Has `io` call `on_readable` once, when there is something to receive. Does nothing if it is waiting
  // already.
  void watch(boost::asio::io_context& io, std::function<void()> on_readable);
  // Datagrams no longer wake `io`.
  void stop_watching();

  // How many datagrams were not sent, since the system had no room for them.
  uint64_t unsent() const { return unsent_; }
  int fd() const { return fd_.get(); }
  const Address& bound() const { return bound_; }

 private:
  friend class SendThread;
  struct State;  // each system's own
  UdpSocket(Fd fd, int family, const Address& bound);
  static void set_options(const Fd& fd);
  static void report_asked_addresses(const Fd& fd, int family);
  static bool port_was_taken();

  Fd fd_;
  int family_;
  Address bound_;
  UdpPaths paths_;
  uint64_t unsent_ = 0;
  std::unique_ptr<State> state_;
};

}  // namespace tidemesh
