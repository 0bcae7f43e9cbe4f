#include "sim/guest_line.h"

#include "guest/room.h"

namespace tidemesh::lab {
namespace {

constexpr Duration kRepeatAfter = 200ms;
constexpr double kMostDrift = 2000e-6;
constexpr Duration kBlur = 1ms;  // of a page's clock
constexpr uint32_t kPingsKept = 64;

}  // namespace

GuestLine::GuestLine(const Seed& secret, Duration deadline, const guest::Door& to, uint32_t named,
                     Instant now)
    : door(to.addresses.front()),
      name(named),
      dialled_at(now),
      heard_at(now),
      way_(to),
      secret_(secret),
      deadline_(deadline),
      sctp_(named),
      repeat_at_(now) {}

void GuestLine::handle_packet(Instant now, const guest_wire::Packet& packet) {
  if (const auto* flight = get_if<guest_wire::Flight>(&packet.content)) {
    if (flight->number != flight_) return;
    ++flight_;
    repeat_at_ = now;
    return;
  }
  const bool was_open = sctp_.is_open();
  sctp_.handle_packet(now, get<ByteView>(packet.content));
  if (sctp_.is_open() && !was_open) greet(open_only);
}

std::optional<guest::Notice> GuestLine::poll_notice(Instant now) {
  const std::optional<webrtc::Message> message = closed ? std::nullopt : sctp_.poll_message();
  if (!message) return std::nullopt;
  std::optional<guest::Notice> notice = guest_wire::decode_notice(message->bytes);
  if (!notice) return poll_notice(now);
  if (holds_alternative<guest::Pong>(*notice) || holds_alternative<guest::Greeting>(*notice)) {
    heard_at = now;
    unanswered = 0;
  }
  if (const auto* latest = get_if<guest::Company>(&*notice)) company = *latest;
  if (const auto* pong = get_if<guest::Pong>(&*notice)) take_pong(now, *pong);
  if (const auto* latest = get_if<guest::Greeting>(&*notice)) {
    greeting = *latest;
    ping(now, {});
  }
  return notice;
}

bool GuestLine::poll_transmit(Instant now, Datagram& out) {
  if (closed) return false;
  if (checks_owed_ > 0) {
    guest_wire::write({name, guest_wire::Flight{0, way_.run}}, way_.via[--checks_owed_], out);
    return true;
  }
  if (!sctp_.is_open() && now >= repeat_at_) {
    repeat_at_ = now + kRepeatAfter;
    if (flight_ == 0) checks_owed_ = way_.via.size();
    if (flight_ < guest_wire::kFlights) {
      guest_wire::write({name, guest_wire::Flight{flight_}}, door, out);
      return true;
    }
    sctp_.connect();
  }
  const Bytes packet = now < sctp_.next_wake() ? Bytes{} : sctp_.poll_packet(now);
  if (!packet.empty()) guest_wire::write({name, packet}, door, out);
  return !packet.empty();
}

Instant GuestLine::next_wake() const {
  return closed ? kNever : std::min(sctp_.is_open() ? kNever : repeat_at_, sctp_.next_wake());
}

void GuestLine::send_timely(Instant now, const guest::Request& request) {
  sctp_.send({guest::timely_channel, guest::encode(request), now + deadline_});
}

void GuestLine::greet(bool needs_open_host) {
  guest::Hello hello = guest::hello_for(secret_, guest_wire::fingerprint_of(name));
  hello.open_only = needs_open_host;
  send(hello);
}

void GuestLine::ping(Instant now, Rate seats_need) {
  if (!greeting) return;
  pings_.erase(next_ping_ - kPingsKept);
  pings_[next_ping_] = now;
  send_timely(now, guest::Ping{next_ping_++, seats_need});
  ++unanswered;
}

void GuestLine::take_pong(Instant now, const guest::Pong& pong) {
  const auto asked = pings_.find(pong.number);
  if (asked == pings_.end()) return;
  const Instant asked_at = asked->second;
  const Bound most{pong.now - asked_at + kBlur, asked_at}, least{pong.now - now - kBlur, now};
  if (!rtt_ || most.ahead < most_ahead_.at(asked_at, 1)) most_ahead_ = most;
  if (!rtt_ || least.ahead > least_ahead_.at(now, -1)) least_ahead_ = least;
  // Near the least, so that a ping that was sent twice does not count.
  rtt_ = std::min(now - asked_at, rtt_ ? *rtt_ + *rtt_ / 20 + 100us : Duration::max());
  price_ = pong.price;
  if (price_) need = pong.need;
  stamp = pong.stamp;
}

Duration GuestLine::cost() const { return answers() && price_ ? guest::cost_of(*rtt_, *price_) : kNoRoom; }

Duration GuestLine::Bound::at(Instant now, int direction) const {
  return ahead + direction * from_ms(to_ms(now - found_at) * kMostDrift);
}

}  // namespace tidemesh::lab
