#include "mesh/announcement.h"

#include <algorithm>
#include <cmath>

#include "base/text.h"
#include "wire/fields.h"

namespace tidemesh {
namespace {

constexpr uint8_t kTopStrengthStep = 50;
// In the same byte.
constexpr uint8_t kThumbnailFlag = 0x80;
constexpr uint8_t kEarlierRunsFlag = 0x40;
// Beside the number of anchors.
constexpr uint8_t kRelaysOnlyFlag = 0x08;
constexpr uint8_t kHasGuestsFlag = 0x10;
constexpr uint8_t kNoGuestsFlag = 0x20;
constexpr uint8_t kUnconfirmedFlag = 0x04;
constexpr uint8_t kCeilingFlag = 0x80;
constexpr uint8_t kAnchorCountMask = 0x03;
constexpr uint64_t kUsualCeilingKbps = 400;  // which goes without saying

uint8_t strength_step(Rate upload) {
  return static_cast<uint8_t>(
      std::min<long>(std::lround(2 * std::log2(std::max(upload.kbps(), 1.0))), kTopStrengthStep));
}

Rate strength_at(uint8_t step) { return Rate::from_kbps(step == 0 ? 0 : std::exp2(step / 2.0)); }

size_t read_up_to(Reader& in, size_t most) {
  const size_t value = in.u8();
  if (value <= most) return value;
  in.reject();
  return 0;
}

void write_signed_part(Writer& out, const Announcement& announcement) {
  const Member& member = announcement.member;
  out.bytes(member.id.key);
  out.u32(marked_run(member.run, announcement.version));
  out.varint(count_of(announcement.version));
  if (announcement.is_earned()) out.u64(announcement.proof);
  out.u8(static_cast<uint8_t>(static_cast<int>(announcement.stage) << 4 |
                              static_cast<int>(member.reach) << 2 | member.camera << 1 | member.microphone));
  const std::vector<RunTag>& earlier = announcement.earlier_runs;
  out.u8(strength_step(member.strength) | (member.thumbnail ? kThumbnailFlag : 0) |
         (earlier.empty() ? 0 : kEarlierRunsFlag));
  out.u8(static_cast<uint8_t>(member.name.size()));
  out.bytes({reinterpret_cast<const uint8_t*>(member.name.data()), member.name.size()});
  const auto ceiling_kbps = static_cast<uint64_t>(std::ceil(member.ceiling.kbps()));
  const bool tells_ceiling = member.camera && ceiling_kbps != kUsualCeilingKbps;
  out.u8(static_cast<uint8_t>(
      member.anchors.size() | (tells_ceiling ? kCeilingFlag : 0) |
      (member.relays_only ? kRelaysOnlyFlag : 0) | (member.has_guests ? kHasGuestsFlag : 0) |
      (member.takes_guests ? 0 : kNoGuestsFlag) | (member.reach_unconfirmed ? kUnconfirmedFlag : 0)));
  for (const RunTag anchor : member.anchors) out.u32(static_cast<uint32_t>(anchor));
  out.varint(member.speech_frames);
  if (tells_ceiling) out.varint(ceiling_kbps);
  out.u8(static_cast<uint8_t>(announcement.addresses.size()));
  for (const Address& address : announcement.addresses) write_address(out, address);
  if (earlier.empty()) return;
  out.u8(static_cast<uint8_t>(earlier.size()));
  for (const RunTag run : earlier) out.u32(static_cast<uint32_t>(run));
}

Bytes signed_message(const Announcement& announcement, const Key& meeting) {
  Bytes message(meeting.begin(), meeting.end());
  Writer out{message};
  write_signed_part(out, announcement);
  return message;
}

}  // namespace

Rate coarse_strength(Rate upload) { return strength_at(strength_step(upload)); }

void Announcement::write(Writer& out) const {
  write_signed_part(out, *this);
  out.bytes(signature);
}

Announcement Announcement::read(Reader& in) {
  Announcement result;
  Member& member = result.member;
  in.fill(member.id.key);
  const uint32_t run = in.u32();
  const uint64_t version = in.varint();
  member.run = RunTag{run & ~kEarned};
  if (member.run == RunTag{} || version > kMaxVersion) in.reject();
  result.version = static_cast<Version>(version) | (run & kEarned);
  if (result.is_earned()) result.proof = in.u64();

  const uint8_t flags = in.u8();
  result.stage = static_cast<Stage>(flags >> 4);
  if (result.stage > Stage::left) in.reject();
  member.reach = static_cast<Reach>(flags >> 2 & 3);
  member.camera = flags & 2;
  member.microphone = flags & 1;
  const uint8_t strength = in.u8();
  member.thumbnail = strength & kThumbnailFlag;
  const auto step = static_cast<uint8_t>(strength & ~(kThumbnailFlag | kEarlierRunsFlag));
  if (step > kTopStrengthStep) in.reject();
  member.strength = strength_at(step);
  const ByteView name = in.bytes(read_up_to(in, kMaxNameBytes));
  member.name.assign(name.begin(), name.end());
  if (member.name != printable(member.name)) in.reject();
  const uint8_t anchors = in.u8();
  member.relays_only = anchors & kRelaysOnlyFlag;
  member.has_guests = anchors & kHasGuestsFlag;
  member.takes_guests = !(anchors & kNoGuestsFlag);
  member.reach_unconfirmed = anchors & kUnconfirmedFlag;
  member.anchors.resize(anchors & kAnchorCountMask);
  static_assert(kAnchorCountMask == kMaxAnchors);
  for (RunTag& anchor : member.anchors) anchor = RunTag{in.u32()};
  const uint64_t speech_frames = in.varint();
  if (speech_frames > UINT32_MAX) in.reject();
  member.speech_frames = static_cast<uint32_t>(speech_frames);
  uint64_t ceiling_kbps = member.camera ? kUsualCeilingKbps : 0;
  if (anchors & kCeilingFlag) {
    ceiling_kbps = in.varint();
    if (!member.camera || ceiling_kbps == kUsualCeilingKbps || ceiling_kbps > UINT32_MAX) in.reject();
  }
  member.ceiling = Rate::from_kbps(static_cast<uint32_t>(ceiling_kbps));
  result.addresses.resize(read_up_to(in, kMaxAddresses));
  for (Address& address : result.addresses) address = read_address(in);
  if (strength & kEarlierRunsFlag) {
    result.earlier_runs.resize(read_up_to(in, kMaxEarlierRuns));
    if (result.earlier_runs.empty()) in.reject();
    for (RunTag& earlier : result.earlier_runs) earlier = RunTag{in.u32()};
  }
  in.fill(result.signature);
  return result;
}

void Announcement::sign(const Identity& identity, const Key& meeting) {
  signature = identity.sign(signed_message(*this, meeting));
}

bool Announcement::is_authentic(const Key& meeting) const {
  if (is_earned() && run_earned_by(meeting, member.id, proof) != member.run) return false;
  return is_signed_by(member.id, signed_message(*this, meeting), signature);
}

}  // namespace tidemesh
