#include "daemon/web_door.h"

#include "daemon/api/page_files.h"
#include "daemon/store/state_folder.h"
#include "https/nameplate.h"
#include "https/tunnel.h"
#include "mesh/mesh.h"
#include "platform/clock.h"
#include "platform/tcp_endpoint.h"

namespace tidemesh {
namespace {

constexpr Duration kReviewGap = 100ms;
constexpr size_t kMostTunnels = 32;
// Twice what forty tiles take, so that half of the room stays for guests.
constexpr Rate kRoomForATunnel = Rate::from_kbps(10'000);
// A node that is alone has not measured its line yet.
constexpr size_t kFewestTunnels = 2;
constexpr Duration kProbeAnswersSpacing = 100ms;

}  // namespace

Result<std::unique_ptr<WebDoor>> WebDoor::open(Parts parts, const DoorName& name,
                                               const https::Certificate::Files& files) {
  Result<https::Certificate> certificate = https::Certificate::open(files, name.host, host_now());
  if (!certificate) return tl::unexpected{certificate.error()};
  try {
    asio::ip::tcp::acceptor acceptor = listen_tcp(parts.io, endpoint_of({parts.bound.ip, name.port}));
    return std::make_unique<WebDoor>(std::move(parts), name, std::move(acceptor), std::move(*certificate));
  } catch (const boost::system::system_error& error) {
    return fail("cannot serve HTTPS on port {} ({}); {}", name.port, error.code().message(),
                error.code() == asio::error::access_denied
                    ? "run it as the relay service, or give the program CAP_NET_BIND_SERVICE"
                    : "stop what uses that port, and do not give the same to --listen");
  }
}

WebDoor::WebDoor(Parts parts, const DoorName& name, asio::ip::tcp::acceptor acceptor,
                 https::Certificate certificate)
    : parts_(std::move(parts)),
      secret_(parts_.node.invitation(0).secret),
      chores_(kReviewGap, host_now()),
      server_(std::move(acceptor), std::move(certificate),
              {name, secret_, page_file("tidemesh-guest.html").value_or(""),
               page_file("tidemesh-guest.html.gz").value_or(""),
               https::write_nameplate(secret_, name, parts_.node.mesh().identity(), fresh_seed())},
              *this, fresh_seed(), {std::bind_front(&WebDoor::take, this), parts_.on_work}) {}

void WebDoor::take(const Address& from, const https::Caller& caller,
                   std::shared_ptr<https::PacketSocket> socket) {
  parts_.on_work();
  if (!caller.node) return parts_.guests.take(from, caller.connection, socket);
  if (!make_room_for(*caller.node)) return socket->close();
  Result<UdpSocket> port = UdpSocket::open(Address{parts_.bound.ip, 0});
  if (!port) return socket->close();
  tunnels_.push_back({*caller.node, https::probe_token(caller.connection), is_admitted(*caller.node),
                      std::make_unique<https::TunnelExit>(parts_.io, std::move(socket), std::move(*port),
                                                          secret_, addresses_, parts_.on_work)});
}

bool WebDoor::is_admitted(const PeerId& node) const {
  return parts_.node.meeting().standing(node) == meeting::Standing::admitted;
}

// A node has one tunnel, and those who are not in the meeting give way.
bool WebDoor::make_room_for(const PeerId& node) {
  tunnels_.remove_if([&](const Tunnel& each) { return each.node == node; });
  const size_t most = std::min(parts_.most_guests, std::clamp(static_cast<size_t>(room() / kRoomForATunnel),
                                                              kFewestTunnels, kMostTunnels));
  if (tunnels_.size() < most) return true;
  const auto outsider = std::ranges::find(tunnels_, false, &Tunnel::is_admitted);
  if (outsider == tunnels_.end() || !is_admitted(node)) return false;
  tunnels_.erase(outsider);
  return true;
}

bool WebDoor::handle_datagram(const Address& from, ByteView bytes) {
  if (bytes.size() != sizeof(Key)) return false;
  const auto probed = std::ranges::find_if(
      tunnels_, [&](const Tunnel& each) { return same_secret(each.probe_token, bytes); });
  if (probed != tunnels_.end()) probed->probed_from = from;
  return probed != tunnels_.end();
}

bool WebDoor::poll_transmit(Instant now, Datagram& out) {
  if (chores_.due(now)) {
    tunnels_.remove_if([](const Tunnel& each) { return !each.exit->is_open(); });
    for (Tunnel& tunnel : tunnels_) {
      tunnel.is_admitted = is_admitted(tunnel.node);
      if (const size_t bytes = tunnel.exit->take_uncounted_bytes()) count_sent(now, bytes);
    }
  }
  // They take turns at going first.
  if (!tunnels_.empty() && has_turn(now)) tunnels_.splice(tunnels_.end(), tunnels_, tunnels_.begin());
  for (Tunnel& tunnel : tunnels_) {
    if (tunnel.probed_from && tunnel.answers.has(now) && has_turn(now)) {
      tunnel.answers.spend(now, kProbeAnswersSpacing);
      out.to = *tunnel.probed_from;
      tunnel.probed_from.reset();
      out.size = sizeof(Key);
      std::ranges::copy(tunnel.probe_token, out.bytes.begin());
      count_sent(now, out.packet_bytes());
      return true;
    }
    tunnel.exit->tend(now, tunnel.is_admitted, *this);
  }
  return false;
}

Instant WebDoor::next_wake() const {
  Instant at = server_.next_wake();
  for (const Tunnel& tunnel : tunnels_) at = std::min(at, tunnel.exit->next_wake());
  return std::max(at, parts_.node.guests().next_turn());
}

}  // namespace tidemesh
