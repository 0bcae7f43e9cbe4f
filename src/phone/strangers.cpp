#include "phone/strangers.h"

#include <algorithm>
#include <vector>

namespace tidemesh::phone {
namespace {

constexpr size_t kMostConnections = 32;
constexpr Duration kPatience = 5s;
// An answer repeats much of its request. That allows twenty OPTIONS a second.
constexpr Duration kTimeForAByte = 100us;
constexpr size_t kLeastCharged = 500;
constexpr size_t kLongestAnswered = 4000;
constexpr Duration kBurst = 2s;
// A new descriptor is the lowest that is free.
constexpr int kLongestGap = 32;

}  // namespace

bool Strangers::may_answer(Instant now, const sip_msg& request) {
  const size_t bytes = std::max(request.mb->pos, kLeastCharged);
  if (bytes > kLongestAnswered || !answers_.has(now)) return false;
  answers_.spend(now, static_cast<int64_t>(bytes) * kTimeForAByte, kBurst);
  return true;
}

void Strangers::trust(const sip_msg& request) {
  if (const int socket = tcp_conn_fd(sip_msg_tcpconn(&request)); socket >= 0)
    connections_[socket] = {request.src};
}

void Strangers::find_connections(Instant now) {
  const std::map<int, Connection> known = std::exchange(connections_, {});
  int last = known.empty() ? 0 : known.rbegin()->first;
  for (int socket = 0; socket <= last + kLongestGap; ++socket) {
    sa own{.len = sizeof own.u};
    sa from = own;
    const bool is_socket = getsockname(socket, &own.u.sa, &own.len) == 0;
    if (is_socket || errno != EBADF) last = std::max(last, socket);
    if (!is_socket || sa_port(&own) != port_ || getpeername(socket, &from.u.sa, &from.len) != 0) continue;
    const auto found = known.find(socket);
    const bool is_same = found != known.end() && sa_cmp(&found->second.from, &from, SA_ALL);
    connections_[socket] = {from, is_same ? found->second.since : now};
  }
}

void Strangers::sweep(Instant now) {
  find_connections(now);
  std::vector<std::pair<Instant, int>> strangers;
  for (const auto& [socket, connection] : connections_) {
    if (connection.since != kNever) strangers.emplace_back(connection.since, socket);
  }
  std::ranges::sort(strangers);
  size_t left = strangers.size();
  // The library then reads its end, and closes it.
  for (const auto& [since, socket] : strangers) {
    if (left-- > kMostConnections || now >= since + kPatience) shutdown(socket, SHUT_RDWR);
  }
}

}  // namespace tidemesh::phone
