#pragma once

#include <functional>
#include <memory>

#include "base/bytes.h"

namespace tidemesh::https {

// Packets over a WebSocket. A message holds one or more, each led by its length. What is under way on it
// keeps it alive, so its owner must close it.
class PacketSocket {
 public:
  // What a packet costs beyond its own bytes if it travels alone: its length, WebSocket, TLS, TCP and IPv6.
  static constexpr size_t kHeaderBytes = 2 + 8 + 22 + 32 + 40;

  // Neither is called once it has closed.
  struct Owner {
    std::function<void(MutableBytes)> on_packet;
    std::function<void()> on_room = [] {};
  };

  virtual ~PacketSocket() = default;

  // It reads from the first call on. An owner may hand it to the next from within on_packet.
  virtual void hand_to(Owner owner) = 0;
  // For when the other end has shown who it is. Until then it may say very little.
  virtual void trust() = 0;

  // While there is none, packets should wait where they can still be dropped for lateness.
  virtual bool has_room() const = 0;
  virtual void send(ByteView packet) = 0;
  // What TCP has sent of its own accord since the last call: acknowledgements and resends.
  virtual size_t take_uncounted_bytes() = 0;
  virtual bool is_open() const = 0;
  virtual void close() = 0;
};

}  // namespace tidemesh::https
