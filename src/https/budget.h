#pragma once

#include "platform/asio.h"

#include <boost/asio/ip/tcp.hpp>
#include <cstdint>

namespace tidemesh::https {

// What one connection may read and be sent. It lies under TLS, HTTP and WebSocket, as Beast's rate policy, so
// it also bounds what those buffer and answer of their own accord. Whoever exceeds it loses the connection.
class Budget {
 public:
  // All that is read from a stranger: room for a chain of certificates and the longest head. Beast throws on
  // a field of 64 kB, and its own limit on a head covers neither trailers nor lines that come one by one.
  static constexpr size_t kStrangersBytes = 48 << 10;
  // Room for the cookies of a whole organisation's domain.
  static constexpr uint32_t kLongestHead = 16 << 10;

  // Nothing can pass before this.
  void guard(asio::ip::tcp::socket& socket) { socket_ = &socket; }
  void pace_reading(size_t bytes_in_a_second) { pace_ = left_in_this_second_ = bytes_in_a_second; }
  // The other end has shown who it is, and no more of HTTP's fields will be read.
  void trust() { left_to_read_ = SIZE_MAX; }
  // From the first call on, little more is sent than is announced here: enough for a pong now and then.
  void announce_write(size_t bytes);
  bool is_exceeded() const { return is_exceeded_; }

  // For Beast.
  size_t available_read_bytes() const;
  static size_t available_write_bytes() { return SIZE_MAX; }
  void transfer_read_bytes(size_t bytes);
  void transfer_write_bytes(size_t bytes) { spend(left_to_write_, bytes); }
  void on_timer() { left_in_this_second_ = pace_; }

 private:
  void spend(size_t& left, size_t bytes);

  asio::ip::tcp::socket* socket_ = nullptr;
  size_t pace_ = SIZE_MAX;
  size_t left_in_this_second_ = SIZE_MAX;
  size_t left_to_read_ = kStrangersBytes;
  size_t left_to_write_ = SIZE_MAX;
  bool is_exceeded_ = false;
};

}  // namespace tidemesh::https
