// TCP_INFO came with Windows 10, version 1703.
#undef _WIN32_WINNT
#undef NTDDI_VERSION
#define _WIN32_WINNT 0x0A00
#define NTDDI_VERSION 0x0A000003

#include "platform/tcp_progress.h"

#include <ws2tcpip.h>
// It needs the one above.
#include <mstcpip.h>

namespace tidemesh {

// Windows counts only data, resent or not.
TcpProgress tcp_progress(int socket) {
  DWORD version = 0, size = 0;
  TCP_INFO_v0 info{};
  WSAIoctl(socket, SIO_TCP_INFO, &version, sizeof version, &info, sizeof info, &size, nullptr, nullptr);
  return {info.BytesOut};
}

}  // namespace tidemesh
