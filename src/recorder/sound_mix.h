#pragma once

#include <deque>
#include <map>

#include "base/frame.h"
#include "media/speech_lag.h"
#include "recorder/av.h"

namespace tidemesh::recorder {

// All speech, added up. Places in it are counted in samples.
class SoundMix {
 public:
  // A packet of Opus. One that comes too late for its place is played at once, and those after it follow on.
  // False if it is left out, to keep the rest in step.
  bool add(const PeerId& source, int64_t place, ByteView packet, Duration sent);
  // The next samples, turned down wherever they would clip.
  void take(std::span<float> out);

  int64_t taken() const { return taken_; }
  // The place after all that has been added or taken.
  int64_t end() const { return taken_ + std::ssize(ahead_); }
  // Those who were heard in the last second.
  std::vector<PeerId> speakers() const;

 private:
  struct Voice {
    Decoder decoder{AV_CODEC_ID_OPUS};
    int64_t end = 0;
    int64_t damaged_until = 0;  // packets that give no sound count as time too
    std::optional<int64_t> loud_until;
    media::SpeechLag lag{media::SpeechLag::Burst::batch};
  };

  std::map<PeerId, Voice> voices_;
  std::deque<float> ahead_;  // from taken_ on
  int64_t taken_ = 0;
  float gain_ = 1;
};

}  // namespace tidemesh::recorder
