#pragma once

#include <deque>
#include <map>
#include <optional>

#include "base/ids.h"
#include "media/speech_lag.h"
#include "sound/opus_codec.h"

namespace tidemesh::sound {

// A stretch of all speech. It may pass full scale: see Limiter.
struct Mix {
  std::vector<float> all;
  std::map<PeerId, std::vector<float>> parts;  // of those who have any sound in it

  std::vector<float> without(const PeerId& listener) const;
};

// Decodes each voice once, and adds them up. Places are counted in samples.
class Mixer {
 public:
  // A recording keeps a source's first burst whole. Live listeners had rather stay in step.
  explicit Mixer(int sample_rate = kFullRate,
                 media::SpeechLag::Burst first = media::SpeechLag::Burst::backlog)
      : sample_rate_(sample_rate), first_burst_(first) {}

  // A packet of Opus. One that comes too late for its place is played at once, and those after it follow on.
  // False if it is left out, to keep the rest in step. `sent` is by any steady clock.
  bool add(const PeerId& source, int64_t place, ByteView packet, Duration sent);
  // The same, for sound that needs no decoding.
  bool add_samples(const PeerId& source, int64_t place, std::span<const float> samples, Duration sent);
  Mix take(size_t samples);

  int64_t samples_in(Duration time) const { return time.count() * sample_rate_ / 1'000'000; }
  Duration time_of(int64_t samples) const { return Duration{samples * 1'000'000 / sample_rate_}; }
  int64_t taken() const { return taken_; }
  // The place after all that has been added or taken.
  int64_t end() const { return end_; }
  // Those who were heard in the last second.
  std::vector<PeerId> speakers() const;

 private:
  struct Voice {
    Decoder decoder;
    media::SpeechLag lag;
    std::deque<float> ahead{};  // from taken_ on
    int64_t end = 0;
    int64_t damaged_until = 0;  // packets that give no sound count as time too
    std::optional<int64_t> loud_until{};
  };

  Voice& voice_of(const PeerId& source);
  // Nothing if the sound is to be left out.
  std::optional<int64_t> start_of(Voice& voice, int64_t place, Duration sent) const;
  void lay(Voice& voice, int64_t start, std::span<const float> samples);

  int sample_rate_;
  media::SpeechLag::Burst first_burst_;
  std::map<PeerId, Voice> voices_;
  int64_t taken_ = 0;
  int64_t end_ = 0;
};

}  // namespace tidemesh::sound
