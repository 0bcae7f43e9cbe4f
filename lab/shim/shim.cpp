// Preloaded into every node that the lab starts, so that the product needs no test flags. It stands in for
// what a laptop would have of its own: its clocks, a private address, and with a Cable its network card.
//
// CLOCK_MONOTONIC is left alone. The node only sleeps by it, and the kernel would misread its deadlines.
// A node takes the lead of CLOCK_BOOTTIME over it for time asleep, and adds that to CLOCK_MONOTONIC_RAW. So a
// slew that is put into the first is taken out of the last, and the sum is unslewed, as on a real kernel.

#include <arpa/inet.h>
#include <dlfcn.h>
#include <fcntl.h>
#include <linux/filter.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <cstring>
#include <ctime>
#include <iterator>

#include "shim/cable.h"
#include "shim/clock_error.h"

namespace {

using tidemesh::lab::Cable;
using tidemesh::lab::ClockError;
using tidemesh::lab::DatagramQueue;

constexpr int64_t kBillion = 1'000'000'000;
constexpr uint32_t kInsideNet = 127 << 8 | 1;  // see network/addresses.h

template <typename Function>
Function* find_real(const char* name) {
  return reinterpret_cast<Function*>(dlsym(RTLD_NEXT, name));
}

// Null until the shim is set up: a sanitizer reads the clock before that.
const ClockError* clock_error = nullptr;
Cable* cable = nullptr;
std::atomic<int> cabled_socket = -1;

template <typename Shared>
Shared* map_file(const char* path) {
  const int fd = path ? open(path, O_RDWR | O_CLOEXEC) : -1;
  void* memory = mmap(nullptr, sizeof(Shared), PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
  if (memory == MAP_FAILED) std::abort();  // a run with true clocks would prove less than it claims
  close(fd);
  return static_cast<Shared*>(memory);
}

[[gnu::constructor]] void map_files() {
  clock_error = map_file<ClockError>(std::getenv(tidemesh::lab::kClockErrorVariable));
  if (const char* path = std::getenv(tidemesh::lab::kCableVariable)) cable = map_file<Cable>(path);
}

int64_t to_nanoseconds(const timespec& time) { return time.tv_sec * kBillion + time.tv_nsec; }
timespec to_timespec(int64_t nanoseconds) { return {nanoseconds / kBillion, nanoseconds % kBillion}; }

int read_real(clockid_t clock, timespec* time) {
  static decltype(clock_gettime)* real = nullptr;
  if (!real) real = find_real<decltype(clock_gettime)>("clock_gettime");
  return real(clock, time);
}

int64_t gained_so_far(double rate) {
  timespec uptime;
  read_real(CLOCK_BOOTTIME, &uptime);
  return clock_error->gained_by(to_nanoseconds(uptime), rate);
}

int64_t wall_error() {
  return clock_error->wall_offset + gained_so_far(clock_error->drift + clock_error->wall_correction);
}

// The kernel stamps arrivals by its wall clock, so the stamps must be as wrong as that is.
void restamp(msghdr& message, int64_t error) {
  for (cmsghdr* control = CMSG_FIRSTHDR(&message); control; control = CMSG_NXTHDR(&message, control)) {
    if (control->cmsg_level != SOL_SOCKET || control->cmsg_type != SCM_TIMESTAMPNS) continue;
    timespec stamp;
    std::memcpy(&stamp, CMSG_DATA(control), sizeof stamp);
    stamp = to_timespec(to_nanoseconds(stamp) + error);
    std::memcpy(CMSG_DATA(control), &stamp, sizeof stamp);
  }
}

// All nodes share one loopback, so one that learnt another's inside address could get round the switch.
void refuse_other_insiders(int socket) {
  sock_filter steps[] = {BPF_STMT(BPF_LD | BPF_H | BPF_ABS, static_cast<uint32_t>(SKF_NET_OFF + 12)),
                         BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, kInsideNet, 0, 1),  //
                         BPF_STMT(BPF_RET | BPF_K, 0),                           //
                         BPF_STMT(BPF_RET | BPF_K, UINT32_MAX)};
  const sock_fprog program{std::size(steps), steps};
  if (setsockopt(socket, SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program) != 0) std::abort();
}

bool is_inside(const sockaddr* address) {
  if (address->sa_family == AF_INET) {
    return ntohl(reinterpret_cast<const sockaddr_in*>(address)->sin_addr.s_addr) >> 16 == kInsideNet;
  }
  if (address->sa_family != AF_INET6) return false;
  const in6_addr& ip = reinterpret_cast<const sockaddr_in6*>(address)->sin6_addr;
  return IN6_IS_ADDR_V4MAPPED(&ip) && ntohl(ip.s6_addr32[3]) >> 16 == kInsideNet;
}

// The node's first UDP socket is the one that the others know.
void plug_in(int socket) {
  int type = 0;
  socklen_t size = sizeof type;
  getsockopt(socket, SOL_SOCKET, SO_TYPE, &type, &size);
  if (type != SOCK_DGRAM || cabled_socket >= 0) return;
  cabled_socket = socket;
  cable->is_polled = false;
  cable->to_node.take(SIZE_MAX, [](const auto&, auto) {});  // those were for its last run
}

void fill(mmsghdr& message, const DatagramQueue::Header& header, std::span<const uint8_t> bytes) {
  msghdr& parts = message.msg_hdr;
  const sockaddr_in from{AF_INET, htons(header.port), {htonl(header.ip)}};
  std::memcpy(parts.msg_name, &from, sizeof from);
  parts.msg_namelen = sizeof from;
  message.msg_len = std::min(bytes.size(), parts.msg_iov->iov_len);
  std::memcpy(parts.msg_iov->iov_base, bytes.data(), message.msg_len);
  parts.msg_flags = message.msg_len < bytes.size() ? MSG_TRUNC : 0;
  const timespec stamp = to_timespec(header.at_ns);
  auto* control = static_cast<cmsghdr*>(parts.msg_control);
  control->cmsg_len = CMSG_LEN(sizeof stamp);
  control->cmsg_level = SOL_SOCKET;
  control->cmsg_type = SCM_TIMESTAMPNS;
  std::memcpy(CMSG_DATA(control), &stamp, sizeof stamp);
  parts.msg_controllen = CMSG_SPACE(sizeof stamp);
}

}  // namespace

extern "C" int clock_gettime(clockid_t clock, timespec* time) noexcept {
  const int result = read_real(clock, time);
  if (result != 0 || !clock_error) return result;
  if (clock == CLOCK_BOOTTIME) *time = to_timespec(clock_error->reading_at(to_nanoseconds(*time)));
  if (clock == CLOCK_REALTIME) *time = to_timespec(to_nanoseconds(*time) + wall_error());
  if (clock == CLOCK_MONOTONIC_RAW && clock_error->slew != 0)
    *time = to_timespec(to_nanoseconds(*time) - gained_so_far(clock_error->slew));
  return 0;
}

extern "C" int recvmmsg(int socket, mmsghdr* messages, unsigned room, int flags, timespec* timeout) {
  static const auto real = find_real<decltype(recvmmsg)>("recvmmsg");
  int count = real(socket, messages, room, flags, timeout);
  if (socket == cabled_socket) {
    count = std::max(count, 0);
    cable->to_node.take(room - count,
                        [&](const auto& header, auto bytes) { fill(messages[count++], header, bytes); });
    if (count == 0) return -1;  // with the kernel's errno
  }
  const int64_t error = count > 0 ? wall_error() : 0;
  for (int i = 0; i < count; ++i) restamp(messages[i].msg_hdr, error);
  return count;
}

extern "C" int sendmmsg(int socket, mmsghdr* messages, unsigned count, int flags) {
  static const auto real = find_real<decltype(sendmmsg)>("sendmmsg");
  if (socket != cabled_socket) return real(socket, messages, count, flags);
  timespec now;
  read_real(CLOCK_BOOTTIME, &now);
  for (unsigned i = 0; i < count; ++i) {
    const msghdr& parts = messages[i].msg_hdr;
    const auto& to = *static_cast<const sockaddr_in*>(parts.msg_name);
    const auto size = static_cast<uint16_t>(parts.msg_iov->iov_len);
    messages[i].msg_len = size;
    // If the switch is that far behind, its socket counts what is lost.
    if (!cable->to_switch.push({to_nanoseconds(now), ntohl(to.sin_addr.s_addr), ntohs(to.sin_port), size},
                               parts.msg_iov->iov_base))
      real(socket, &messages[i], 1, flags);
  }
  return static_cast<int>(count);
}

extern "C" int epoll_ctl(int epoll, int operation, int fd, epoll_event* event) noexcept {
  static const auto real = find_real<decltype(epoll_ctl)>("epoll_ctl");
  if (cable && fd == cabled_socket) cable->is_polled = operation == EPOLL_CTL_DEL;
  return real(epoll, operation, fd, event);
}

extern "C" int bind(int socket, const sockaddr* address, socklen_t size) noexcept {
  static const auto real = find_real<decltype(bind)>("bind");
  if (is_inside(address)) refuse_other_insiders(socket);
  if (cable && address->sa_family == AF_INET && is_inside(address)) plug_in(socket);
  return real(socket, address, size);
}
