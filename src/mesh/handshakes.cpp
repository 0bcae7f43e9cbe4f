#include "mesh/handshakes.h"

#include "wire/fields.h"

namespace tidemesh {
namespace {

constexpr size_t kMaxUnderWay = 512;  // in each role
constexpr Duration kHandshakeLasts = 3s;

Timing read_departure(Reader& in) {
  return {.sent_at = read_instant(in), .need = Need::firm, .queues = LastMile::kUnknownQueue};
}

}  // namespace

Handshakes::Handshakes(const Seed& meeting_secret, const Key& entropy, const OwnAnnouncement& self,
                       const Directory& directory, Greeter& greeter, Links& links)
    : pre_shared_(derive_key(meeting_secret, "tidemesh 1 handshake")),
      secrets_(entropy),
      self_(self),
      directory_(directory),
      greeter_(greeter),
      links_(links) {}

Noise Handshakes::begin_noise(const Hello& hello, const Key& agreed) const {
  Bytes prologue;
  Writer out{prologue};
  out.u16(static_cast<uint16_t>(hello.slot));
  out.bytes(hello.cookie);
  const std::string_view purpose{reinterpret_cast<const char*>(agreed.data()), agreed.size()};
  return Noise{derive_key(pre_shared_, purpose), prologue, self_.identity().exchange_keys()};
}

bool Handshakes::is_genuine(const Announcement& announcement, RunTag run, const Noise& noise) const {
  const PeerId& id = announcement.member.id;
  if (announcement.member.run != run || run == self_.run() || id == self_.member().id ||
      !is_exchange_key_of(id, noise.remote_static())) {
    return false;
  }
  // The directory will ignore an announcement that is not news, so its signature need not be checked.
  const Directory::Entry* known = directory_.recall(run);
  return (known && known->announcement.version >= announcement.version) ||
         announcement.is_authentic(self_.meeting());
}

void Handshakes::start(const Address& to, const Answer& answer) {
  if (to_start_.size() + started_.size() < kMaxUnderWay) to_start_.push_back({to, answer});
}

bool Handshakes::write_hello(Instant now, const Start& start, Datagram& out) {
  const ExchangeKeys ephemeral{.secret = secrets_.next()};
  const std::optional<Key> agreed = ephemeral.agree(start.answer.door_key);
  if (!agreed) return false;

  Bytes payload;
  Writer writer{payload};
  write_instant(writer, now);
  self_.announced().write(writer);

  Hello hello{self_.run(), links_.reserve_slot(), start.answer.cookie};
  Noise noise = begin_noise(hello, *agreed);
  hello.noise = noise.write_hello(ephemeral.secret, payload);
  started_.emplace(hello.slot, Started{noise, start.to, start.answer.from, now});
  greeter_.seal(hello, start.to, out);
  return true;
}

bool Handshakes::handle(Instant now, Instant arrived, const Address& from, const Hello& hello) {
  if (to_welcome_.size() + welcomed_.size() >= kMaxUnderWay) return false;
  const std::optional<Key> agreed =
      greeter_.door_keys_for(now, hello).agree(Noise::ephemeral_of(hello.noise));
  if (!agreed) return false;
  Noise noise = begin_noise(hello, *agreed);
  const std::optional<Bytes> payload = noise.read_hello(hello.noise);
  if (!payload) return false;
  Reader in{*payload};
  const Timing timing = read_departure(in);
  Announcement peer = Announcement::read(in);
  if (!in.ok() || !is_genuine(peer, hello.from, noise)) return false;
  to_welcome_.push_back(
      {noise,
       {std::move(peer),
        {.remote_slot = hello.slot, .address = from, .arrived = arrived, .timing = timing}}});
  return true;
}

bool Handshakes::write_welcome(Instant now, Greeted greeted, Datagram& out) {
  NewSession& session = greeted.finished.session;
  session.slot = links_.reserve_slot();
  Bytes payload;
  Writer writer{payload};
  writer.u16(static_cast<uint16_t>(session.slot));
  write_instant(writer, session.arrived);
  write_instant(writer, now);
  self_.announced().write(writer);

  std::optional<Bytes> message = greeted.noise.write_welcome(secrets_.next(), payload);
  if (!message) {
    links_.release_slot(session.slot);
    return false;
  }
  session.keys = greeted.noise.keys();
  greeter_.seal(Welcome{session.remote_slot, std::move(*message)}, session.address, out);
  welcomed_.emplace(session.slot, std::move(greeted.finished));
  return true;
}

std::optional<Handshakes::Finished> Handshakes::handle(Instant arrived, const Welcome& welcome) {
  const auto found = started_.find(welcome.slot);
  if (found == started_.end()) return std::nullopt;
  Started started = found->second;
  const std::optional<Bytes> payload = started.noise.read_welcome(welcome.noise);
  if (!payload) return std::nullopt;

  Reader in{*payload};
  const Slot remote_slot{in.u16()};
  const Instant hello_arrived = read_instant(in);
  Timing timing = read_departure(in);
  Announcement peer = Announcement::read(in);
  if (!in.ok() || !is_genuine(peer, started.run, started.noise)) return std::nullopt;
  started_.erase(found);
  timing.echo = Timing::Echo{started.at, timing.sent_at - hello_arrived};
  return Finished{std::move(peer),
                  {welcome.slot, remote_slot, started.noise.keys(), started.address, arrived, timing}};
}

std::optional<Handshakes::Finished> Handshakes::confirm(Slot slot, ByteView datagram) {
  const auto found = welcomed_.find(slot);
  if (found == welcomed_.end()) return std::nullopt;
  Bytes copy(datagram.begin(), datagram.end());
  if (!Session{found->second.session.keys, {}}.open(copy)) return std::nullopt;
  return std::move(welcomed_.extract(found).mapped());
}

void Handshakes::forget_stale(Instant now) {
  const auto release_if_stale = [&](Slot slot, Instant since) {
    const bool stale = now > since + kHandshakeLasts;
    if (stale) links_.release_slot(slot);
    return stale;
  };
  std::erase_if(started_, [&](const auto& each) { return release_if_stale(each.first, each.second.at); });
  std::erase_if(welcomed_,
                [&](const auto& each) { return release_if_stale(each.first, each.second.session.arrived); });
}

bool Handshakes::poll_transmit(Instant now, Datagram& out) {
  while (!to_welcome_.empty()) {
    const bool written = write_welcome(now, std::move(to_welcome_.front()), out);
    to_welcome_.pop_front();
    if (written) return true;
  }
  while (!to_start_.empty()) {
    const bool written = write_hello(now, to_start_.front(), out);
    to_start_.pop_front();
    if (written) return true;
  }
  return false;
}

}  // namespace tidemesh
