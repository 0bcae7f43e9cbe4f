#include "https/tunnel_exit.h"

#include <utility>

#include "platform/clock.h"
#include "wire/fields.h"

namespace tidemesh::https {
namespace {

// Enough for a camera and a screen. The node measures it as its line, and so is asked to relay little.
constexpr Rate kOutwardRate = Rate::from_kbps(4000);
constexpr Rate kInwardRate = Rate::from_kbps(12'000);
constexpr Rate kWaitingRate = Rate::from_kbps(300);
constexpr Duration kBurst = 10ms;
constexpr Duration kLongestQueue = 100ms;
constexpr size_t kMostQueued = 256;
// A node that is there sends an empty packet every second.
constexpr Duration kNodesSilence = 10s;

}  // namespace

void TunnelExit::Way::add(Instant now, const Address& peer, ByteView datagram) {
  if (queue.size() >= kMostQueued) queue.pop_front();
  queue.push_back({now, peer, {datagram.begin(), datagram.end()}});
}

std::optional<TunnelExit::Waiting> TunnelExit::Way::take(Instant now, Rate rate) {
  while (!queue.empty() && now - queue.front().since > kLongestQueue) queue.pop_front();
  if (now < next_wake()) return std::nullopt;
  Waiting first = std::move(queue.front());
  queue.pop_front();
  pace.spend(now, rate.time_for(static_cast<double>(first.datagram.size() + kIpv4UdpBytes)), kBurst);
  return first;
}

TunnelExit::TunnelExit(boost::asio::io_context& io, std::shared_ptr<PacketSocket> socket, UdpSocket port,
                       const Seed& meeting_secret, const std::vector<Address>& own,
                       std::function<void()> on_work)
    : io_(io),
      socket_(std::move(socket)),
      port_(std::make_shared<Port>(Port{std::move(port)})),
      consent_(meeting_secret),
      own_(own),
      on_work_(std::move(on_work)),
      heard_at_(host_now()) {
  socket_->hand_to({[this](ByteView packet) { take_packet(packet); }, on_work_});
  // Behind a proxy, a node may have no DNS by which to find a door.
  Bytes welcome;
  Writer out{welcome};
  for (const Address& address : own) write_address(out, address);
  socket_->send(welcome);
}

TunnelExit::~TunnelExit() {
  socket_->close();
  port_->socket.stop_watching();
}

void TunnelExit::take_packet(ByteView packet) {
  heard_at_ = host_now();
  Reader in{packet};
  const Address to = read_address(in);
  if (packet.empty()) {
    in_.add(heard_at_, {}, {});
  } else if (in.ok() && in.rest().size() <= kWideDatagramBytes &&
             consent_.lets_out(heard_at_, to, in.rest(), own_)) {
    out_.add(heard_at_, to, in.rest());
  }
  on_work_();
}

void TunnelExit::receive(Instant now) {
  for (size_t count = 0; port_->is_readable && count < kMostQueued; count += UdpSocket::kBatch) {
    const std::span<const UdpSocket::Arrival> arrivals = port_->socket.receive();
    for (const auto& [from, at, bytes] : arrivals) {
      if (bytes.size() <= kWideDatagramBytes && consent_.lets_in(now, from, bytes)) in_.add(now, from, bytes);
    }
    port_->is_readable = arrivals.size() == UdpSocket::kBatch;
  }
  port_->socket.watch(io_, [port = port_, on_work = on_work_] {
    port->is_readable = true;
    on_work();
  });
}

bool TunnelExit::send_out(Instant now, Rate rate, Upload& upload) {
  const std::optional<Waiting> next = upload.has_turn(now) ? out_.take(now, rate) : std::nullopt;
  if (!next) return false;
  Datagram datagram{next->peer, next->datagram.size()};
  std::ranges::copy(next->datagram, datagram.bytes.begin());
  port_->socket.send({&datagram, 1});
  upload.count_sent(now, datagram.packet_bytes());
  return true;
}

bool TunnelExit::send_in(Instant now, Rate rate, Upload& upload) {
  const std::optional<Waiting> next =
      socket_->has_room() && upload.has_turn(now) ? in_.take(now, rate) : std::nullopt;
  if (!next) return false;
  Bytes packet;
  Writer out{packet};
  if (!next->datagram.empty()) write_address(out, next->peer);
  out.bytes(next->datagram);
  socket_->send(packet);
  upload.count_sent(now, packet.size() + PacketSocket::kHeaderBytes);
  return true;
}

void TunnelExit::tend(Instant now, bool is_admitted, Upload& upload) {
  if (now - heard_at_ > kNodesSilence) socket_->close();
  if (port_->is_readable) receive(now);
  for (bool more = true; more;) {
    more = send_out(now, is_admitted ? kOutwardRate : kWaitingRate, upload);
    more |= send_in(now, is_admitted ? kInwardRate : kWaitingRate, upload);
  }
}

Instant TunnelExit::next_wake() const {
  return std::min(out_.next_wake(), socket_->has_room() ? in_.next_wake() : kNever);
}

}  // namespace tidemesh::https
