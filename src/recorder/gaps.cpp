#include "recorder/gaps.h"

#include "base/algorithms.h"
#include "media/screen.h"

namespace tidemesh::recorder {
namespace {

// Statuses come a second apart, so this is 3 to 4 s. A feed that loses a frame is back within 2 s. Time is
// counted in statuses so that nobody is blamed when this program is held up.
constexpr int kStatusesForNextFrame = 4;
// A stream takes a while to connect, and a feed is turned on before its encoder is started.
constexpr int kStatusesForFirstFrame = 11;

Loss loss_of(SpeechGaps::Gap::Kind kind) {
  using enum SpeechGaps::Gap::Kind;
  switch (kind) {
    case missed:
      return Loss::missed_speech;
    case node_silent:
      return Loss::node_silent;
    case many_voices:
      return Loss::many_voices;
    case out_of_touch:
      return Loss::out_of_touch;
    case unknown:
      return Loss::unknown_speech;
    case cut_off:
    case awaits_others:
      break;
  }
  return Loss::out_of_meeting;
}

}  // namespace

bool Gaps::take_turn(Instant now) {
  now_ = now;
  const bool asks = speech_.take_turn(now);
  collect();
  return asks;
}

void Gaps::note(const PeerId& source, Loss loss, Duration length) {
  add_to(found_, {source, loss, now_ - length, now_});
}

void Gaps::collect() {
  for (const auto& [kind, source, from] : speech_.take(now_)) {
    // These are worth a warning, but only the end shows whether they are a loss.
    using enum SpeechGaps::Gap::Kind;
    const bool may_pass = kind == awaits_others || kind == out_of_touch || kind == unknown;
    const Loss loss = kind == unknown && source == PeerId{} ? Loss::out_of_touch : loss_of(kind);
    add_to(found_, {source, loss, may_pass ? kLongAgo : from, may_pass ? kLongAgo : now_});
  }
}

void Gaps::note_unknown(const api::UnknownSpeech& unknown) {
  speech_.note_unknown(unknown.spans);
  collect();
}

void Gaps::note_played(const PlayFrame& frame) {
  if (track_of(frame.stream) == Track::video && !media::is_screen(frame) && patience_.contains(frame.source))
    patience_[frame.source] = kStatusesForNextFrame;
  speech_.note_played(frame);
}

void Gaps::note_missed(const MissedFrames& missed) {
  speech_.note_missed(missed);
  collect();
}

// A stream that has stopped tells of no missed frames until it is back. Only what two in a row say counts, as
// a stream passes through such states when it begins and ends.
void Gaps::note_status(const Status& status, const std::vector<PeerId>& cameras) {
  speech_.note_status(now_, status);
  collect();
  Losses losses;
  // The first to come catches up with the second, as if it had just started.
  const bool is_early = breaks().is_on(Break::Kind::cut_off) && breaks().awaits_others();
  has_been_in_ &= !is_early;
  if (is_out_ && !is_early) losses.insert({PeerId{}, Loss::out_of_meeting});
  for (const StreamStatus& stream : status.streams) {
    if (is_failing(stream.state) && stream.track == Track::video && contains(cameras, stream.source))
      losses.insert({stream.source, Loss::missed_video});
  }
  // A source that holds its frames back leaves no gap in their numbers, and its stream counts as playing.
  for (auto& [source, left] : patience_) {
    const bool explained =
        is_out_ || breaks().is_on(Break::Kind::cut_off) || losses.contains({source, Loss::missed_video});
    if (!explained && --left <= 0) note(source, Loss::no_pictures, kStatusesForNextFrame * 1s);
  }
  for (const Lack& lack : losses) {
    if (in_last_status_.contains(lack)) note(lack.source, lack.loss, 2s);
  }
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
  if (is_out_ && has_been_in_) note({}, Loss::out_of_meeting, 0s);
}

}  // namespace tidemesh::recorder
