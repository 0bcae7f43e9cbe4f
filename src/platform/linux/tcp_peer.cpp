#include "platform/tcp_peer.h"

#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cstdlib>
#include <optional>
#include <string>

#include "platform/descriptor.h"

namespace tidemesh {
namespace {

// Nothing once its program has closed it: the kernel then names root.
std::optional<uid_t> holder_of(const sockaddr_in& near, const sockaddr_in& far) {
  struct {
    nlmsghdr head;
    inet_diag_req_v2 body;
  } question{{sizeof question, SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST},
             {.sdiag_family = AF_INET,
              .sdiag_protocol = IPPROTO_TCP,
              .id = {.idiag_sport = near.sin_port,
                     .idiag_dport = far.sin_port,
                     .idiag_src = {near.sin_addr.s_addr},
                     .idiag_dst = {far.sin_addr.s_addr},
                     .idiag_cookie = {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}}}};
  struct {
    nlmsghdr head;
    inet_diag_msg body;
  } answer{};
  const Fd kernel{socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC | SOCK_NONBLOCK, NETLINK_SOCK_DIAG)};
  if (send(kernel.get(), &question, sizeof question, 0) < 0 ||
      recv(kernel.get(), &answer, sizeof answer, 0) != sizeof answer ||
      answer.head.nlmsg_type != SOCK_DIAG_BY_FAMILY || answer.body.id.idiag_dport != far.sin_port ||
      answer.body.idiag_inode == 0)
    return std::nullopt;
  return answer.body.idiag_uid;
}

bool is_own(uid_t user) {
  const char* behind_sudo = std::getenv("SUDO_UID");
  return user == geteuid() || user == 0 || (behind_sudo != nullptr && behind_sudo == std::to_string(user));
}

}  // namespace

bool is_from_another_user(int socket) {
  sockaddr_in own{};
  sockaddr_in other{};
  socklen_t size = sizeof own;
  if (getsockname(socket, reinterpret_cast<sockaddr*>(&own), &size) != 0 ||
      getpeername(socket, reinterpret_cast<sockaddr*>(&other), &size) != 0)
    return true;
  const std::optional<uid_t> user = holder_of(other, own);
  // A system that knows this end and not the other has seen that one closed.
  static bool system_tells = false;
  system_tells = system_tells || user || holder_of(own, other);
  return user ? !is_own(*user) : system_tells;
}

}  // namespace tidemesh
