#include "wire/greeting.h"

#include "base/check.h"
#include "wire/fields.h"

namespace tidemesh {
namespace {

static_assert(std::variant_size_v<Greeting> == kFirstSlot);

// What an answer to an IPv6 address holds beyond a knock's. Padding knocks by it rules out amplifying.
constexpr size_t kKnockPaddingBytes = 19 + sizeof(Cookie) + sizeof(Key);

void write(Writer& out, const Knock& knock) {
  write_knock(out, knock);
  out.u8(static_cast<uint8_t>(knock.version << 1));
  out.bytes(std::array<uint8_t, kKnockPaddingBytes>{});
}

void write(Writer& out, const Answer& answer) {
  write_knock(out, {answer.from, answer.to, answer.knocked_at});
  out.u8(static_cast<uint8_t>(answer.version << 1 | answer.passed_on));
  write_address(out, answer.seen);
  out.bytes(answer.cookie);
  out.bytes(answer.door_key);
}

void write(Writer& out, const Hello& hello) {
  out.u32(static_cast<uint32_t>(hello.from));
  out.u16(static_cast<uint16_t>(hello.slot));
  out.bytes(hello.cookie);
  out.bytes(hello.noise);
}

void write(Writer& out, const Welcome& welcome) {
  out.u16(static_cast<uint16_t>(welcome.slot));
  out.bytes(welcome.noise);
}

Bytes read_rest(Reader& in) {
  const ByteView rest = in.bytes(in.rest().size());
  return {rest.begin(), rest.end()};
}

Cookie read_cookie(Reader& in) {
  Cookie cookie{};
  in.fill(cookie);
  return cookie;
}

Greeting read(uint16_t kind, Reader& in) {
  if (kind == 2) return Hello{RunTag{in.u32()}, Slot{in.u16()}, read_cookie(in), read_rest(in)};
  if (kind == 3) return Welcome{Slot{in.u16()}, read_rest(in)};
  Knock knock = read_knock(in);
  const uint8_t flags = in.u8();
  knock.version = flags >> 1;
  if (kind == 1) {
    Answer answer{knock.from, knock.to, knock.sent_at, (flags & 1) != 0, read_address(in), read_cookie(in)};
    in.fill(answer.door_key);
    answer.version = knock.version;
    return answer;
  }
  in.bytes(kKnockPaddingBytes);
  return knock;
}

}  // namespace

void write_knock(Writer& out, const Knock& knock) {
  out.u32(static_cast<uint32_t>(knock.from));
  out.u32(static_cast<uint32_t>(knock.to));
  write_instant(out, knock.sent_at);
}

Knock read_knock(Reader& in) { return {RunTag{in.u32()}, RunTag{in.u32()}, read_instant(in)}; }

GreetingSeal::GreetingSeal(const Seed& meeting_secret)
    : key_(derive_key(meeting_secret, "tidemesh 1 greeting")) {}

void GreetingSeal::seal(const Greeting& greeting, uint16_t salt, Datagram& out) const {
  Bytes bytes;
  Writer writer{bytes};
  writer.u16(static_cast<uint16_t>(greeting.index()));
  writer.u16(salt);
  std::visit([&](const auto& each) { write(writer, each); }, greeting);
  writer.bytes(mac_of(key_, bytes));
  TM_CHECK(bytes.size() <= out.bytes.size());
  std::ranges::copy(bytes, out.bytes.begin());
  out.size = bytes.size();
}

std::optional<GreetingSeal::Opened> GreetingSeal::open(ByteView datagram) const {
  if (datagram.size() < sizeof(Mac)) return std::nullopt;
  const ByteView body = datagram.first(datagram.size() - sizeof(Mac));
  const ByteView mac = datagram.last(sizeof(Mac));
  if (!same_secret(mac_of(key_, body), mac)) return std::nullopt;

  Reader in{body};
  const uint16_t kind = in.u16();
  in.u16();
  Greeting greeting = read(kind, in);
  if (kind >= kFirstSlot || !in.ok() || !in.empty()) return std::nullopt;
  return Opened{std::move(greeting), Reader{mac}.u64()};
}

}  // namespace tidemesh
