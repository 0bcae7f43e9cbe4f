#include "cheats/cheat.h"

#include <map>

#include "wire/session.h"

#include "overview/digest.h"

namespace tidemesh::lab {
namespace {

constexpr Duration kLongestBurst = 10ms;

// Calls back with each record and its bytes. Returns the rest: padding, or what a rival design wrote.
ByteView for_each_record(ByteView payload, const auto& on_message, const auto& on_media,
                         const auto& on_digest) {
  while (!payload.empty()) {
    Reader in{payload};
    if (payload.front() < kFirstRelayRecord) {
      std::optional<Message> message = read_message(in);
      if (!message) break;
      on_message(*message);
    } else if (payload.front() == kDigestRecord) {
      if (!overview::read_digest(in)) break;
      on_digest(payload.first(payload.size() - in.rest().size()));
    } else {
      const std::optional<MediaRecord> record = read_media_record(in);
      if (!record) break;
      on_media(*record, payload.first(payload.size() - in.rest().size()));
    }
    payload = in.rest();
  }
  return payload;
}

}  // namespace

std::unique_ptr<Cheat> make_cheat(const std::string& how, Node::Insides node, Instant now) {
  static const std::map<std::string, decltype(&make_swallow)> makers{
      {"crowd", make_crowd},     {"forge", make_forge},     {"impersonate", make_impersonate},
      {"frameup", make_frameup}, {"amplify", make_amplify}, {"swallow", make_swallow},
      {"beg", make_beg},         {"boast", make_boast},     {"glut", make_glut},
      {"hush", make_hush},       {"flatter", make_flatter}, {"drip", make_drip},
      {"skim", make_skim},       {"deny", make_deny},       {"plead", make_plead},
      {"dawdle", make_dawdle},   {"starve", make_starve},
  };
  return makers.at(how)(node, now);
}

Cheat::Cheat(Node::Insides node, Instant now)
    : node_(node), random_(static_cast<uint32_t>(node.mesh.self().run)), turn_at_(now) {
  mesh().set_tap(this);
}

Cheat::~Cheat() { mesh().set_tap(nullptr); }

void Cheat::take_turn(Instant now, Rate line) {
  const Rate spare = std::max(line - uplink().upload(), Rate{});
  room_bytes_ += spare.bytes_in(now - std::exchange(turn_at_, now));
  room_bytes_ = std::min(room_bytes_, line.bytes_in(kLongestBurst));
  act(now);
}

void Cheat::send(Peer to, Bytes payload) {
  spend(payload.size() + kPacketOverheadBytes);
  outbox_.emplace_back(to, std::move(payload));
}

void Cheat::send(Peer to, const Message& message) {
  Bytes record;
  Writer out{record};
  write_message(out, message);
  send(to, std::move(record));
}

bool Cheat::poll_transmit(Instant now, Datagram& out) {
  bool sealed = false;
  mesh().set_tap(nullptr);
  for (; !sealed && !outbox_.empty(); outbox_.pop_front()) {
    const auto& [to, payload] = outbox_.front();
    sealed = payload.size() <= kWidePayloadBytes && mesh().seal(now, to, payload, out);
  }
  mesh().set_tap(this);
  return sealed || poll_own(out);
}

void Cheat::opened(Instant now, Peer from, ByteView payload) {
  if (!overlay()) return;
  for_each_record(
      payload, [&](const Message& message) { hear(now, from, message); },
      [&](const MediaRecord& record, ByteView) { hear(now, from, record); }, [](ByteView) {});
}

ByteView Cheat::sealing(Instant now, Peer to, ByteView payload) {
  if (!overlay()) return payload;
  passed_.clear();
  Writer out{passed_};
  const ByteView rest = for_each_record(
      payload,
      [&](Message& message) {
        if (pass(now, to, message)) write_message(out, message);
      },
      [&](const MediaRecord& record, ByteView written) {
        Bytes copy{written.begin(), written.end()};
        if (pass(now, to, record, copy)) out.bytes(copy);
      },
      [&](ByteView digest) { out.bytes(digest); });
  out.bytes(rest);
  return passed_.size() <= kWidePayloadBytes ? passed_ : ByteView{};
}

}  // namespace tidemesh::lab
