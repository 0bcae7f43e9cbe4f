#include "hosts/streams.h"

#include <netinet/tcp.h>

#include <algorithm>

#include "fleet/udp.h"

namespace tidemesh::lab {
namespace {

constexpr size_t kMaxMessageBytes = 256 << 20;
// Half an hour of one host's part in the daily call.
constexpr size_t kMaxUnsentBytes = 1 << 30;
constexpr size_t kReadBytes = 256 << 10;
constexpr int kOn = 1;

}  // namespace

Streams::Streams(const HostList& hosts, uint64_t fingerprint, Fd listener)
    : hosts_(hosts), fingerprint_(fingerprint), listener_(std::move(listener)), far_(hosts.all.size()) {}

Result<Streams> Streams::listen(const HostList& hosts, uint64_t fingerprint) {
  const uint16_t port = hosts.all[hosts.own].address.port;
  Fd listener{socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)};
  setsockopt(listener.get(), SOL_SOCKET, SO_REUSEADDR, &kOn, sizeof kOn);
  const sockaddr_in address = to_sockaddr(Address::v4(INADDR_ANY, port));
  if (bind(listener.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0 ||
      ::listen(listener.get(), SOMAXCONN) != 0) {
    return fail("cannot take TCP port {} ({}); give this host another in --hosts", port, errno_text());
  }
  return Streams{hosts, fingerprint, std::move(listener)};
}

void Streams::dial() {
  for (HostIndex host = 0; host < far_.size(); ++host) {
    if (host == hosts_.own || far_[host].out) continue;
    Fd out{socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)};
    const timeval patience{.tv_sec = 1};
    setsockopt(out.get(), SOL_SOCKET, SO_SNDTIMEO, &patience, sizeof patience);
    setsockopt(out.get(), IPPROTO_TCP, TCP_NODELAY, &kOn, sizeof kOn);
    const sockaddr_in address = to_sockaddr(hosts_.all[host].address);
    if (connect(out.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) continue;
    far_[host].out = std::move(out);
    Bytes hello;
    Writer{hello}.u32(hosts_.own);
    Writer{hello}.u64(fingerprint_);
    send(host, hello);
  }
}

std::optional<HostIndex> Streams::missing() const {
  for (HostIndex host = 0; host < far_.size(); ++host) {
    if (host != hosts_.own && !(far_[host].out && far_[host].greeted)) return host;
  }
  return std::nullopt;
}

void Streams::send(HostIndex to, ByteView message) {
  Far& far = far_[to];
  if (far.unsent.size() > kMaxUnsentBytes) far = {.out = Fd{}, .greeted = true, .hung_up = true};
  if (!far.out || far.hung_up) return;
  Writer out{far.unsent};
  out.u32(static_cast<uint32_t>(message.size()));
  out.bytes(message);
}

Result<> Streams::pump(const Deliver& deliver) {
  for (Far& far : far_) {
    if (far.unsent.empty()) continue;
    const ssize_t sent =
        ::send(far.out.get(), far.unsent.data(), far.unsent.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
    if (sent > 0) far.unsent.erase(far.unsent.begin(), far.unsent.begin() + sent);
  }
  // Once all are here, a call can only be from the next run, which must find nobody and try again.
  if (!missing()) listener_ = Fd{};
  if (listener_) answer();
  for (Caller& caller : callers_) {
    if (const Result<> understood = read(caller, deliver); !understood) return understood;
  }
  callers_.remove_if([](const Caller& caller) { return !caller.in; });
  return {};
}

void Streams::answer() {
  sockaddr_in from;
  socklen_t size = sizeof from;
  while (Fd in{
      accept4(listener_.get(), reinterpret_cast<sockaddr*>(&from), &size, SOCK_NONBLOCK | SOCK_CLOEXEC)}) {
    const auto is_caller = [&](const HostList::Host& host) { return host.address.ip == to_address(from).ip; };
    if (callers_.size() < 2 * far_.size() && std::ranges::any_of(hosts_.all, is_caller)) {
      callers_.push_back({std::move(in), api::Splitter{kMaxMessageBytes}});
    }
  }
}

Result<> Streams::read(Caller& caller, const Deliver& deliver) {
  const MutableBytes room = caller.received.prepare(kReadBytes);
  const ssize_t count = recv(caller.in.get(), room.data(), room.size(), 0);
  const bool ended = count == 0 || (count < 0 && errno != EAGAIN && errno != EINTR);
  if (count > 0) caller.received.commit(static_cast<size_t>(count));
  while (const std::optional<ByteView> message = caller.received.next()) {
    if (caller.host) {
      deliver(*caller.host, *message);
    } else if (const Result<> known = greet(caller, *message); !known) {
      return known;
    }
  }
  if (ended || caller.received.broken()) {
    caller.in = Fd{};
    if (caller.host) far_[*caller.host].hung_up = true;
  }
  return {};
}

Result<> Streams::greet(Caller& caller, ByteView hello) {
  Reader in{hello};
  const HostIndex host = in.u32();
  if (in.u64() != fingerprint_ || host >= far_.size()) {
    return fail(
        "host {} is playing something else; give every host the same build, scenario, seed and --hosts",
        host);
  }
  if (host == hosts_.own || std::exchange(far_[host].greeted, true)) {
    return fail("two hosts have --host-index {}; give each its own", host);
  }
  caller.host = host;
  return {};
}

}  // namespace tidemesh::lab
