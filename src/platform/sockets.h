#pragma once

#include <filesystem>
#include <span>

#include "base/address.h"
#include "base/bytes.h"
#include "base/result.h"
#include "base/time.h"
#include "platform/descriptor.h"

// Sockets for a program without an event loop. Only wait_for() blocks.
namespace tidemesh {

// To the LocalListener at `path`. A failure is a few words that say why.
Result<Fd> connect_locally(const std::filesystem::path& path);
bool fits_a_socket(const std::filesystem::path& path);

// Not yet bound. errno_text() says why if it is closed.
Fd open_udp(int family);
bool set_socket_option(const Fd& socket, int level, int name, int value);

// Each gives how many bytes it moved, or less than zero. would_block() then tells a wait from a failure.
ptrdiff_t send_some(int socket, ByteView bytes);
ptrdiff_t receive_some(int socket, MutableBytes room);
bool would_block();
// On a connected loopback socket. False if nobody listens, which is known at once there.
bool send_if_heard(int socket, ByteView datagram);

// The one thing besides a socket that can be waited for.
inline constexpr int kStandardInput = 0;

struct Awaited {
  int fd;
  bool to_write = false;  // as well as to read
  bool ready = false;
};
void wait_for(std::span<Awaited> awaited, Duration longest);

}  // namespace tidemesh
