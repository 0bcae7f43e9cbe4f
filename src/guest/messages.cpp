#include "guest/messages.h"

#include "base/overloaded.h"
#include "coding/generation.h"
#include "wire/fields.h"
#include "wire/frame_seal.h"

namespace tidemesh::guest {
namespace {

void write_run(Writer& out, RunTag run) { out.u32(static_cast<uint32_t>(run)); }
void write_us(Writer& out, Duration time) { out.u32(static_cast<uint32_t>(std::max(time, 0us).count())); }
void write_need(Writer& out, Rate need) {
  out.u16(static_cast<uint16_t>(std::min<double>(need.kbps(), UINT16_MAX)));
}
void write_text(Writer& out, std::string_view text) {
  out.bytes({reinterpret_cast<const uint8_t*>(text.data()), text.size()});
}

void write_doors(Writer& out, std::span<const Door> doors) {
  for (const Door& door : doors) {
    write_run(out, door.run);
    for (const std::vector<Address>* addresses : {&door.addresses, &door.via}) {
      out.u8(static_cast<uint8_t>(addresses->size()));
      for (const Address& address : *addresses) write_address(out, address);
    }
  }
}

// What follows another version's number is not ours to read.
Hello read_hello(Reader& in) {
  Hello hello;
  in.fill(hello.proof);
  hello.version = in.empty() ? 0 : in.u8();
  if (hello.version == kVersion) hello.open_only = in.u8() != 0;
  if (hello.version == kVersion && !in.empty()) hello.extension = in.u8() * kExtensionStep;
  if (hello.extension > kLongestExtension) in.reject();
  if (hello.version != kVersion) in.bytes(in.rest().size());
  return hello;
}

Ping read_ping(Reader& in) {
  Ping ping{in.u32()};
  if (in.empty()) return ping;
  ping.need = Rate::from_kbps(in.u16());
  ping.wall = std::chrono::seconds{in.u32()};
  ping.wall += Duration{in.u32()};
  ping.most_queue = 1ms * in.u8();
  if (!in.empty()) ping.host = RunTag{in.u32()};
  return ping;
}

Publish read_publish(Reader& in) {
  Publish publish{Track{in.u8()}, in.u32()};
  const ByteView sealed = in.bytes(in.rest().size());
  if (publish.track > Track::thumbnail || sealed.size() > kMaxSealedFrameBytes) in.reject();
  publish.sealed.assign(sealed.begin(), sealed.end());
  return publish;
}

// In the log a countersignature is marked by a bit of the stamp, which a page's numbers cannot hold.
void write_ground(Writer& out, meeting::Entry entry) {
  out.u8(entry.witness.has_value());
  if (entry.witness) {
    out.bytes(entry.witness->by.key);
    out.bytes(entry.witness->signature);
  }
  entry.witness.reset();
  entry.write(out);
}

}  // namespace

Bytes encode(const Request& request) {
  Bytes bytes{static_cast<uint8_t>(request.index())};
  Writer out{bytes};
  std::visit(
      Overloaded{[&](const Hello& m) {
                   out.bytes(m.proof);
                   out.u8(m.version);
                   out.u8(m.open_only);
                   if (m.extension > 0ms) out.u8(static_cast<uint8_t>(m.extension / kExtensionStep));
                 },
                 [&](const Ping& m) {
                   out.u32(m.number);
                   write_need(out, m.need);
                   out.u32(static_cast<uint32_t>(m.wall / 1s));
                   out.u32(static_cast<uint32_t>((m.wall % 1s).count()));
                   out.u8(static_cast<uint8_t>((std::min(m.most_queue, Ping::kAnyQueue) + 999us) / 1ms));
                   if (m.host != RunTag{}) out.u32(static_cast<uint32_t>(m.host));
                 },
                 [&](const Arrive& m) {
                   m.pass.write(out);
                   out.bytes(m.proof);
                 },
                 [&](const Submit& m) { m.entry.write(out); },
                 [&](const Publish& m) {
                   out.u8(static_cast<uint8_t>(m.track));
                   out.u32(m.number);
                   out.bytes(m.sealed);
                 },
                 [&](const OwnKey& m) { m.key.write(out); }, [](Depart) {}, [](Leave) {}, [](Challenge) {},
                 [&](const Symbol& m) { out.bytes(m.bytes); }, [&](LanePing m) { out.u64(m.token); },
                 [&](const OwnOrders& m) { out.bytes(m.entries); },
                 [&](const PodWord& m) { out.bytes(m.bytes); }, [&](Load) { bytes.resize(kMaxSymbolBytes); },
                 [&](const Inquire& m) { out.bytes(m.about.key); }},
      request);
  return bytes;
}

std::optional<Request> decode_request(ByteView bytes) {
  Reader in{bytes};
  Request request;
  switch (in.u8()) {
    case 0:
      request = read_hello(in);
      break;
    case 1:
      request = read_ping(in);
      break;
    case 2:
      in.fill(request.emplace<Arrive>(Arrive{meeting::Pass::read(in)}).proof);
      break;
    case 3:
      request = Submit{meeting::Entry::read(in)};
      break;
    case 4:
      request = read_publish(in);
      break;
    case 5:
      request = Depart{};
      break;
    case 6:
      request = Challenge{};
      break;
    case 7:
      in.fill(request.emplace<Inquire>().about.key);
      break;
    case 8:
      request = Leave{};
      break;
    case 9:
      request = OwnKey{MediaKey::read(in)};
      break;
    case 10:
      Writer{request.emplace<Symbol>().bytes}.bytes(in.bytes(in.rest().size()));
      break;
    case 11:
      request = LanePing{in.u64()};
      break;
    case 12:
      if (in.rest().size() > OwnOrders::kMostBytes) return std::nullopt;
      Writer{request.emplace<OwnOrders>().entries}.bytes(in.bytes(in.rest().size()));
      break;
    case 13:
      Writer{request.emplace<PodWord>().bytes}.bytes(in.bytes(in.rest().size()));
      break;
    case 14:
      if (in.bytes(in.rest().size()).size() + 1 < kMaxSymbolBytes) return std::nullopt;
      request = Load{};
      break;
    default:
      in.reject();
  }
  return in.ok() && in.empty() ? std::optional{std::move(request)} : std::nullopt;
}

Bytes encode(Notice notice) {
  Media* media = std::get_if<Media>(&notice);
  Bytes bytes = media ? std::move(media->bytes) : Bytes{};
  bytes.insert(bytes.begin(), static_cast<uint8_t>(notice.index()));
  Writer out{bytes};
  std::visit(Overloaded{[&](const Greeting& m) {
                          out.bytes(m.host.key);
                          write_run(out, m.host_run);
                          write_run(out, m.run);
                          write_doors(out, m.doors);
                        },
                        [&](const Pong& m) {
                          out.u32(m.number);
                          write_instant(out, m.now);
                          out.varint(m.stamp);
                          if (!m.price) return;
                          write_us(out, *m.price);
                          write_need(out, m.need);
                          write_us(out, m.least.up);
                          write_us(out, m.least.down);
                          out.u8(static_cast<uint8_t>(std::min<int64_t>(m.standby_price / 1ms, UINT8_MAX)));
                          if (m.took.least > m.took.most) return;
                          write_us(out, m.took.least);
                          write_us(out, m.took.most);
                        },
                        [&](const Answer& m) { out.u8(static_cast<uint8_t>(m.verdict)); },
                        [](const Media&) {},
                        [&](const Target& m) {
                          out.u32(static_cast<uint32_t>(m.rate.kbps()));
                          out.u8(m.frames.per_second);
                          out.u32(m.size.bytes);
                          out.u8(m.thumbnail_only ? 1 : 0);
                        },
                        [&](const KeyWanted& m) { out.u8(static_cast<uint8_t>(m.track)); },
                        [&](const HoldSpeech& m) { out.u8(m.held ? 1 : 0); },
                        [&](const Receipt& m) { write_text(out, m.refusal); },
                        [&](const Company& m) {
                          out.u32(m.reached);
                          out.u8(m.cut_off);
                          out.u8(m.lacking);
                        },
                        [&](const Proof& m) { out.bytes(m.signature); },
                        [&](const Word& m) {
                          out.bytes(m.about.key);
                          out.u8(static_cast<uint8_t>(m.verdict));
                        },
                        [&](const DrawKey& m) {
                          out.varint(m.number);
                          write_us(out, m.lead);
                          out.varint(static_cast<uint64_t>(m.audience));
                          m.barriers.write(out);
                        },
                        [&](const SourceKey& m) {
                          out.bytes(m.source.key);
                          m.key.write(out);
                        },
                        [&](const Refer& m) { write_doors(out, m.doors); },
                        [&](const LaneTerms& m) {
                          out.u64(m.token);
                          out.u8(m.is_wanted ? 1 : 0);
                          out.u16(static_cast<uint16_t>(std::min(m.loss, 1.0) * UINT16_MAX));
                          out.u8(m.padding_packets);
                        },
                        [&](const OwnOrders& m) { out.bytes(m.entries); },
                        [&](const stripe::Shortfall& m) {
                          out.u16(m.message);
                          out.u8(m.generation);
                          out.u8(m.symbols);
                        },
                        [&](const PodWord& m) { out.bytes(m.bytes); },
                        [&](LoadWanted m) { out.u8(m.packets); },
                        [&](NewDeadline m) { write_us(out, m.time); },
                        [&](const Padding& m) {
                          bytes.assign(m.bytes, UINT8_MAX);
                          bytes.at(1) = kVersion;
                        },
                        [&](const Ground& m) { write_ground(out, m.entry); }},
             notice);
  return bytes;
}

Hello hello_for(const Seed& meeting_secret, const Key& connection) {
  return {mac_of(derive_key(meeting_secret, "tidemesh 1 guest"), connection)};
}

Bytes proof_of_arrival(const Key& connection, RunTag run) {
  Bytes bytes;
  Writer out{bytes};
  write_text(out, "tidemesh 1 arrival");
  out.bytes(connection);
  write_run(out, run);
  return bytes;
}

Bytes proof_of_host(const Key& connection) {
  Bytes bytes;
  Writer out{bytes};
  write_text(out, "tidemesh 1 host");
  out.bytes(connection);
  return bytes;
}

}  // namespace tidemesh::guest
