#pragma once

#include "mesh/peer.h"
#include "wire/keys.h"

namespace tidemesh {

inline constexpr size_t kMaxNameBytes = 64;
inline constexpr size_t kMaxAnchors = 3;
inline constexpr size_t kMaxAddresses = 5;
inline constexpr size_t kMaxEarlierRuns = 3;

// Orders one identity's announcements, across its runs too.
using Version = uint32_t;
inline constexpr Version kMaxVersion = (1u << 31) - 1;

// All that a member tells the meeting about itself.
struct Announcement {
  enum class Stage : uint8_t {
    arriving,  // shown only to those that it links to, because it will be out of date within a second
    present,
    left,
  };

  Member member;
  Version version = 0;
  Stage stage = Stage::arriving;
  std::vector<Address> addresses;  // the one that others see comes first
  Signature signature{};
  // Of the same identity. Runs are random, so only one that came after them could have named them.
  std::vector<RunTag> earlier_runs;

  void write(Writer& out) const;
  static Announcement read(Reader& in);

  // `meeting` is public to members, and keeps an announcement from being carried to another meeting.
  void sign(const Identity& identity, const Key& meeting);
  bool is_authentic(const Key& meeting) const;
};

inline bool is_source(const Member& member) { return member.camera || member.microphone; }
// Nearly all its viewers depend on its anchors.
inline bool is_walled_source(const Member& member) {
  return is_source(member) && member.reach == Reach::symmetric;
}

// The steps in which `stalls` is announced.
inline constexpr std::array kStallSteps{0.f, 0.0125f, 0.025f, 0.05f};

// The nearest of the steps, half a doubling apart, in which strength is announced.
Rate coarse_strength(Rate upload);

}  // namespace tidemesh
