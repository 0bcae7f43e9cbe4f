#pragma once

#include "sound/mixer.h"

namespace tidemesh::captions {

inline constexpr int kSampleRate = 16'000;  // what speech engines take

// What one person has said between two pauses.
struct Utterance {
  PeerId speaker;
  Instant began;
  std::vector<float> samples{};
};
// Of 16 bits and one channel.
Bytes to_wav(std::span<const float> samples);

// Cuts each voice into utterances by itself, so that two who speak at once are both understood.
class UtteranceCutter {
 public:
  static constexpr Duration kStep = 20ms;
  static constexpr size_t kStepSamples = kSampleRate / 50;

  // Takes the next step of sound, and gives those that have ended with it.
  std::vector<Utterance> add(Instant at, const sound::Mix& mix);
  bool is_idle() const { return open_.empty(); }

 private:
  struct Open {
    Utterance utterance;
    Duration length{};
    Duration loud_for{};
    Duration pause{};
    float peak = 0;
  };

  std::map<PeerId, Open> open_;
};

}  // namespace tidemesh::captions
