#include "sim/guest_line.h"

#include "sim/guest_wire.h"

namespace tidemesh::lab {
namespace {

constexpr double kMostDrift = 2000e-6;
constexpr Duration kBlur = 1ms;  // of a page's clock
constexpr uint32_t kPingsKept = 64;
constexpr Duration kPongIsFreshFor = 300ms;

}  // namespace

GuestLine::GuestLine(const Seed& secret, Duration deadline, const guest::Door& to,
                     PeerConnections& connections, const Duration& wall_lead, Instant now)
    : connection(connections.dial(to)),
      door(to),
      secret_(secret),
      deadline_(deadline),
      wall_lead_(wall_lead),
      lane_(connections, to, deadline),
      answered_at_(now),
      received_at_(now) {}

std::optional<guest::Notice> GuestLine::poll_notice(Instant now) {
  closed |= connection->has_ended();
  if (closed || !connection->is_open()) return std::nullopt;
  if (!std::exchange(opened_, true)) {
    connection->send({guest::reliable_channel, guest_wire::padding()});
    greet(open_only);
  }
  lane_.read(now);
  const std::optional<webrtc::Message> message = connection->poll_message();
  if (!message) return std::nullopt;
  received_at_ = now;
  if (message->channel == guest::file_channel) file_notices.push_back(message->bytes);
  if (message->channel >= guest::api_channel && message->channel != guest::media_channel)
    return poll_notice(now);
  std::optional<guest::Notice> notice = guest_wire::decode_notice(message->bytes);
  if (!notice) return poll_notice(now);
  if (holds_alternative<guest::Pong>(*notice) || holds_alternative<guest::Greeting>(*notice))
    answered_at_ = now;
  if (const auto* terms = get_if<guest::LaneTerms>(&*notice)) lane_.terms = *terms;
  if (const auto* lacking = get_if<stripe::Shortfall>(&*notice)) lane_.make_up(now, *lacking, *connection);
  if (const auto* wanted = get_if<guest::LoadWanted>(&*notice)) lane_.load(now, wanted->packets);
  if (const auto* refer = get_if<guest::Refer>(&*notice)) referrals.push_back(*refer);
  if (const auto* latest = get_if<guest::Company>(&*notice)) company = *latest;
  if (const auto* pong = get_if<guest::Pong>(&*notice)) take_pong(now, *pong);
  if (const auto* latest = get_if<guest::Greeting>(&*notice)) {
    greeting = *latest;
    for (const guest::Door& each : latest->doors) {
      if (each.run == latest->host_run) lane_.set_door(door = each);
    }
    ping(now, {});
  }
  return notice;
}

void GuestLine::restart(const guest::Door& latest) {
  connection->restart(latest);
  lane_.restart(latest);
}

void GuestLine::greet(bool needs_open_host) {
  guest::Hello hello = guest::hello_for(secret_, connection->fingerprint());
  hello.open_only = needs_open_host;
  hello.extension = extension_;
  send(hello);
}

void GuestLine::ping(Instant now, guest::Ping ping) {
  if (!greeting) return;
  pings_.erase(next_ping_ - kPingsKept);
  pings_[next_ping_] = now;
  ping.number = next_ping_++;
  ping.wall = now.time_since_epoch() + wall_lead_;
  connection->send({guest::timely_channel, guest::encode(ping), now + deadline_});
  lane_.tick(now);
}

void GuestLine::bound_queue(Instant now, Duration& most) const {
  if (has_hosted && now < measured_at_ + kPongIsFreshFor) most = std::min(most, most_queue_);
}

void GuestLine::take_pong(Instant now, const guest::Pong& pong) {
  const auto asked = pings_.find(pong.number);
  if (asked == pings_.end()) return;
  const Instant asked_at = asked->second;
  const guest::Ways before = std::exchange(ways_, pong.least);
  most_ahead_.ahead += std::max(before.up - ways_.up, 0us);
  least_ahead_.ahead -= std::max(before.down - ways_.down, 0us);
  const guest::Ways even = 2 * std::max(ways_.up, ways_.down) <= now - asked_at ? ways_ : guest::Ways{};
  Duration up = std::min(even.up, pong.took.least);
  Duration down = std::clamp<Duration>(now - asked_at - pong.took.most, 0us, even.down);
  if (rtt_ && pong.now - up - asked_at < least_ahead_.at(now, -1) + kBlur) up = 0us;
  if (rtt_ && pong.now + down - now > most_ahead_.at(asked_at, 1) - kBlur) down = 0us;
  most_queue_ = now - asked_at - 2 * down;
  const Bound most{pong.now - up - asked_at + kBlur, asked_at}, least{pong.now + down - now - kBlur, now};
  if (!rtt_ || most.ahead < most_ahead_.at(asked_at, 1)) most_ahead_ = most;
  if (!rtt_ || least.ahead > least_ahead_.at(now, -1)) least_ahead_ = least;
  // Near the least, so that a ping that was sent twice does not count.
  const double steps = to_seconds(now - std::exchange(measured_at_, now)) * 10;
  rtt_ =
      std::min(now - asked_at, rtt_ ? *rtt_ + from_ms(to_ms(*rtt_ / 20 + 100us) * steps) : Duration::max());
  price_ = pong.price;
  standby_price_ = pong.standby_price;
  if (price_) need = pong.need;
  stamp = pong.stamp;
}

roaming::Reading GuestLine::reading(roaming::DoorId id) const {
  using Stage = roaming::Reading::Stage;
  if (closed) return {id, Stage::closed};
  if (!answers())
    return {id, greeting ? Stage::greeted : connection->is_reached() ? Stage::reached : Stage::dialling};
  const auto run = static_cast<uint32_t>(greeting->host_run);
  return {.door = id,
          .stage = Stage::answers,
          .answered_at = answered_at_,
          .received_at = received_at_,
          .run = run,
          .key = run,
          .rtt = *rtt_,
          .price = price_,
          .reached = company.reached,
          .cut_off = company.cut_off,
          .lacking = company.lacking,
          .standby_price = standby_price_};
}

Duration GuestLine::Bound::at(Instant now, int direction) const {
  return ahead + direction * from_ms(to_ms(now - found_at) * kMostDrift);
}

}  // namespace tidemesh::lab
