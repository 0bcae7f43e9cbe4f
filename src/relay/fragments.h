#pragma once

#include <array>
#include <deque>
#include <map>
#include <optional>

#include "base/bytes.h"
#include "base/peer.h"
#include "receive/limits.h"

// A record that is too long for its link crosses it as two fragments.
namespace tidemesh {

constexpr bool is_fragment(uint8_t first_byte) { return (first_byte & ~1) == kFragmentRecord; }

// The first fills a payload of `room` bytes. `number` tells them from other records' on the same link.
std::array<Bytes, 2> fragments_of(ByteView record, uint16_t number, size_t room);

// Holds each fragment until its other half comes, in either order.
class Reassembler {
 public:
  // Reads one fragment, and gives the record if that completes it. A malformed one is rejected in `in`.
  std::optional<Bytes> add(Peer from, Reader& in);
  void forget(Peer peer) { waiting_.erase(peer); }

 private:
  struct Half {
    uint16_t number;
    bool is_second;
    Bytes bytes;
  };
  std::map<Peer, std::deque<Half>> waiting_;  // oldest first
};

}  // namespace tidemesh
