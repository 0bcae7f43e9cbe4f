#include "sim/mate_connection.h"

#include "base/algorithms.h"
#include "webrtc/big_endian.h"
#include "webrtc/sctp_receiver.h"
#include "webrtc/stun.h"
#include "wire/fields.h"

namespace tidemesh::lab {
namespace {

constexpr Duration kCheckGap = 48ms;
constexpr Duration kRepeatFlightAfter = 200ms;
constexpr Duration kConsentGap = 2500ms;

// A binding request (RFC 8489). Its transaction is all zeros, since each link has a port to itself.
constexpr std::array<uint8_t, 20> kBareRequest{0, 1, 0, 0, 0x21, 0x12, 0xa4, 0x42};

// The first attribute of a node's answer, which for IPv4 is masked by the magic number.
std::optional<Address> read_reflection(ByteView answer) {
  Reader in{answer};
  const bool is_success = webrtc::read16(in) == 0x0101;
  in.bytes(2);
  const uint32_t magic = webrtc::read32(in);
  in.bytes(sizeof(webrtc::Transaction) + 6);
  const auto port = static_cast<uint16_t>(webrtc::read16(in) ^ magic >> 16);
  const uint32_t ip = webrtc::read32(in) ^ magic;
  return is_success && in.ok() ? std::optional{Address::v4(ip, port)} : std::nullopt;
}

}  // namespace

MateConnection::MateConnection(const guest::Door& host, std::vector<Address> reflectors, uint32_t name)
    : PeerConnection(host), name_(name), reflectors_(std::move(reflectors)), sctp_(name) {}

void MateConnection::connect(ByteView signal) {
  Reader in{signal};
  mates_name_ = in.u32();
  mate_ = read_address(in);
  wake_at_ = flight_at_ = kLongAgo;
}

void MateConnection::send(webrtc::Message message) {
  sctp_.send(std::move(message));
  wake_at_ = kLongAgo;
}

// A flight bears the name of the end that began it, and comes back as it went.
void MateConnection::handle_datagram(Instant now, const Address& from, ByteView bytes) {
  wake_at_ = kLongAgo;
  has_news_ = true;
  if (const auto seen_at = contains(reflectors_, from) ? read_reflection(bytes) : std::nullopt;
      seen_at && !std::exchange(is_reflected_, true)) {
    Writer out{signal_.emplace()};
    out.u32(name_);
    write_address(out, *seen_at);
    flight_at_ = mate_ ? now : kNever;
  }
  const std::optional<guest_wire::Packet> packet = from == mate_ ? guest_wire::read(bytes) : std::nullopt;
  if (!packet) return;
  const auto* flight = get_if<guest_wire::Flight>(&packet->content);
  if (!flight) {
    answer_opening(get<ByteView>(packet->content));
    sctp_.handle_packet(now, get<ByteView>(packet->content));
  } else if (packet->connection != name_) {
    owed_flights_.push_back(*flight);
  } else if (flight->number == flight_) {
    // A check may be the answer to the one before the last.
    if (flight_ > 0) rtt_ = std::min(rtt_, now - flight_sent_at_);
    flight_at_ = ++flight_ < guest_wire::kFlights ? now : now + kConsentGap;
    if (flight_ == guest_wire::kFlights) sctp_.connect();
  }
}

// Two browsers both begin, and each answers the other.
void MateConnection::answer_opening(ByteView packet) {
  using webrtc::Chunk;
  const Chunk type{packet[webrtc::kPacketHeaderBytes]};
  if (type != Chunk::init && type != Chunk::cookie_echo) return;
  owed_packet_.assign(webrtc::kPacketHeaderBytes, 0);
  write_chunk(owed_packet_, type == Chunk::init ? Chunk::init_ack : Chunk::cookie_ack, 0, [&] {
    for (const uint32_t field :
         {name_ | 1, uint32_t{webrtc::SctpReceiver::kWindowBytes}, UINT32_MAX, name_ | 1})
      webrtc::write32(owed_packet_, field);
  });
}

bool MateConnection::poll_transmit(Instant now, Datagram& out) {
  if (now < wake_at_) return false;
  if (poll_packet(now, out)) return true;
  wake_at_ = std::min(flight_at_, sctp_.next_wake());
  return false;
}

bool MateConnection::poll_packet(Instant now, Datagram& out) {
  using guest_wire::Flight;
  if (now >= flight_at_ && !is_reflected_) {
    guest_wire::fill(out, reflectors_[asked_ % reflectors_.size()], kBareRequest);
    if (++asked_ % reflectors_.size() == 0) flight_at_ = now + kRepeatFlightAfter;
  } else if (now >= flight_at_) {
    const bool is_done = flight_ == guest_wire::kFlights;
    flight_at_ = now + (is_done ? kConsentGap : flight_ == 0 ? kCheckGap : kRepeatFlightAfter);
    flight_sent_at_ = now;
    guest_wire::write({name_, Flight{is_done ? uint8_t{} : flight_}}, *mate_, out);
  } else if (!owed_flights_.empty()) {
    guest_wire::write({mates_name_, owed_flights_.back()}, *mate_, out);
    owed_flights_.pop_back();
  } else if (const Bytes packet =
                 owed_packet_.empty() ? sctp_.poll_packet(now) : std::exchange(owed_packet_, {});
             !packet.empty()) {
    guest_wire::write({name_, packet}, *mate_, out);
  } else {
    return false;
  }
  return true;
}

}  // namespace tidemesh::lab
