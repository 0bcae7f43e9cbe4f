#pragma once

#include "sound/mixer.h"

namespace tidemesh::phone {

// Takes the tones of keys out of the meeting's sound. A line may give back what it is sent, and nothing tells
// that from its caller's own keys.
class ToneFilter {
 public:
  explicit ToneFilter(int sample_rate) : sample_rate_(sample_rate) {}

  // The next stretch, a multiple of 10 ms. What stays of a tone is under 20 ms, which is no key.
  sound::Mix filter(sound::Mix mix);

 private:
  using Key = std::optional<std::pair<int, int>>;  // its two frequencies

  Key key_in(std::span<const float> samples) const;

  int sample_rate_;
  std::map<PeerId, Key> ended_on_;  // of each voice in the last stretch
};

}  // namespace tidemesh::phone
