// H.264's byte stream (Annex B) and its RTP payload (RFC 6184, without interleaving).

#include "media/h264.h"

#include "platform/inet.h"

#include <algorithm>
#include <bit>

#include "media/rtp.h"

namespace tidemesh::media {
namespace {

constexpr std::array<uint8_t, 3> kStartCode{0, 0, 1};

// A NAL unit's first byte.
constexpr uint8_t kForbidden = 0x80;
constexpr uint8_t kImportance = 0x60;  // zero if nothing refers to it
constexpr uint8_t kTypeBits = 0x1f;
enum UnitType : uint8_t {
  kSlice = 1,
  kKeySlice = 5,
  kSei = 6,
  kSps = 7,
  kPps = 8,
  kDelimiter = 9,
  kPrefix = 14,
  kSubsetSps = 15,
  kBundle = 24,
  kFragment = 28,
  kFirstReserved = 30,
};

// A fragment's second byte.
constexpr uint8_t kFirstFragment = 0x80;
constexpr uint8_t kLastFragment = 0x40;

uint8_t type_of(ByteView unit) { return unit[0] & kTypeBits; }

// RFC 6184, 5.4: a receiver ignores these.
bool is_reserved(uint8_t type) { return type == 0 || type >= kFirstReserved; }

auto not_h264() { return fail("it is not H.264; with ffmpeg, encode it with -c:v libx264"); }

// None of them is empty.
std::vector<ByteView> units_of(ByteView frame) {
  std::vector<ByteView> units;
  for (auto code = std::ranges::search(frame, kStartCode); !code.empty();) {
    const ByteView rest{code.end(), frame.end()};
    code = std::ranges::search(rest, kStartCode);
    ByteView unit{rest.begin(), code.begin()};
    while (!unit.empty() && unit.back() == 0) unit = unit.first(unit.size() - 1);  // of a longer start code
    if (!unit.empty()) units.push_back(unit);
  }
  return units;
}

void append_unit(Bytes& frame, ByteView unit) {
  Writer writer{frame};
  writer.u8(0);
  writer.bytes(kStartCode);
  writer.bytes(unit);
}

// Reads a slice header's first two numbers, which are Exp-Golomb codes.
struct SliceStart {
  bool starts_picture;
  bool looks_ahead;  // a B slice

  explicit SliceStart(ByteView unit) {
    const uint8_t bits = unit.size() > 1 ? unit[1] : 0;
    starts_picture = bits >> 7;                                    // macroblock 0 is "1"
    looks_ahead = bits >> 4 == 0b1'010 || bits >> 2 == 0b1'00111;  // and then type 1 or 6
  }
};

// A parameter set's id is an Exp-Golomb code: the first field of a PPS, and the first after three bytes of an
// SPS. None is over 255.
uint32_t id_of(ByteView unit) {
  const size_t start = type_of(unit) == kSps ? 4 : 1;
  uint32_t bits = 0;
  for (size_t at = start; at < start + 4; ++at) bits = bits << 8 | (at < unit.size() ? unit[at] : 0u);
  const int zeros = std::countl_zero(bits);
  return zeros > 8 ? 0 : std::min((bits >> (31 - 2 * zeros)) - 1, 255u);
}

Result<Role> inspect(ByteView frame) {
  for (const ByteView unit : units_of(frame)) {
    if (type_of(unit) != kSlice && type_of(unit) != kKeySlice) continue;
    const SliceStart slice{unit};
    if (!slice.starts_picture) break;
    if (slice.looks_ahead)
      return fail("it has B-frames, which come out of order; encode it again with -bf 0");
    if (type_of(unit) == kKeySlice) return Role::key;
    return unit[0] & kImportance ? Role::reference : Role::disposable;
  }
  return not_h264();
}

Result<> unpack_bundle(Reader reader, Bytes& frame) {
  while (!reader.empty()) {
    const ByteView unit = reader.bytes(ntohs(reader.u16()));
    if (unit.empty()) return not_h264();
    append_unit(frame, unit);
  }
  return {};
}

Result<> unpack_fragment(ByteView payload, Bytes& frame) {
  if (payload.size() < 2) return not_h264();
  if (payload[1] & kFirstFragment) {
    append_unit(frame,
                std::array{static_cast<uint8_t>((payload[0] & kImportance) | (payload[1] & kTypeBits))});
  }
  if (frame.empty()) return not_h264();
  Writer{frame}.bytes(payload.subspan(2));
  return {};
}

Result<> unpack(ByteView payload, Bytes& frame) {
  if (payload.empty() || (payload[0] & kForbidden)) return not_h264();
  if (is_reserved(type_of(payload))) return {};
  if (type_of(payload) == kBundle) return unpack_bundle(Reader{payload.subspan(1)}, frame);
  if (type_of(payload) == kFragment) return unpack_fragment(payload, frame);
  if (type_of(payload) > kBundle) return fail("it is interleaved; send it with packetization-mode 0 or 1");
  append_unit(frame, payload);
  return {};
}

void pack_fragments(ByteView unit, std::vector<Bytes>& payloads) {
  uint8_t place = kFirstFragment;
  for (Reader reader{unit.subspan(1)}; !reader.empty(); place = 0) {
    const ByteView part = reader.bytes(std::min(reader.rest().size(), kMaxRtpPayloadBytes - 2));
    if (reader.empty()) place |= kLastFragment;
    Writer writer{payloads.emplace_back()};
    writer.u8((unit[0] & kImportance) | kFragment);
    writer.u8(place | type_of(unit));
    writer.bytes(part);
  }
}

std::vector<Bytes> pack(ByteView frame) {
  std::vector<Bytes> payloads;
  for (const ByteView unit : units_of(frame)) {
    if (unit.size() <= kMaxRtpPayloadBytes) {
      payloads.emplace_back(unit.begin(), unit.end());
    } else {
      pack_fragments(unit, payloads);
    }
  }
  return payloads;
}

}  // namespace

const Format kH264{Codec::h264,  Track::video,           "H.264", 90'000, 97,
                   "H264/90000", "packetization-mode=1", unpack,  pack,   inspect};

// H.264, 7.4.1.2.3. A PPS opens nothing, since it may stand between two slices of one picture.
PayloadPlace place_in_h264(ByteView payload) {
  PayloadPlace place{.is_picture = false};
  if (payload.empty()) return place;
  place.is_cut = type_of(payload) == kFragment && payload.size() > 1 && !(payload[1] & kLastFragment);
  Bytes begun;
  if (!unpack(payload, begun)) return place;  // so is a later fragment, whose first has told all
  for (const ByteView unit : units_of(begun)) {
    const uint8_t type = type_of(unit);
    if (type == kSlice || type == kKeySlice) {
      place.opens |= SliceStart{unit}.starts_picture;
      place.continues = !place.opens;
    }
    place.opens |= type == kSei || type == kSps || type == kDelimiter || type == kPrefix;
    // What is of no known kind counts too, so that another codec is found out.
    place.is_picture = type < kSei || type > kSubsetSps;
    if (place.is_picture) break;
  }
  return place;
}

std::string h264_profile_of(ByteView frame) {
  for (const ByteView unit : units_of(frame)) {
    if (type_of(unit) == kSps && unit.size() > 3)
      return fmt::format("{:02x}{:02x}{:02x}", unit[1], unit[2], unit[3]);
  }
  return {};
}

Result<> H264Parameters::complete(Bytes& frame) {
  const std::vector<ByteView> units = units_of(frame);
  Sets sps, pps;
  for (const ByteView unit : units) {
    if (type_of(unit) == kSps) sps[id_of(unit)].assign(unit.begin(), unit.end());
    if (type_of(unit) == kPps) pps[id_of(unit)].assign(unit.begin(), unit.end());
  }
  // With a new SPS the encoder has begun afresh.
  if (!std::ranges::includes(sps_, sps)) {
    sps_ = sps;
    if (!pps.empty()) pps_.clear();
  }
  for (const auto& [id, unit] : pps) pps_[id] = unit;
  const bool has_all = !sps.empty() && !pps.empty() && sps == sps_ && pps == pps_;
  if (has_all || std::ranges::count(units, kKeySlice, type_of) == 0) return {};
  if (sps_.empty() || pps_.empty()) {
    return fail("its key frames lack SPS and PPS; with ffmpeg, add -bsf:v h264_mp4toannexb,dump_extra");
  }
  Bytes whole;
  for (const Sets* sets : {&sps_, &pps_}) {
    for (const auto& [id, unit] : *sets) append_unit(whole, unit);
  }
  Writer{whole}.bytes(frame);
  frame = std::move(whole);
  return {};
}

}  // namespace tidemesh::media
