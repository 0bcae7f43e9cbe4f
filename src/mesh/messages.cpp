#include "mesh/messages.h"

#include "wire/fields.h"

namespace tidemesh {
namespace {

template <typename List>
void read_size(Reader& in, List& list) {
  const size_t size = in.u8();
  if (size > kMaxListed) return in.reject();
  list.resize(size);
}

void write(Writer&, const Close&) {}
void read(Reader&, Close&) {}

void write(Writer& out, const PathCheck& check) {
  out.u64(check.token);
  write_address(out, check.sent_to);
}
void read(Reader& in, PathCheck& check) { check = {in.u64(), read_address(in)}; }

void write(Writer& out, const PathReply& reply) { out.u64(reply.token); }
void read(Reader& in, PathReply& reply) { reply.token = in.u64(); }

void write(Writer& out, const PassedKnock& passed) {
  write_knock(out, passed.knock);
  write_address(out, passed.seen);
  out.u8(passed.hops);
}
void read(Reader& in, PassedKnock& passed) { passed = {read_knock(in), read_address(in), in.u8()}; }

void write(Writer& out, const AskIntroductions& ask) { out.u8(ask.whole); }
void read(Reader& in, AskIntroductions& ask) { ask.whole = in.u8() != 0; }

void write(Writer& out, const Announcement& announcement) { announcement.write(out); }
void read(Reader& in, Announcement& announcement) { announcement = Announcement::read(in); }

void write(Writer& out, const Have& have) {
  out.u8(static_cast<uint8_t>(have.rumours.size()));
  for (const Rumour& rumour : have.rumours) {
    out.u32(marked_run(rumour.run, rumour.version));
    out.varint(uint64_t{count_of(rumour.version)} << 1 | rumour.suspected);
  }
}
void read(Reader& in, Have& have) {
  read_size(in, have.rumours);
  for (Rumour& rumour : have.rumours) {
    const uint32_t run = in.u32();
    const uint64_t state = in.varint();
    if (state >> 1 > kMaxVersion) in.reject();
    rumour = {RunTag{run & ~kEarned}, static_cast<Version>(state >> 1) | (run & kEarned), (state & 1) != 0};
  }
}

void write(Writer& out, const Want& want) {
  out.u8(static_cast<uint8_t>(want.runs.size()));
  for (const RunTag run : want.runs) out.u32(static_cast<uint32_t>(run));
}
void read(Reader& in, Want& want) {
  read_size(in, want.runs);
  for (RunTag& run : want.runs) run = RunTag{in.u32()};
}

void write(Writer& out, const Digest& digest) {
  out.u16(digest.salt);
  for (const uint16_t hash : digest.hashes) out.u16(hash);
  out.u8(digest.is_reply);
}
void read(Reader& in, Digest& digest) {
  digest.salt = in.u16();
  for (uint16_t& hash : digest.hashes) hash = in.u16();
  digest.is_reply = in.u8() != 0;
}

void write(Writer& out, const MeetingLetter& letter) { out.bytes(letter.bytes); }
void read(Reader& in, MeetingLetter& letter) {
  const ByteView rest = in.bytes(in.rest().size());
  letter.bytes.assign(rest.begin(), rest.end());
}

void write(Writer& out, const AskLoad& ask) {
  out.u16(static_cast<uint16_t>(to_ms(ask.lead)));
  out.u16(static_cast<uint16_t>(ask.rate.kbps()));
}
void read(Reader& in, AskLoad& ask) { ask = {in.u16() * 1ms, Rate::from_kbps(in.u16())}; }

Load::Phase read_phase(Reader& in) {
  const uint8_t phase = in.u8();
  if (phase > Load::padding) in.reject();
  return std::min(static_cast<Load::Phase>(phase), Load::padding);
}

void write(Writer& out, const Load& load) {
  static constexpr std::array<uint8_t, Load::kPaddingBytes> kZeros{};
  out.u8(load.phase);
  out.u8(load.wants_echo);
  out.u32(load.sent_at);
  if (load.phase == Load::padding) out.bytes(kZeros);
}
void read(Reader& in, Load& load) {
  load = {read_phase(in), in.u8() != 0, in.u32()};
  if (load.phase == Load::padding) in.bytes(Load::kPaddingBytes);
}

void write(Writer& out, const LoadEcho& echo) {
  out.u8(echo.phase);
  out.u32(echo.delay);
}
void read(Reader& in, LoadEcho& echo) { echo = {read_phase(in), in.u32()}; }

void write(Writer& out, const Probing& probing) { out.u16(static_cast<uint16_t>(to_ms(probing.lasts))); }
void read(Reader& in, Probing& probing) { probing.lasts = in.u16() * 1ms; }

void write(Writer& out, const Probed& probed) {
  out.u8(probed.direction == DelaySample::Direction::in);
  out.u16(static_cast<uint16_t>(probed.load.kbps()));
  out.u8(probed.telling);
  out.u8(probed.conclusive);
  out.u8(probed.failed);
}
void read(Reader& in, Probed& probed) {
  probed = {static_cast<DelaySample::Direction>(in.u8() != 0), Rate::from_kbps(in.u16()), in.u8() != 0,
            in.u8() != 0, in.u8() != 0};
}

void write(Writer& out, const WallReading& reading) {
  out.u64(static_cast<uint64_t>(reading.lead.count()));
  out.u8(reading.refuted);
}
void read(Reader& in, WallReading& reading) {
  reading = {Duration{static_cast<int64_t>(in.u64())}, in.u8() != 0};
  if (reading.lead > ClockInterval::kMostOffset || reading.lead < -ClockInterval::kMostOffset) in.reject();
}

constexpr double kDriftUnit = 10e-6;
void write(Writer& out, const Runaway& runaway) {
  constexpr double kRoundingError = 1e-6;  // or a whole number of units can come out as one less
  out.u16(static_cast<uint16_t>(std::min<double>(runaway.drift / kDriftUnit + kRoundingError, UINT16_MAX)));
}
void read(Reader& in, Runaway& runaway) { runaway.drift = in.u16() * kDriftUnit; }

void write(Writer& out, const DialBack& dial_back) {
  out.u8(dial_back.step);
  if (dial_back.step == DialBack::arrived) write_instant(out, dial_back.token);
}
void read(Reader& in, DialBack& dial_back) {
  dial_back.step = static_cast<DialBack::Step>(in.u8());
  if (dial_back.step > DialBack::arrived) in.reject();
  if (dial_back.step == DialBack::arrived) dial_back.token = read_instant(in);
}

void write(Writer& out, const PassedCheck& passed) { write_address(out, passed.seen); }
void read(Reader& in, PassedCheck& passed) { passed.seen = read_address(in); }

void write(Writer& out, const SpeechLevels& levels) {
  out.u32(static_cast<uint32_t>(levels.origin));
  out.u32(levels.version);
  out.u8(static_cast<uint8_t>(levels.voices.size()));
  for (const auto& [speaker, level] : levels.voices) {
    out.u32(static_cast<uint32_t>(speaker));
    out.u8(level);
  }
  out.bytes(levels.signature);
}
void read(Reader& in, SpeechLevels& levels) {
  levels.origin = RunTag{in.u32()};
  levels.version = in.u32();
  read_size(in, levels.voices);
  for (SpeechLevel& voice : levels.voices) {
    voice = {RunTag{in.u32()}, in.u8()};
    if (voice.level > kSilentLevel) in.reject();
  }
  in.fill(levels.signature);
}

template <size_t kKind = 0>
std::optional<MeshMessage> blank_message(size_t kind) {
  if constexpr (kKind == std::variant_size_v<MeshMessage>) {
    return std::nullopt;
  } else {
    return kind == kKind ? MeshMessage{std::in_place_index<kKind>} : blank_message<kKind + 1>(kind);
  }
}

}  // namespace

Bytes encode(const MeshMessage& message) {
  Bytes bytes;
  Writer out{bytes};
  out.u8(static_cast<uint8_t>(message.index()));
  std::visit([&](const auto& each) { write(out, each); }, message);
  return bytes;
}

std::optional<MeshMessage> decode(Reader& in) {
  std::optional<MeshMessage> message = blank_message(in.u8());
  if (message) std::visit([&](auto& each) { read(in, each); }, *message);
  return in.ok() ? std::move(message) : std::nullopt;
}

}  // namespace tidemesh
