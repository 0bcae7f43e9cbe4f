#pragma once

#include <array>
#include <cstdint>

namespace tidemesh {

// What stands at a LocalListener's path. Wine has no Unix sockets, so they could not be tested, and a pipe
// cannot be polled. So the listener takes a TCP port on loopback, and a client first sends the password,
// which only this user can read.
struct LocalPort {
  using Password = std::array<uint8_t, 32>;
  static constexpr std::array<char, 8> kMark{'t', 'i', 'd', 'e', 'm', 'e', 's', 'h'};

  std::array<char, 8> mark = kMark;
  uint16_t port = 0;
  Password password{};
};

}  // namespace tidemesh
