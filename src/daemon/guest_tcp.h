#pragma once

#include "platform/listeners.h"

#include <map>
#include <utility>

#include "base/address.h"
#include "base/bytes.h"
#include "base/time.h"

namespace tidemesh {

// Packets over TCP, each led by its length (RFC 4571), for guests whose networks block UDP.
class GuestTcp {
 public:
  struct Owner {
    std::function<void(const Address&, ByteView)> on_packet;
    std::function<void()> on_room;
    std::function<bool(const Address&)> is_known;   // it has passed a check, which may be a copy
    std::function<bool(const Address&)> is_proven;  // it has shown that it has the invitation
  };
  // Without the port, it takes nobody.
  GuestTcp(asio::io_context& io, const Address& where, Owner owner);
  ~GuestTcp();

  // While a stream has none, its packets should wait where they can still be dropped for lateness.
  bool has_room(const Address& to) const;
  void send(const Address& to, ByteView packet);
  // What the system has sent of its own accord since the last call: see webrtc/tcp_cost.h.
  size_t take_uncounted_bytes() { return std::exchange(uncounted_bytes_, 0); }
  // Closes the streams of strangers and of those who have gone.
  void sweep(Instant now);

 private:
  struct Stream;
  void take(asio::ip::tcp::socket socket);
  bool close_a_stranger();
  void read(const std::shared_ptr<Stream>& stream);
  void write(const std::shared_ptr<Stream>& stream);
  void measure(Stream& stream);

  Owner owner_;
  asio::ip::tcp::acceptor acceptor_;
  asio::steady_timer pause_;
  std::map<Address, std::shared_ptr<Stream>> streams_;
  size_t uncounted_bytes_ = 0;
};

}  // namespace tidemesh
