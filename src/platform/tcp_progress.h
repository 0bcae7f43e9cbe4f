#pragma once

#include <cstdint>

namespace tidemesh {

struct TcpProgress {
  uint64_t sent_bytes = 0;    // ever, with acknowledgements, resends and all headers
  uint64_t unsent_bytes = 0;  // that the system has taken, and holds back
};
// Both are zero if the system does not tell.
TcpProgress tcp_progress(int socket);

}  // namespace tidemesh
