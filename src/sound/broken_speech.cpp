#include "sound/broken_speech.h"

#include <algorithm>

#include "sound/speech_meter.h"

namespace tidemesh::sound {
namespace {

// In dB below full scale. The page takes all above 32 for speech, however noisy its room is.
constexpr double kSurelyAWord = 30;
// Times of capture are only estimates.
constexpr Duration kShortestHole = 500ms;
constexpr Duration kLongestHole = 1h;

}  // namespace

uint32_t BrokenSpeech::count_lost(Instant captured_at, ByteView packet) {
  const std::span<const float> samples = decoder_.decode(packet);
  if (samples.empty()) return 0;
  const Duration hole = std::min(captured_at - due_at_, kLongestHole);
  const bool is_lost = quiet_for_ < kLeastHangover && hole >= kShortestHole;
  const auto lost = static_cast<uint32_t>(is_lost ? hole / length_ : 0);
  if (is_lost) end_sentence();
  length_ = from_seconds(static_cast<double>(samples.size()) / kSampleRate);
  due_at_ = captured_at + length_;
  quiet_for_ = level_of(samples) <= kSurelyAWord ? Duration{} : quiet_for_ + length_;
  return lost;
}

}  // namespace tidemesh::sound
