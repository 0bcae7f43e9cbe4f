#include "webrtc/endpoint.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/algorithms.h"
#include "webrtc/records.h"

namespace tidemesh::webrtc {
namespace {

// A guest keeps a second node ready, and tries a dozen when it comes.
constexpr size_t kMostConnections = 512;
constexpr size_t kMostPaths = 16;
constexpr size_t kMostAnswers = 64;
// A browser sends twenty a second at first.
constexpr size_t kMostEarlyChecks = 128;
// Firefox sends a flight in up to six datagrams, and repeats it.
constexpr size_t kMostHeld = 16;
constexpr Duration kSlowHandshake = 1s;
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

Endpoint::Endpoint(const Seed& meeting_secret, uint64_t seed, PassOn pass_on)
    : certificate_(meeting_secret),
      named_certificate_(meeting_secret, Certificate::Name::own),
      password_(password_of(meeting_secret)),
      random_(seed),
      pass_on_(std::move(pass_on)) {}

std::string Endpoint::password_of(const Seed& meeting_secret) {
  return fmt::format("{:02x}", fmt::join(derive_key(meeting_secret, "tidemesh 1 ice"), ""));
}

bool Endpoint::handle_packet(Instant now, const Path& from, ByteView packet) {
  if (looks_like_check(packet)) {
    handle_check(now, from, packet);
    return true;
  }
  if (!looks_like_dtls(packet)) return false;
  const auto known = paths_.find(from);
  if (known == paths_.end()) return !from.tcp && handle_in_lobby(now, from.address, packet);
  handle_records(now, known->second, from, packet);
  return true;
}

bool Endpoint::open_on_web(Instant now, const Path& path, const Key& name) {
  close(path);
  if (!make_room(now)) return false;
  connections_.try_emplace(next_id_, Connection{.name = Reader{name}.u64(),
                                                .sctp = Sctp{static_cast<uint32_t>(random_())},
                                                .path = path,
                                                .heard_at = now,
                                                .proven = true,
                                                .web_name = name});
  add_path(next_id_++, path);
  return true;
}

void Endpoint::handle_web_packet(Instant now, const Path& from, ByteView packet) {
  const auto known = paths_.find(from);
  if (known == paths_.end()) return;
  Connection& connection = connections_.at(known->second);
  turns_.touch(known->second);
  connection.heard_at = now;
  if (connection.work.has(now) || common_work_.has(now)) handle_text(now, connection, known->second, packet);
  if (connection.sctp.has_ended()) close(known->second);
}

void Endpoint::close(const Path& path) {
  if (const auto known = paths_.find(path); known != paths_.end()) close(known->second);
}

void Endpoint::handle_check(Instant now, const Path& from, ByteView packet) {
  if (answers_.size() >= kMostAnswers) return;
  if (const auto bare = read_bare_request(packet); bare && !from.tcp && acquaintances_.has(from.address))
    answers_.push_back({from, write_bare_answer(*bare, from.address)});
  const std::optional<Check> check = read_check(packet, password_);
  if (!check) return;
  acquaintances_.add(from.address);
  if (const auto target = target_of(*check);
      target && !from.tcp && pass_on_ && pass_on_(*target, from.address))
    return;
  // Its lowest bit says which certificate is wanted.
  const size_t name = std::hash<std::string_view>{}(connection_of(*check)) << 1 |
                      size_t{connection_of(*check).find('/') == 1};
  std::optional<Id> id = find(name);
  // A path stays with its connection, so a copy of somebody else's check cannot take it away.
  if (const auto taken = paths_.find(from); taken != paths_.end() && taken->second != id) return;
  // A browser that has been asked for a cookie cannot go on without one.
  const Lobby::Visitor* visitor = from.tcp ? nullptr : lobby_.find(now, from.address);
  const Dtls::Role role = asks_node_to_begin(*check) ? Dtls::Role::client : Dtls::Role::server;
  if (!id && !(visitor && visitor->challenged && visitor->name == name))
    id = open(now, from, name, from.tcp ? Openings::Sender::reached : Openings::Sender::unknown, role);
  if (id ? !join(*id, from, check->transaction) : from.tcp) return;
  if (!id) lobby_.enter(now, from.address, name);
  answers_.push_back({from, write_answer(*check, from.address, password_)});
}

bool Endpoint::handle_in_lobby(Instant now, const Address& from, ByteView packet) {
  Lobby::Visitor* visitor = lobby_.find(now, from);
  const std::optional<ClientHello> hello = visitor ? read_client_hello(packet) : std::nullopt;
  if (!hello) return false;
  if (const Mac cookie = lobby_.cookie_for(from); !same_secret(hello->cookie, cookie)) {
    if (answers_.size() >= kMostAnswers) return true;
    visitor->challenged = true;
    answers_.push_back({{from}, write_hello_verify_request(*hello, cookie)});
  } else if (const auto id =
                 open(now, {from}, visitor->name, Openings::Sender::reached, Dtls::Role::server)) {
    add_path(*id, {from});
    handle_records(now, *id, {from}, packet);
  }
  return true;
}

std::optional<Endpoint::Id> Endpoint::find(size_t name) const {
  const auto found = std::ranges::find(connections_, name, [](const auto& each) { return each.second.name; });
  return found == connections_.end() ? std::nullopt : std::optional{found->first};
}

std::optional<Endpoint::Id> Endpoint::open(Instant now, const Path& from, size_t name,
                                           Openings::Sender sender, Dtls::Role role) {
  if (find(name) || !openings_.take(now, from.address, name, sender) || !make_room(now)) return std::nullopt;
  Connection fresh{name,
                   Dtls{name % 2 == 1 ? named_certificate_ : certificate_, role, role == Dtls::Role::client},
                   Sctp{static_cast<uint32_t>(random_())},
                   from,
                   {},
                   now};
  return connections_.try_emplace(next_id_++, std::move(fresh)).first->first;
}

// Until there are keys, any path of a connection can spoil its handshake. So a copy of a check adds none.
bool Endpoint::join(Id id, const Path& from, const Transaction& check) {
  Connection& connection = connections_.at(id);
  if (!connection.dtls) return false;
  if (!connection.has_keys()) {
    const bool is_new = !contains(connection.checks, check) && connection.checks.size() < kMostEarlyChecks;
    if (is_new) connection.checks.push_back(check);
    if (!is_new && !paths_.contains(from)) return false;
  }
  add_path(id, from);
  return true;
}

void Endpoint::add_path(Id id, const Path& path) {
  if (!paths_.emplace(path, id).second) return;
  if (!path.tcp) lobby_.leave(path.address);
  Connection& connection = connections_.at(id);
  connection.paths.push_back(path);
  if (connection.paths.size() <= kMostPaths) return;
  const auto oldest = connection.paths.begin() + (connection.paths.front() == connection.path);
  paths_.erase(*oldest);
  connection.paths.erase(oldest);
}

// The oldest that has not proved itself gives way. But first any that is slow to shake hands, as those of
// forged checks never do.
bool Endpoint::make_room(Instant now) {
  if (connections_.size() < kMostConnections) return true;
  auto oldest = std::ranges::find_if(connections_, [&](const auto& each) {
    return !each.second.has_keys() && now - each.second.heard_at > kSlowHandshake;
  });
  if (oldest == connections_.end())
    oldest = std::ranges::find_if(connections_, [](const auto& each) { return !each.second.proven; });
  if (oldest == connections_.end()) return false;
  close(oldest->first);
  return true;
}

void Endpoint::handle_records(Instant now, Id id, const Path& from, ByteView packet) {
  Connection& connection = connections_.at(id);
  if (connection.dtls->is_settled()) {
    received_.assign(packet.begin(), packet.end());
    return handle_opened(now, id, from, connection.dtls->open_in_place(received_));
  }
  if (!connection.dtls->is_established()) {
    connection.path = from;
    if (offload_) return offload_step(id, from, packet);
  }
  handle_opened(now, id, from, connection.dtls->open(packet));
}

void Endpoint::offload_step(Id id, const Path& from, ByteView packet) {
  Connection& connection = connections_.at(id);
  Packet copy{from, {packet.begin(), packet.end()}};
  if (connection.held) {
    if (connection.held->size() < kMostHeld) connection.held->push_back(std::move(copy));
    return;
  }
  struct Step {
    Dtls dtls;
    Packet packet;
    std::vector<Bytes> texts;
  };
  connection.held.emplace();
  const auto step = std::make_shared<Step>(Step{std::move(*connection.dtls), std::move(copy)});
  offload_([step] { step->texts = step->dtls.open(step->packet.bytes); },
           [this, id, step](Instant now) {
             const auto found = connections_.find(id);
             if (found == connections_.end()) return;
             found->second.dtls = std::move(step->dtls);
             const std::vector<Packet> held = *std::exchange(found->second.held, std::nullopt);
             handle_opened(now, id, step->packet.to, step->texts);
             for (const Packet& each : held) {
               if (connections_.contains(id)) handle_records(now, id, each.to, each.bytes);
             }
           });
}

void Endpoint::handle_opened(Instant now, Id id, const Path& from, const auto& texts) {
  Connection& connection = connections_.at(id);
  turns_.touch(id);
  for (const ByteView text : texts) {
    connection.path = from;
    connection.heard_at = now;
    if (!connection.proven && (connection.unproven_bytes += text.size()) > kMostUnprovenBytes)
      return close(id);
    if (connection.work.has(now) || common_work_.has(now)) handle_text(now, connection, id, text);
  }
  if (Bytes flight = connection.dtls->poll_handshake(); !flight.empty())
    connection.handshake = std::move(flight);
  if (connection.dtls->has_failed() || connection.sctp.has_ended()) close(id);
}

void Endpoint::handle_text(Instant now, Connection& connection, Id id, ByteView text) {
  size_t steps = connection.sctp.handle_packet(now, text);
  if (connection.sctp.is_open() && !std::exchange(connection.announced, true))
    events_.push_back({Event::Kind::opened,
                       id,
                       {},
                       connection.dtls ? connection.dtls->peer_fingerprint() : connection.web_name});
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
    if (!connection.dtls) continue;
    turns_.touch(id);
    if (Bytes flight = connection.dtls->poll_handshake(); !flight.empty())
      connection.handshake = std::move(flight);
  }
  for (const Id id : silent) forget(id);  // it no longer consents even to an alert
}

const Endpoint::Packet* Endpoint::poll_packet(Instant now, const CanTake& can_take) {
  // Answers have every second turn at most, so that copies of a check cannot crowd media out.
  answered_last_ = !answered_last_ && !answers_.empty();
  const auto has_room = [&](Id id) {
    if (can_take(connections_.at(id).path)) return true;
    if (Sctp* sctp = association(id)) sctp->hold_back();
    return false;
  };
  const auto send = [&](Id id) { return write_packet(now, connections_.at(id)); };
  if (!answered_last_ && turns_.take(now, std::bind_front(&Endpoint::due_at, this), has_room, send))
    return &sent_;
  if (answers_.empty()) return nullptr;
  sent_ = std::move(answers_.front());
  answers_.pop_front();
  return &sent_;
}

bool Endpoint::write_packet(Instant now, Connection& connection) {
  sent_.to = connection.path;
  if (!connection.handshake.empty()) {
    sent_.bytes = std::exchange(connection.handshake, {});
    return true;
  }
  if (const RecordLayer* records = connection.dtls ? connection.dtls->records() : nullptr)
    records->expect_seal();
  text_ = connection.sctp.poll_packet(now, std::move(text_));
  if (text_.empty()) return false;
  sent_.bytes = connection.dtls ? connection.dtls->seal(text_, std::move(sent_.bytes)) : text_;
  return true;
}

Instant Endpoint::due_at(Id id) const {
  const Connection& connection = connections_.at(id);
  return connection.handshake.empty() ? connection.sctp.next_wake() : kLongAgo;
}

Instant Endpoint::next_packet_at(const CanTake& can_take) const {
  const auto has_room = [&](Id id) { return can_take(connections_.at(id).path); };
  return answers_.empty() ? turns_.next(std::bind_front(&Endpoint::due_at, this), has_room) : kLongAgo;
}

bool Endpoint::has_packet(Instant now, const CanTake& can_take) const {
  const auto has_room = [&](Id id) { return can_take(connections_.at(id).path); };
  return !answers_.empty() || turns_.is_any_due(now, std::bind_front(&Endpoint::due_at, this), has_room);
}

// Each pass asks for what the one before has brought the way to.
void Endpoint::expect_packets(std::span<const Address> from) const {
  boost::container::small_vector<const Connection*, 32> senders;
  for (const Address& address : from) {
    const auto known = paths_.find({address});
    if (known != paths_.end()) prefetch(*senders.emplace_back(&connections_.at(known->second)));
  }
  for (const Connection* sender : senders) {
    sender->sctp.expect_packet();
    if (const RecordLayer* records = sender->dtls->records()) prefetch(*records);
  }
  for (const Connection* sender : senders) {
    if (const RecordLayer* records = sender->dtls->records()) records->expect_open();
  }
}

std::optional<Endpoint::Event> Endpoint::poll_event() {
  if (events_.empty()) return std::nullopt;
  return events_.pop_front();
}

Sctp* Endpoint::association(Id id) {
  const auto found = connections_.find(id);
  if (found == connections_.end()) return nullptr;
  turns_.touch(id);
  return &found->second.sctp;
}

void Endpoint::close(Id id) {
  const auto found = connections_.find(id);
  if (found == connections_.end()) return;
  Connection& connection = found->second;
  if (connection.dtls && connection.has_keys() && answers_.size() < kMostAnswers) {
    if (Bytes alert = connection.dtls->close(); !alert.empty())
      answers_.push_back({connection.path, std::move(alert)});
  }
  forget(id);
}

void Endpoint::forget(Id id) {
  const Connection& connection = connections_.at(id);
  for (const Path& path : connection.paths) paths_.erase(path);
  if (connection.announced) events_.push_back({Event::Kind::closed, id});
  connections_.erase(id);
  turns_.erase(id);
}

}  // namespace tidemesh::webrtc
