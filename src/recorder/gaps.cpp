#include "recorder/gaps.h"

#include "base/algorithms.h"
#include "media/screen.h"

namespace tidemesh::recorder {
namespace {

// Any call misses a packet now and then. A word is lost with 0.3 s at once, or with over one packet in
// twenty.
constexpr uint64_t kPlayedForEachMissed = 20;
constexpr uint64_t kMissedWorthTelling = 15;
// Statuses come a second apart, so this is 3 to 4 s. A feed that loses a frame is back within 2 s. Time is
// counted in statuses so that nobody is blamed when this program is held up.
constexpr int kStatusesForNextFrame = 4;
// A stream takes a while to connect, and a feed is turned on before its encoder is started.
constexpr int kStatusesForFirstFrame = 11;

}  // namespace

void Gaps::note_played(const PlayFrame& frame) {
  if (track_of(frame.stream) == Track::video && !media::is_screen(frame) && patience_.contains(frame.source))
    patience_[frame.source] = kStatusesForNextFrame;
  if (track_of(frame.stream) != Track::speech) return;
  const auto debt = debts_.find(frame.source);
  if (debt != debts_.end() && --debt->second == 0) debts_.erase(debt);
}

void Gaps::note_missed(const MissedFrames& missed) {
  if (track_of(missed.stream) != Track::speech) return;
  uint64_t& debt = debts_[missed.source];
  debt += (uint64_t{missed.last - missed.first} + 1) * kPlayedForEachMissed;
  if (debt < kMissedWorthTelling * kPlayedForEachMissed) return;
  found_.emplace(missed.source, Loss::missed_speech);
  debts_.erase(missed.source);
}

// A stream that has stopped tells of no missed frames until it is back. Only what two in a row say counts, as
// a stream passes through such states when it begins and ends.
void Gaps::note_status(const Status& status, const std::vector<PeerId>& cameras) {
  // Whoever is beyond that link may have begun to speak, and news of that would not have come either.
  if (std::exchange(links_lost_, status.links_lost).value_or(status.links_lost) != status.links_lost)
    found_.emplace(PeerId{}, Loss::out_of_touch);
  Losses losses;
  // A host counts as joined though it is alone. But those who leave are no longer listed.
  has_been_linked_ |= status.links > 0;
  if (is_out_ || (status.links == 0 && (has_been_linked_ ? status.members > 1 : !status.joined)))
    losses.emplace(PeerId{}, Loss::out_of_meeting);
  if (status.links > 0 && status.out_of_touch > 0) losses.emplace(PeerId{}, Loss::out_of_touch);
  for (const StreamStatus& stream : status.streams) {
    if (stream.frames_overdue >= kMissedWorthTelling) found_.emplace(stream.source, Loss::missed_speech);
    if (!contains(std::array{StreamState::shed, StreamState::too_far, StreamState::unreachable},
                  stream.state))
      continue;
    if (stream.track == Track::speech) losses.emplace(stream.source, Loss::missed_speech);
    if (stream.track == Track::video && contains(cameras, stream.source))
      losses.emplace(stream.source, Loss::missed_video);
  }
  // A source that holds its frames back leaves no gap in their numbers, and its stream counts as playing.
  for (auto& [source, left] : patience_) {
    const bool explained =
        losses.contains({PeerId{}, Loss::out_of_meeting}) || losses.contains({source, Loss::missed_video});
    if (!explained && left > 0 && --left == 0) found_.emplace(source, Loss::no_pictures);
  }
  std::ranges::set_intersection(losses, in_last_status_, std::inserter(found_, found_.end()));
  in_last_status_ = std::move(losses);
}

void Gaps::note_scene(const Scene& scene) {
  std::map<PeerId, int> shown;
  for (const auto& [id, screen] : scene.subjects) {
    if (!screen) shown[id] = patience_.contains(id) ? patience_[id] : kStatusesForFirstFrame;
  }
  patience_ = std::move(shown);
}

// A node that has just started takes a moment to come in, so until then the statuses judge.
void Gaps::note_standing(bool is_in) {
  is_out_ = !is_in;
  has_been_in_ |= is_in;
  if (is_out_ && has_been_in_) found_.emplace(PeerId{}, Loss::out_of_meeting);
}

}  // namespace tidemesh::recorder
