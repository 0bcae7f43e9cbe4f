#pragma once

#include "sound/limiter.h"
#include "sound/mixer.h"

namespace tidemesh::sound {

// Encodes a mix for any number of listeners, each without their own voice. Those who are silent share one
// encoder. `Codec` can be copied, and has `Bytes encode(std::span<const float>)`, like Encoder.
template <typename Codec>
class MixMinus {
 public:
  MixMinus(Codec codec, int sample_rate)
      : shared_{std::move(codec), Limiter{sample_rate}}, patience_(static_cast<size_t>(sample_rate)) {}

  // The next stretch. `listens` is asked about those who speak in it.
  template <std::predicate<const PeerId&> Listens>
  void encode(const Mix& mix, Listens listens) {
    for (const auto& [id, part] : mix.parts) {
      if (listens(id)) own_.try_emplace(id, shared_).first->second.silent_for = 0;
    }
    // After a second of the same sound two encoders are so alike that the change back is not heard.
    std::erase_if(own_, [&](const auto& each) { return each.second.silent_for > patience_; });
    shared_.encode(mix.all);
    for (auto& [id, output] : own_) {
      output.encode(mix.without(id));
      output.silent_for += mix.all.size();
    }
  }

  // Of the latest stretch.
  const Bytes& packet_for(const PeerId& listener) const {
    const auto own = own_.find(listener);
    return (own == own_.end() ? shared_ : own->second).packet;
  }
  size_t encoders() const { return 1 + own_.size(); }

 private:
  struct Output {
    Codec codec;
    Limiter limiter;
    Bytes packet{};
    size_t silent_for = 0;  // its listener, in samples

    void encode(std::vector<float> samples) { packet = codec.encode(limiter.limit(std::move(samples))); }
  };

  Output shared_;
  std::map<PeerId, Output> own_;
  size_t patience_;
};

}  // namespace tidemesh::sound
