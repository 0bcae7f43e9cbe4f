#include "client/missed_speech.h"

#include <algorithm>

namespace tidemesh {
namespace {

// Any call misses a packet now and then. A word is lost with 0.3 s at once, or with over one packet in
// twenty.
constexpr uint64_t kPlayedForEachMissed = 20;
constexpr uint64_t kMissedWorthTelling = 15;
constexpr Duration kUsualFrame = 20ms;
constexpr Duration kTwoStatuses = 2s;

}  // namespace

bool is_failing(StreamState state) {
  return state == StreamState::shed || state == StreamState::too_far || state == StreamState::unreachable;
}

void MissedSpeech::note_played(const PlayFrame& frame) {
  if (track_of(frame.stream) != Track::speech) return;
  const auto debt = debts_.find(frame.source);
  if (debt != debts_.end() && --debt->second == 0) debts_.erase(debt);
}

void MissedSpeech::note_missed(const MissedFrames& missed) {
  if (track_of(missed.stream) != Track::speech) return;
  uint64_t& debt = debts_[missed.source];
  debt += (uint64_t{missed.last - missed.first} + 1) * kPlayedForEachMissed;
  if (debt < kMissedWorthTelling * kPlayedForEachMissed) return;
  note(missed.source, static_cast<int64_t>(debt / kPlayedForEachMissed) * kUsualFrame);
  debts_.erase(missed.source);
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
    if (stream.frames_overdue >= kMissedWorthTelling && stream.frames_overdue != were_overdue[stream.source])
      note(stream.source, static_cast<int64_t>(stream.frames_overdue) * kUsualFrame);
  }
}

void MissedSpeech::note(const PeerId& source, Duration length) {
  found_[source] = std::max(found_[source], length);
}

}  // namespace tidemesh
