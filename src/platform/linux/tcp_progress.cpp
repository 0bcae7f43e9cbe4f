#include "platform/tcp_progress.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

namespace tidemesh {

TcpProgress tcp_progress(int socket) {
  constexpr uint64_t kHeaderBytes = 52;  // of IPv4, and of TCP with timestamps
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  return {info.tcpi_bytes_sent + info.tcpi_segs_out * kHeaderBytes, info.tcpi_notsent_bytes};
}

}  // namespace tidemesh
