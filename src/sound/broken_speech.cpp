#include "sound/broken_speech.h"

#include <algorithm>

#include "base/frame.h"
#include "sound/speech_meter.h"

namespace tidemesh::sound {
namespace {

// Times of capture are only estimates.
constexpr Duration kShortestHole = 500ms;
constexpr Duration kLongestHole = 1h;

}  // namespace

uint32_t BrokenSpeech::count_lost(Instant captured_at, ByteView packet) {
  const std::span<const float> samples = decoder_.decode(packet);
  if (samples.empty()) return 0;
  const Duration hole = std::min(captured_at - due_at_, kLongestHole);
  const bool is_lost = cadence_.is_in_mid_word() && hole >= kShortestHole;
  const auto lost = static_cast<uint32_t>(is_lost ? hole / length_ : 0);
  if (is_lost) end_sentence();
  length_ = from_seconds(static_cast<double>(samples.size()) / kSampleRate);
  due_at_ = captured_at + length_;
  cadence_.hear(level_of(samples), length_);
  return lost;
}

void BrokenSpeech::allow_for_a_gate() {
  media::Cadence::Sender sender = media::kOpusSender;
  sender.words_above_noise = kSilentLevel;
  cadence_ = media::Cadence{sender};
}

}  // namespace tidemesh::sound
