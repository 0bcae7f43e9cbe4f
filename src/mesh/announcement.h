#pragma once

#include "mesh/earned_run.h"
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
// Added to every version of a run that was earned. So its owner's word is newer than any claim to that run,
// and rumours and digests bring it to whoever has heard only the claim.
inline constexpr Version kEarned = 1u << 31;
constexpr Version count_of(Version version) { return version & kMaxVersion; }

// On the wire, that mark is the spare bit of the run.
constexpr uint32_t marked_run(RunTag run, Version version) {
  return static_cast<uint32_t>(run) | (version & kEarned);
}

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
  RunProof proof = 0;  // if it is earned

  bool is_earned() const { return version & kEarned; }
  // Whether the other is somebody else's mere claim to this run.
  bool exposes(const Announcement& other) const {
    return is_earned() && !other.is_earned() && member.id != other.member.id;
  }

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

// The nearest of the steps, half a doubling apart, in which strength is announced.
Rate coarse_strength(Rate upload);

}  // namespace tidemesh
