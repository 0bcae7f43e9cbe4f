#pragma once

#include <optional>
#include <string>

#include "base/time.h"

namespace tidemesh {

// What the system has dropped for want of room in a socket's receive buffer.
struct Overflow {
  uint64_t datagrams = 0;
  size_t buffer_bytes = 0;  // comparable with what was asked for
};
// All zeros where the system does not say.
Overflow overflow_of(int socket);

// Puts a socket's overflows into words for its user, once a minute at most.
class OverflowWatch {
 public:
  explicit OverflowWatch(size_t asked_bytes) : asked_bytes_(asked_bytes) {}

  // Cheap enough for every datagram.
  std::optional<std::string> poll(Instant now, int socket);

 private:
  size_t asked_bytes_;
  uint64_t told_ = 0;
  Instant look_at_ = kLongAgo;
};

}  // namespace tidemesh
