#pragma once

#include "wire/invitation.h"
#include "wire/keys.h"

// The first packet each way on a WebSocket. The server sends a nonce, and the client shows that it has the
// invitation. web/src/guest/web_socket.ts does the same for a page.
namespace tidemesh::https {

struct Caller {
  // Names the connection. It follows from both nonces and the server's DNS name, so no member can make
  // another's connection have the name of its own, and pass on what was signed for that.
  Key connection{};
  std::optional<PeerId> node;  // nothing: a guest
};

struct Opening {
  Bytes packet;
  Key connection{};
};

// A node gives its identity, and a guest none.
Opening write_opening(const Seed& secret, const DoorName& server, const Key& servers_nonce, const Key& nonce,
                      const Identity* node);
std::optional<Caller> read_opening(const Seed& secret, const DoorName& server, const Key& servers_nonce,
                                   ByteView packet);

}  // namespace tidemesh::https
