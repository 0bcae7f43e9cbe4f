#include "control/own_voices.h"

#include <algorithm>
#include <cmath>

namespace tidemesh {
namespace {

// In dB. Voices that are nearer than this do not take each other's places.
constexpr int kMargin = 3;
// For each voice that is louder.
constexpr Duration kLongestWait = 600ms;

// A stated level below this is silence.
constexpr AudioLevel kLeastAudible = 90;
constexpr AudioLevel kQuietest = kSilentLevel - kMargin;

bool has_risen(AudioLevel level, AudioLevel from) { return level + kMargin <= from; }

}  // namespace

void OwnVoices::set_level(Instant now, RunTag speaker, AudioLevel level) {
  Voice& voice = voices_[speaker];
  voice.level = level > kLeastAudible ? kQuietest : level;
  note_activity(now, speaker, voice);
}

void OwnVoices::note_frame(Instant now, RunTag speaker) {
  Voice& voice = voices_[speaker];
  voice.level = std::min(voice.level, kQuietest);
  note_activity(now, speaker, voice);
}

void OwnVoices::note_activity(Instant now, RunTag speaker, Voice& voice) {
  voice.active_at = now;
  review(now, speaker, voice);
  report(now);
}

// One that nobody fetches must ask first, or the frames that it numbered meanwhile would count as missed.
bool OwnVoices::is_held(RunTag speaker) const {
  const auto found = voices_.find(speaker);
  const State state = found == voices_.end() ? State::quiet : found->second.state;
  return state == State::quiet ? !speakers_.is_fetched(speaker) : state == State::held;
}

void OwnVoices::review(Instant now, RunTag speaker, Voice& voice) {
  const bool is_free = !speakers_.is_crowded(speaker) || speakers_.is_chair(speaker);
  if (voice.state != State::sent) {
    voice.state = is_free || has_turn(now, speaker, voice) ? State::sent : State::held;
    if (voice.state == State::sent) voice.last_level = kSilentLevel;
  } else if (!is_free && voice.last_level != kSilentLevel &&
             speakers_.count_louder({speaker, std::min(voice.level, voice.last_level)}) >= kMostHeard) {
    voice = {State::held, voice.level, voice.level, now};
  }
}

// A voice that has just begun, or grown louder, goes at once. But a place that comes free is seen by all who
// wait. So they draw exponential timers, of which only a few run out before the first one's level is heard.
bool OwnVoices::has_turn(Instant now, RunTag speaker, Voice& voice) {
  const size_t louder = speakers_.count_louder({speaker, static_cast<AudioLevel>(voice.level + kMargin)});
  if (louder >= kMostHeard) {
    voice.last_level = voice.level;
    voice.free_since = kNever;
    return false;
  }
  if (voice.free_since == kNever) {
    const auto open = static_cast<double>(speakers_.open_beside(speaker));
    voice.free_since = now;
    voice.wait = from_ms(to_ms(kLongestWait) * std::log1p(random_.unit() * (open - 1)) / std::log(open));
  }
  return now >= voice.free_since + voice.wait * static_cast<int>(louder) ||
         has_risen(voice.level, voice.last_level);
}

void OwnVoices::handle_timeout(Instant now) {
  constexpr Duration kQuietAfter = 600ms;  // three of a page's levels
  for (auto each = voices_.begin(); each != voices_.end();) {
    Voice& voice = each->second;
    if (now > voice.active_at + kQuietAfter) voice = {.level = voice.level};
    const bool is_gone = voice.state == State::quiet && !speakers_.is_open(each->first);
    each = is_gone ? voices_.erase(each) : std::next(each);
  }
  report(now);
}

void OwnVoices::report(Instant now) {
  if (!speakers_.is_crowded() || now < reported_at_ + SpeechLevels::kSpacing) return;
  const bool has_news = std::ranges::any_of(voices_, [&](const auto& each) {
    const auto& [speaker, voice] = each;
    return voice.state == State::sent && speakers_.is_open(speaker) && speakers_.is_crowded(speaker) &&
           has_risen(voice.level, voice.last_level);
  });
  if (!has_news && (!has_reported_any_ || now < reported_at_ + SpeechLevels::kRepeatEvery)) return;

  std::vector<SpeechLevel> levels;
  for (auto& [speaker, voice] : voices_) {
    if (voice.state != State::sent || !speakers_.is_open(speaker) || !speakers_.is_crowded(speaker)) continue;
    voice.last_level = voice.level;
    levels.push_back({speaker, voice.level});
  }
  reported_at_ = now;
  has_reported_any_ = !levels.empty();
  mesh_.publish_levels(now, std::move(levels));
}

}  // namespace tidemesh
