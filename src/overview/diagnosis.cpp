#include "overview/diagnosis.h"

#include <cmath>
#include <utility>

#include "base/algorithms.h"

namespace tidemesh::overview {
namespace {

// Anybody would notice more.
constexpr double kBearableSpeechLoss = 0.05;
constexpr double kBearableVideoLoss = 0.1;
constexpr double kBearableFromOneSource = 0.2;
// What a picture counts as that comes smaller, or with fewer frames, than was wanted.
constexpr double kLossOfReduced = 0.25;
constexpr Duration kLongestReading = 600ms;
constexpr Duration kShowsAfter = 1300ms;
constexpr Duration kFrozenAfter = 900ms;
// It usually takes under 2 s, and longer while a crowd is coming in.
constexpr Duration kCameraStarts = 8s;
// Pictures that a short downlink has shed come back one by one.
constexpr Duration kRecoveryTakes = 4s;
constexpr Duration kPauseInSpeech = 5s;
constexpr uint16_t kLaggingMs = 50;
constexpr double kVotesKept = 0.6;

double share(double part, double whole) { return whole > 0 ? std::min(part / whole, 1.0) : 0; }

bool has_state(const Playback& playback, StreamState state) {
  return contains(playback.streams, state, &Playback::Stream::state);
}

bool is_cut_off(StreamState state) {
  return state == StreamState::shed || state == StreamState::too_far || state == StreamState::unreachable;
}

bool may_be_sources(Trouble cause) { return cause == Trouble::network || cause == Trouble::too_far; }

double share_dropped(const Playback& playback) {
  double played = 0;
  for (const Playback::Stream& stream : playback.streams) played += stream.played;
  return share(playback.dropped, played);
}

}  // namespace

void Examiner::Symptom::add(Duration elapsed, std::optional<double> lost, double bearable) {
  const bool is_bad = lost > bearable;
  if (is_bad) lost_ = level_ == 0s ? *lost : (lost_ + *lost) / 2;
  level_ += is_bad ? std::min(elapsed, kLongestReading) : -elapsed / 2;
  level_ = std::clamp<Duration>(level_, 0s, kShowsAfter);
  shows_ = level_ == kShowsAfter || (shows_ && level_ > 0s);
}

uint8_t Examiner::Symptom::percent() const {
  return shows_ ? static_cast<uint8_t>(std::lround(100 * lost_)) : 0;
}

// A camera never pauses, so one that gives nothing is lost, though no gap in its frames shows that yet.
double Examiner::loss_of_picture(Instant now, const Playback::Stream& stream, Picture& picture,
                                 bool is_explained) {
  if (stream.played > 0) picture = {now, true};
  const Duration patience = picture.has_played || is_explained ? kFrozenAfter : kCameraStarts;
  if (is_cut_off(stream.state) || now - picture.moved_at >= patience) return 1;
  if (stream.state == StreamState::thinned) return kLossOfReduced;
  return share(stream.missed, stream.played + stream.missed);
}

// A slow player or a queue makes frames late too, so those come before what the streams say.
Trouble Examiner::cause_of(const Playback& playback, const Circumstances& around) const {
  if (around.is_silent) return Trouble::disconnected;
  if (playback.lag_ms > kLaggingMs) return Trouble::computer;
  if (around.is_busy) return is_guest_ ? Trouble::no_host : Trouble::computer;
  if (around.is_far) return Trouble::too_far;
  if (added_at_ < short_downlink_at_ + kRecoveryTakes) return Trouble::download;
  if (around.reduced > 0 || has_state(playback, StreamState::shed) ||
      has_state(playback, StreamState::thinned))
    return is_guest_ ? Trouble::no_host : Trouble::shortage;
  if (has_state(playback, StreamState::too_far)) return Trouble::too_far;
  return share_dropped(playback) > kBearableSpeechLoss ? Trouble::computer : Trouble::network;
}

void Examiner::add(Instant now, const Playback& playback, const Circumstances& around) {
  const Duration elapsed = now - std::exchange(added_at_, now);
  if (around.has_short_downlink) short_downlink_at_ = now;
  const Trouble cause = cause_of(playback, around);
  std::map<ShortId, Picture> pictures;
  std::map<ShortId, double> by_source;
  double spoken = 0, unheard = 0, unseen = kLossOfReduced * static_cast<double>(around.reduced);
  for (const Playback::Stream& stream : playback.streams) {
    double lost = share(stream.missed, stream.played + stream.missed);
    if (stream.is_speech) {
      if (stream.played + stream.missed == 0) continue;
      spoken += stream.played + stream.missed;
      unheard += stream.missed;
    } else {
      const auto known = pictures_.find(stream.source);
      Picture& picture = pictures[stream.source] = known == pictures_.end() ? Picture{now} : known->second;
      unseen += lost = loss_of_picture(now, stream, picture, around.is_far || around.has_short_downlink);
    }
    by_source[stream.source] = std::max(by_source[stream.source], lost);
  }
  pictures_ = std::move(pictures);

  const auto with_drops = [&](double lost, double of) -> std::optional<double> {
    if (around.is_silent) return 1;
    if (of == 0) return std::nullopt;
    return 1 - (1 - share(lost, of)) * (1 - share_dropped(playback));
  };
  const std::optional<double> speech = with_drops(unheard, spoken);
  const std::optional<double> video = with_drops(unseen, static_cast<double>(pictures_.size()));
  speech_.add(elapsed, speech, kBearableSpeechLoss);
  video_.add(elapsed, video, kBearableVideoLoss);
  for (double& votes : votes_) votes *= kVotesKept;
  if (speech > kBearableSpeechLoss || video > kBearableVideoLoss) ++votes_[static_cast<size_t>(cause)];

  const auto is_bad = [](const auto& each) { return each.second > kBearableFromOneSource; };
  const auto bad = static_cast<size_t>(std::ranges::count_if(by_source, is_bad));
  const bool stands_out = bad > 0 && bad <= divide_up(by_source.size(), 4) && may_be_sources(cause);
  one_source_.add(elapsed, stands_out, 0);
  // The first and not the worst, so that all who see the same few agree on one.
  if (stands_out) suspect_ = std::ranges::find_if(by_source, is_bad)->first;
  if (!by_source.empty()) received_at_ = now;
  delay_ms_ = playback.delay_ms;
}

Diagnosis Examiner::diagnosis(ShortId who) const {
  Diagnosis result{
      .is_receiving = received_at_ != kLongAgo &&
                              added_at_<received_at_ + kPauseInSpeech, .suspect = one_source_.percent()> 0
                          ? suspect_
                          : ShortId{},
      .delay_ms = delay_ms_};
  if (speech_.percent() == 0 && video_.percent() == 0) return result;
  const auto cause = static_cast<Trouble>(std::ranges::max_element(votes_) - votes_.begin());
  if (!may_be_sources(cause)) result.suspect = {};
  result.trouble = Case{who, cause, speech_.percent(), video_.percent(), result.suspect};
  return result;
}

}  // namespace tidemesh::overview
