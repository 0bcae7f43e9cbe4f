#include "daemon/guest_port.h"

#include "daemon/store/state_folder.h"
#include "platform/clock.h"
#include "webrtc/tcp_cost.h"

namespace tidemesh {
namespace {

constexpr Duration kChoreGap = 100ms;
// For each seat, a guest who has it, one that stands by and one that is looking.
constexpr size_t kMostWebSockets = 192;
// A guest who is this far behind is cut off.
constexpr size_t kMostUnreadBytes = 4 << 20;

// A page begins with it, unless its line is too thin for that.
bool is_padding(const webrtc::Message& message) {
  return message.channel == guest::reliable_channel && message.bytes.size() >= webrtc::kMaxFragmentBytes &&
         message.bytes.front() == UINT8_MAX;
}

}  // namespace

GuestPort::GuestPort(asio::io_context& io, const Address& bound, Node& node, std::function<void()> on_work,
                     GuestChair::MakeMinutes make_minutes)
    : node_(node),
      endpoint_(node.invitation(0).secret, SecretSource{fresh_seed()}.next_u64(),
                std::bind_front(&Node::pass_check, &node)),
      on_work_(on_work),
      make_minutes_(std::move(make_minutes)),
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
      can_take_(std::bind_front(&GuestPort::has_room, this)),
      bridge_(node.guests(), std::bind_front(&webrtc::Endpoint::association, &endpoint_)),
      chores_(kChoreGap, host_now()),
      handshakes_(io) {
  endpoint_.shake_hands_by([this](std::function<void()> work, std::function<void(Instant)> then) {
    handshakes_.run(std::move(work), [this, then = std::move(then)] {
      const Instant now = host_now();
      then(now);
      take_events(now);
      on_work_();
    });
  });
}

GuestPort::~GuestPort() {
  for (const auto& [path, socket] : web_sockets_) socket->close();
}

void GuestPort::take(const Address& from, const Key& connection,
                     const std::shared_ptr<https::PacketSocket>& socket) {
  const webrtc::Path path{.address = from, .tcp = true, .web = true};
  if (web_sockets_.size() >= kMostWebSockets || web_sockets_.contains(path) ||
      !endpoint_.open_on_web(host_now(), path, connection))
    return socket->close();
  web_sockets_[path] = socket;
  const auto on_packet = [this, path](ByteView packet) {
    const Instant now = host_now();
    if (packet.size() <= webrtc::kMaxPacketBytes) endpoint_.handle_web_packet(now, path, packet);
    take_events(now);
    on_work_();
  };
  socket->hand_to({on_packet, on_work_});
}

bool GuestPort::has_room(const webrtc::Path& path) const {
  return path.web ? web_sockets_.at(path)->has_room() : !path.tcp || tcp_.has_room(path.address);
}

// A socket and its connection end together.
void GuestPort::sweep_web_sockets() {
  std::erase_if(web_sockets_, [this](const auto& each) {
    const auto& [path, socket] = each;
    if (socket->is_open() && endpoint_.has_connection(path)) return false;
    endpoint_.close(path);
    socket->close();
    return true;
  });
}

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
      if (webrtc::Sctp* association = endpoint_.association(id))
        association->send({guest::reliable_channel, guest::encode(guest::Padding{})});  // for its version
    } else if (kind == Kind::closed) {
      guests.disconnect(now, id);
      sessions_.erase(id);
      chairs_.erase(id);
      bridge_.forget(id);
      transfers_.forget(id);
    } else if (field::Bridge::takes(message)) {
      bridge_.handle(now, id, message);
      while (const std::optional<webrtc::Message> posted = bridge_.poll_post(now, id))
        handle_message(now, id, *posted);
    } else {
      handle_message(now, id, message);
    }
  }
}

void GuestPort::handle_message(Instant now, guest::GuestId id, const webrtc::Message& message) {
  guest::Guests& guests = node_.guests();
  if (message.channel == guest::file_channel) {
    transfers_.handle(now, id, message.bytes);
  } else if (message.channel == guest::chair_channel) {
    if (const std::optional<Member> guest = guests.member(id))
      chairs_.try_emplace(id, node_.meeting(), make_minutes_)
          .first->second.handle(now, guest->id, message.bytes);
  } else if (message.channel == guest::api_channel) {
    sessions_.at(id).handle(now, message.bytes);
  } else if (std::optional<guest::Request> request = guest::decode_request(message.bytes)) {
    guests.handle(now, id, std::move(*request));
    if (webrtc::Sctp* lane = guests.is_lane(id) ? endpoint_.association(id) : nullptr) lane->forgive_losses();
  } else if (is_padding(message)) {
    // The greeting waits behind this, so a path that drops large packets fails now, and not in the call.
    if (webrtc::Sctp* association = endpoint_.association(id))
      association->send({guest::reliable_channel, guest::encode(guest::Padding{webrtc::kMaxFragmentBytes})});
  }
}

void GuestPort::tend(Instant now) {
  if (chores_.due(now)) do_chores(now);
  bridge_.tend(now);
  for (auto& [id, chair] : chairs_) {
    if (webrtc::Sctp* association = endpoint_.association(id)) chair.send_answers(now, *association);
  }
  take_notices();
  transfers_.send(now);
}

void GuestPort::take_notices() {
  while (std::optional<guest::Outgoing> outgoing = node_.guests().poll_notice()) {
    auto& [to, notice, expires, urgent] = *outgoing;
    if (std::holds_alternative<guest::Greeting>(notice) || std::holds_alternative<guest::Pong>(notice))
      endpoint_.note_proof(to);
    webrtc::Sctp* association = endpoint_.association(to);
    if (association == nullptr) continue;
    prefetch(*association);
    const guest::Channel channel = node_.guests().channel_of(*outgoing);
    association->send({channel, guest::encode(std::move(notice)), expires, urgent});
    association->expect_poll();
  }
}

void GuestPort::do_chores(Instant now) {
  for (auto& [id, session] : sessions_) {
    webrtc::Sctp& association = *endpoint_.association(id);
    endpoint_.set_seated(id, node_.guests().is_here(id) || node_.guests().is_lane(id));
    const LineReport report = association.take_report();
    node_.guests().report(now, id, report);
    transfers_.report(now, id, report);
    if (bridge_.serves(id)) {
      bridge_.fill(now, id, std::bind_front(&GuestSession::take_news, &session, now));
    } else {
      session.send_news(now, association, transfers_.window(id));
    }
    if (association.reliable_bytes() > kMostUnreadBytes) endpoint_.close(id);
  }
  endpoint_.handle_timeout(now);
  sweep_web_sockets();
  for (const auto& [path, socket] : web_sockets_) {
    if (const size_t bytes = socket->take_uncounted_bytes()) node_.guests().count_sent(now, bytes, false);
  }
  take_events(now);
  tcp_.sweep(now);
}

bool GuestPort::poll_transmit(Instant now, Datagram& out) {
  if (const size_t bytes = tcp_.take_uncounted_bytes()) node_.guests().count_sent(now, bytes, false);
  while (!endpoint_.is_idle() && node_.guests().has_turn(now)) {
    const webrtc::Endpoint::Packet* packet = endpoint_.poll_packet(now, can_take_);
    if (!packet) break;
    out.to = packet->to.address;
    out.size = packet->bytes.size();
    const size_t bytes = packet->to.web ? out.size + https::PacketSocket::kHeaderBytes
                                        : out.packet_bytes() + (packet->to.tcp ? webrtc::kTcpExtraBytes : 0);
    node_.guests().count_sent(now, bytes, endpoint_.has_packet(now, can_take_));
    take_notices();
    if (!packet->to.tcp) {
      std::ranges::copy(packet->bytes, out.bytes.begin());
      return true;
    }
    packet->to.web ? web_sockets_.at(packet->to)->send(packet->bytes) : tcp_.send(out.to, packet->bytes);
  }
  return false;
}

Instant GuestPort::next_wake() const {
  if (endpoint_.is_idle()) return kNever;
  return std::min({chores_.next(), bridge_.next_wake(),
                   std::max(endpoint_.next_packet_at(can_take_), node_.guests().next_turn())});
}

}  // namespace tidemesh
