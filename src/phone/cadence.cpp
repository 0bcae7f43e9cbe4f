#include "phone/cadence.h"

#include <algorithm>

namespace tidemesh::phone {
namespace {

constexpr double kWordsBelowVoice = 12;
constexpr double kVoiceFadesInASecond = 5;
constexpr double kNoiseRisesInASecond = 3;
constexpr double kQuietestRoom = 62;
// Whatever leaves pauses out has long stopped sending by then.
constexpr double kSurelyNoSound = 45;
constexpr Duration kLongSilence = 10s;
constexpr Duration kShortestPause = 500ms;

}  // namespace

Cadence::Cadence(const Sender& sender)
    : sender_(sender),
      since_word_(sender.least_hangover),
      voice_(sender.voice_at_first),
      noise_(sender.surely_a_word + sender.words_above_noise) {}

void Cadence::hear(double level, Duration length) {
  since_word_ = is_word(level, length) ? Duration{} : since_word_ + length;
  silent_for_ = level > kSurelyNoSound && since_word_ > Duration{} ? silent_for_ + length : Duration{};
  has_sent_silence_ |= silent_for_ >= kLongSilence;
}

void Cadence::note_pause(Duration length) { has_paused_ |= length >= kShortestPause; }

bool Cadence::is_word(double level, Duration length) {
  noise_ = std::min(std::max(level, noise_ - (kNoiseRisesInASecond * to_seconds(length))), kQuietestRoom);
  if (level > std::max(noise_ - sender_.words_above_noise, sender_.surely_a_word)) return false;
  voice_ = std::max(std::min(level, voice_ + (kVoiceFadesInASecond * to_seconds(length))),
                    sender_.surely_a_word - kWordsBelowVoice);
  return level <= voice_ + kWordsBelowVoice;
}

}  // namespace tidemesh::phone
