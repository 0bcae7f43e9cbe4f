#include "webrtc/endpoint.h"

#include <fmt/format.h>

#include <algorithm>

#include "webrtc/stun.h"

namespace tidemesh::webrtc {
namespace {

// A guest keeps a second node ready, and tries a dozen when it comes.
constexpr size_t kMostConnections = 512;
constexpr size_t kMostPaths = 16;
constexpr size_t kMostAnswers = 64;
// A page in a hidden tab is still heard once a second.
constexpr Duration kSilence = 5s;
// The handshake of SCTP and a hello take under 500, and the rest is for repeats.
constexpr size_t kMostUnprovenBytes = 16 << 10;

// Work is counted in steps, of which going past one fragment is one. A seated guest has enough of its own
// for its speech and camera, and any other connection for a standby's pings and inquiries. All may draw on
// the common stock. Beyond both, its packets are as if lost.
constexpr size_t kStepsForAMessage = 1000;
constexpr double kSeatedStepsPerSecond = 250'000;
constexpr double kUnseatedStepsPerSecond = 30'000;
constexpr double kCommonStepsPerSecond = 10'000'000;
constexpr Duration kCommonBurst = 100ms;

// RFC 7983, and the high byte of the version.
bool looks_like_dtls(ByteView packet) {
  return packet.size() > 13 && packet[0] >= 20 && packet[0] < 64 && packet[1] == 0xfe;
}

}  // namespace

Endpoint::Endpoint(const Seed& meeting_secret, uint64_t seed)
    : certificate_(meeting_secret), password_(password_of(meeting_secret)), random_(seed) {}

std::string Endpoint::password_of(const Seed& meeting_secret) {
  return fmt::format("{:02x}", fmt::join(derive_key(meeting_secret, "tidemesh 1 ice"), ""));
}

bool Endpoint::handle_packet(Instant now, const Path& from, ByteView packet) {
  if (looks_like_check(packet)) {
    handle_check(now, from, packet);
    return true;
  }
  const auto known = looks_like_dtls(packet) ? paths_.find(from) : paths_.end();
  if (known == paths_.end()) return false;
  handle_records(now, known->second, from, packet);
  return true;
}

void Endpoint::handle_check(Instant now, const Path& from, ByteView packet) {
  const std::optional<Check> check =
      answers_.size() < kMostAnswers ? read_check(packet, password_) : std::nullopt;
  if (!check) return;
  auto found = std::ranges::find_if(
      connections_, [&](const auto& each) { return each.second.username == check->username; });
  // A path stays with its connection, so a copy of somebody else's check cannot take it away.
  const auto taken = paths_.find(from);
  if (taken != paths_.end() && (found == connections_.end() || taken->second != found->first)) return;
  if (found == connections_.end()) {
    if (!openings_.take(now, from.address, check->username) || !make_room()) return;
    Connection fresh{check->username,
                     {certificate_, Dtls::Role::server},
                     Sctp{static_cast<uint32_t>(random_())},
                     from,
                     {},
                     now};
    found = connections_.emplace(next_id_++, std::move(fresh)).first;
  }
  auto& [id, connection] = *found;
  if (paths_.emplace(from, id).second) connection.paths.push_back(from);
  if (connection.paths.size() > kMostPaths) {
    const auto oldest = connection.paths.begin() + (connection.paths.front() == connection.path);
    paths_.erase(*oldest);
    connection.paths.erase(oldest);
  }
  answers_.push_back({from, write_answer(*check, from.address, password_)});
}

// The oldest that has not proved itself gives way.
bool Endpoint::make_room() {
  if (connections_.size() < kMostConnections) return true;
  const auto oldest =
      std::ranges::find_if(connections_, [](const auto& each) { return !each.second.proven; });
  if (oldest == connections_.end()) return false;
  close(oldest->first);
  return true;
}

void Endpoint::handle_records(Instant now, Id id, const Path& from, ByteView packet) {
  Connection& connection = connections_.at(id);
  if (!connection.dtls.is_established()) connection.path = from;
  for (const Bytes& text : connection.dtls.open(packet)) {
    connection.path = from;
    connection.heard_at = now;
    if (!connection.proven && (connection.unproven_bytes += text.size()) > kMostUnprovenBytes)
      return close(id);
    if (connection.work.has(now) || common_work_.has(now)) handle_text(now, connection, id, text);
  }
  if (Bytes flight = connection.dtls.poll_handshake(); !flight.empty())
    connection.handshake = std::move(flight);
  if (connection.dtls.has_failed() || connection.sctp.has_ended()) close(id);
}

void Endpoint::handle_text(Instant now, Connection& connection, Id id, ByteView text) {
  size_t steps = connection.sctp.handle_packet(now, text);
  if (connection.sctp.is_open() && !std::exchange(connection.announced, true))
    events_.push_back({Event::Kind::opened, id, {}, connection.dtls.peer_fingerprint()});
  for (std::optional<Message> message; (message = connection.sctp.poll_message()); steps += kStepsForAMessage)
    events_.push_back({Event::Kind::message, id, std::move(*message)});
  if (connection.work.has(now)) {
    const double per_second = connection.seated ? kSeatedStepsPerSecond : kUnseatedStepsPerSecond;
    connection.work.spend(now, from_seconds(static_cast<double>(steps) / per_second));
  } else {
    common_work_.spend(now, from_seconds(static_cast<double>(steps) / kCommonStepsPerSecond), kCommonBurst);
  }
}

void Endpoint::note_proof(Id id) {
  if (const auto found = connections_.find(id); found != connections_.end()) found->second.proven = true;
}

void Endpoint::set_seated(Id id, bool seated) {
  if (const auto found = connections_.find(id); found != connections_.end()) found->second.seated = seated;
}

bool Endpoint::is_proven(const Path& path) const {
  const auto known = paths_.find(path);
  if (known == paths_.end()) return false;
  const Connection& connection = connections_.at(known->second);
  return connection.proven && connection.path == path;
}

void Endpoint::handle_timeout(Instant now) {
  std::vector<Id> silent;
  for (auto& [id, connection] : connections_) {
    if (now - connection.heard_at > kSilence) silent.push_back(id);
    if (Bytes flight = connection.dtls.poll_handshake(); !flight.empty())
      connection.handshake = std::move(flight);
  }
  for (const Id id : silent) close(id);
}

std::optional<Endpoint::Packet> Endpoint::poll_packet(Instant now, const CanTake& can_take) {
  // Answers have every second turn at most, so that copies of a check cannot crowd media out.
  answered_last_ = !answered_last_ && !answers_.empty();
  auto at = connections_.upper_bound(served_last_);
  for (size_t tried = 0; !answered_last_ && tried < connections_.size(); ++tried, ++at) {
    if (at == connections_.end()) at = connections_.begin();
    Connection& connection = at->second;
    if ((connection.handshake.empty() && now < connection.sctp.next_wake()) || !can_take(connection.path))
      continue;
    served_last_ = at->first;
    if (!connection.handshake.empty())
      return Packet{connection.path, std::exchange(connection.handshake, {})};
    if (const Bytes text = connection.sctp.poll_packet(now); !text.empty())
      return Packet{connection.path, connection.dtls.seal(text)};
  }
  if (answers_.empty()) return std::nullopt;
  Packet answer = std::move(answers_.front());
  answers_.pop_front();
  return answer;
}

Instant Endpoint::next_packet_at(const CanTake& can_take) const {
  Instant at = answers_.empty() ? kNever : kLongAgo;
  for (const auto& [id, connection] : connections_) {
    const Instant own = connection.handshake.empty() ? connection.sctp.next_wake() : kLongAgo;
    if (own < at && can_take(connection.path)) at = own;
  }
  return at;
}

std::optional<Endpoint::Event> Endpoint::poll_event() {
  if (events_.empty()) return std::nullopt;
  Event event = std::move(events_.front());
  events_.pop_front();
  return event;
}

Sctp* Endpoint::association(Id id) {
  const auto found = connections_.find(id);
  return found == connections_.end() ? nullptr : &found->second.sctp;
}

void Endpoint::close(Id id) {
  const auto found = connections_.find(id);
  if (found == connections_.end()) return;
  for (const Path& path : found->second.paths) paths_.erase(path);
  if (found->second.announced) events_.push_back({Event::Kind::closed, id});
  connections_.erase(found);
}

}  // namespace tidemesh::webrtc
