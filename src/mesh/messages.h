#pragma once

#include <variant>

#include "mesh/directory.h"
#include "mesh/speech_levels.h"
#include "wire/greeting.h"

// What the mesh says on a link. A datagram holds any number of these, each led by its place in MeshMessage.
namespace tidemesh {

// Neither end wants the link any more.
struct Close {};

// Sent to an address at which the peer may now be. It moves there only if the reply comes from there.
struct PathCheck {
  uint64_t token = 0;
  Address sent_to;
};
struct PathReply {
  uint64_t token = 0;
};

// A knock on its way to a member behind a NAT. The first member that it came to saw it come from `seen`.
struct PassedKnock {
  Knock knock;
  Address seen;
  uint8_t hops = 0;
};

// A newcomer asks for the sources, and for members who may be near it.
struct AskIntroductions {
  bool whole = false;  // it knows nobody yet, so send announcements, not only rumours of them
};

inline constexpr size_t kMaxListed = 128;

struct Have {
  std::vector<Rumour> rumours;  // up to kMaxListed
};
struct Want {
  std::vector<RunTag> runs;  // up to kMaxListed
};

// A hash of each part of the sender's directory.
struct Digest {
  using Hashes = std::array<uint16_t, kDirectoryParts>;
  uint16_t salt = 0;  // fresh each time, or a collision of such short hashes would hide a part for good
  Hashes hashes{};
  bool is_reply = false;
};

// For the meeting's shared state, which must also reach those who are not admitted.
struct MeetingLetter {
  Bytes bytes;
};

// For a LoadProbe: asks for timings before, under and after a load, which begins `lead` before they do.
struct AskLoad {
  Duration lead{};
  Rate rate;
};
// One of those timings, or a datagram of the load.
struct Load {
  enum Phase : uint8_t { before, loaded, after, padding };
  static constexpr size_t kTimedPhases = padding;
  static constexpr size_t kPaddingBytes = 1100;

  Phase phase = before;
  bool wants_echo = false;
  uint32_t sent_at = 0;  // the low bits of the sender's clock
};
struct LoadEcho {
  Load::Phase phase = Load::before;
  uint32_t delay = 0;  // arrival less `sent_at`
};
// To the others on a site: the sender is probing their line, and two loads would hide each other.
struct Probing {
  Duration lasts{};
};
// And that it has passed, so that they need not.
struct Probed {
  DelaySample::Direction direction = DelaySample::Direction::in;
  Rate load;  // the most for which that holds
  bool telling = false;
  bool conclusive = false;
  bool failed = false;  // instead, which colleagues must make up for too
};

// For a WallWitness.
struct WallReading {
  Duration lead{};       // of the sender's wall clock over its host clock
  bool refuted = false;  // on most of the sender's links
};

// The sender's clock parts from others by up to this share, which is more than any crystal's does.
struct Runaway {
  double drift = 0;
};

// For DialBacks: a knock from a fresh port is asked for, has been sent, or has arrived.
struct DialBack {
  enum Step : uint8_t { asked, sent, arrived };
  Step step = asked;
  Instant token{};  // of one that has arrived: what it bore in place of a time
};

// A guest's ICE check for the receiver, who is behind a NAT, has come to the sender from `seen`.
struct PassedCheck {
  Address seen;
};

using MeshMessage = std::variant<Close, PathCheck, PathReply, PassedKnock, AskIntroductions, Announcement,
                                 Have, Want, Digest, MeetingLetter, AskLoad, Load, LoadEcho, Probing, Probed,
                                 WallReading, Runaway, DialBack, PassedCheck, SpeechLevels>;

Bytes encode(const MeshMessage& message);
std::optional<MeshMessage> decode(Reader& in);

}  // namespace tidemesh
