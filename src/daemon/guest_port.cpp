#include "daemon/guest_port.h"

#include "daemon/state_folder.h"
#include "platform/clock.h"
#include "webrtc/tcp_cost.h"

namespace tidemesh {
namespace {

constexpr Duration kChoreGap = 100ms;
// A guest who is this far behind is cut off.
constexpr size_t kMostUnreadBytes = 4 << 20;

}  // namespace

GuestPort::GuestPort(asio::io_context& io, const Address& bound, Node& node, std::function<void()> on_work)
    : node_(node),
      endpoint_(node.invitation(0).secret, SecretSource{fresh_seed()}.next_u64(),
                std::bind_front(&Node::pass_check, &node)),
      tcp_(io, bound,
           {.on_packet =
                [this, on_work](const Address& from, ByteView bytes) {
                  const Instant at = host_now();
                  handle_packet(at, at, {from, true}, bytes);
                  on_work();
                },
            .on_room = on_work,
            .is_known =
                [this](const Address& from) {
                  return endpoint_.has_connection({from, true});
                },
            .is_proven =
                [this](const Address& from) {
                  return endpoint_.is_proven({from, true});
                }}),
      can_take_([this](const webrtc::Path& path) { return !path.tcp || tcp_.has_room(path.address); }),
      chores_(kChoreGap, host_now()) {}

bool GuestPort::handle_datagram(Instant now, Instant arrived, const Address& from, ByteView bytes) {
  return handle_packet(now, webrtc::time_of_arrival(now, arrived), {from}, bytes);
}

bool GuestPort::handle_packet(Instant now, Instant arrived, const webrtc::Path& from, ByteView bytes) {
  if (!endpoint_.handle_packet(arrived, from, bytes)) return false;
  take_events(now);
  return true;
}

void GuestPort::take_events(Instant now) {
  using Kind = webrtc::Endpoint::Event::Kind;
  guest::Guests& guests = node_.guests();
  while (const std::optional<webrtc::Endpoint::Event> event = endpoint_.poll_event()) {
    const auto& [kind, id, message, fingerprint] = *event;
    if (kind == Kind::opened) {
      guests.connect(id, fingerprint);
      sessions_.try_emplace(id, node_, outline_, id);
      // The greeting waits behind this, so a path that drops large packets fails now, and not in the call.
      if (webrtc::Sctp* association = endpoint_.association(id))
        association->send(
            {guest::reliable_channel, guest::encode(guest::Padding{webrtc::kMaxFragmentBytes})});
    } else if (kind == Kind::closed) {
      guests.disconnect(now, id);
      sessions_.erase(id);
    } else if (message.channel == guest::api_channel) {
      sessions_.at(id).handle(now, message.bytes);
    } else if (std::optional<guest::Request> request = guest::decode_request(message.bytes)) {
      guests.handle(now, id, std::move(*request));
    }
  }
}

void GuestPort::tend(Instant now) {
  if (chores_.due(now)) do_chores(now);
  while (const std::optional<guest::Outgoing> outgoing = node_.guests().poll_notice()) {
    const auto& [to, notice, expires, urgent] = *outgoing;
    if (std::holds_alternative<guest::Greeting>(notice) || std::holds_alternative<guest::Pong>(notice))
      endpoint_.note_proof(to);
    if (webrtc::Sctp* association = endpoint_.association(to))
      association->send({expires == kNever ? guest::reliable_channel : guest::timely_channel,
                         guest::encode(notice), expires, urgent});
  }
}

void GuestPort::do_chores(Instant now) {
  for (auto& [id, session] : sessions_) {
    webrtc::Sctp& association = *endpoint_.association(id);
    endpoint_.set_seated(id, node_.guests().is_here(id) || node_.guests().is_lane(id));
    node_.guests().report(now, id, association.take_report());
    session.send_news(now, association);
    if (association.reliable_bytes() > kMostUnreadBytes) endpoint_.close(id);
  }
  endpoint_.handle_timeout(now);
  take_events(now);
  tcp_.sweep(now);
}

bool GuestPort::poll_transmit(Instant now, Datagram& out) {
  if (const size_t bytes = tcp_.take_uncounted_bytes()) node_.guests().count_sent(now, bytes, false);
  while (!endpoint_.is_idle() && node_.guests().has_turn(now)) {
    const std::optional<webrtc::Endpoint::Packet> packet = endpoint_.poll_packet(now, can_take_);
    if (!packet) break;
    out.to = packet->to.address;
    out.size = packet->bytes.size();
    node_.guests().count_sent(now, out.packet_bytes() + (packet->to.tcp ? webrtc::kTcpExtraBytes : 0),
                              endpoint_.next_packet_at(can_take_) <= now);
    if (!packet->to.tcp) {
      std::ranges::copy(packet->bytes, out.bytes.begin());
      return true;
    }
    tcp_.send(out.to, packet->bytes);
  }
  return false;
}

Instant GuestPort::next_wake() const {
  if (endpoint_.is_idle()) return kNever;
  return std::min(chores_.next(), std::max(endpoint_.next_packet_at(can_take_), node_.guests().next_turn()));
}

}  // namespace tidemesh
