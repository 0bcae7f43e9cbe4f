#include "media/missed_speech.h"

#include <algorithm>

#include "media/opus.h"

namespace tidemesh {
namespace {

// Any call misses a packet now and then. A word is lost with 0.3 s at once, or with over one packet in
// twenty.
constexpr uint64_t kPlayedForEachMissed = 20;
constexpr Duration kMissedWorthTelling = 300ms;
constexpr Duration kUsualFrame = 20ms;
constexpr Duration kTwoStatuses = 2s;

}  // namespace

bool is_failing(StreamState state) {
  return state == StreamState::shed || state == StreamState::too_far || state == StreamState::unreachable;
}

void MissedSpeech::note_played(const PlayFrame& frame) {
  if (track_of(frame.stream) != Track::speech) return;
  const Duration length =
      frame.info.codec == Codec::opus ? media::opus_duration(frame.data).value_or(kUsualFrame) : kUsualFrame;
  if (length == kUsualFrame) {
    unusual_frames_.erase(frame.source);
  } else {
    unusual_frames_[frame.source] = length;
  }
  weigh_debt(frame.source);  // of somebody's first words, only this tells how long they were
  const auto debt = debts_.find(frame.source);
  if (debt != debts_.end() && --debt->second == 0) debts_.erase(debt);
}

void MissedSpeech::note_missed(const MissedFrames& missed) {
  if (track_of(missed.stream) != Track::speech) return;
  debts_[missed.source] += (uint64_t{missed.last - missed.first} + 1) * kPlayedForEachMissed;
  weigh_debt(missed.source);
}

// A stream that has stopped tells of no missed frames until it is back. Only what two in a row say counts, as
// a stream passes through such states when it begins and ends.
void MissedSpeech::note_status(const Status& status) {
  const std::set<PeerId> were_failing = std::exchange(failing_, {});
  std::map<PeerId, uint64_t> were_overdue = std::exchange(overdue_, {});
  for (const StreamStatus& stream : status.streams) {
    if (stream.track != Track::speech) continue;
    if (is_failing(stream.state)) failing_.insert(stream.source);
    if (is_failing(stream.state) && were_failing.contains(stream.source)) note(stream.source, kTwoStatuses);
    overdue_[stream.source] = stream.frames_overdue;
    const Duration overdue = length_of(stream.source, stream.frames_overdue);
    if (overdue >= kMissedWorthTelling && stream.frames_overdue != were_overdue[stream.source])
      note(stream.source, overdue);
  }
}

Duration MissedSpeech::length_of(const PeerId& source, uint64_t frames) const {
  const auto unusual = unusual_frames_.find(source);
  return static_cast<int64_t>(frames) * (unusual == unusual_frames_.end() ? kUsualFrame : unusual->second);
}

void MissedSpeech::weigh_debt(const PeerId& source) {
  const auto debt = debts_.find(source);
  if (debt == debts_.end()) return;
  const Duration length = length_of(source, debt->second / kPlayedForEachMissed);
  if (length < kMissedWorthTelling) return;
  note(source, length);
  debts_.erase(debt);
}

void MissedSpeech::note(const PeerId& source, Duration length) {
  found_[source] = std::max(found_[source], length);
}

}  // namespace tidemesh
