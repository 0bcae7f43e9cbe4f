#include <linux/sock_diag.h>
#include <sys/socket.h>

#include <array>

#include "platform/overflow_watch.h"

namespace tidemesh {

Overflow overflow_of(int socket) {
  std::array<uint32_t, SK_MEMINFO_VARS> memory{};
  socklen_t size = sizeof memory;
  getsockopt(socket, SOL_SOCKET, SO_MEMINFO, memory.data(), &size);
  // The kernel doubles what it is given.
  return {memory[SK_MEMINFO_DROPS], memory[SK_MEMINFO_RCVBUF] / 2};
}

}  // namespace tidemesh
