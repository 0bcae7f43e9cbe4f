#pragma once

#include "base/frame.h"
#include "field/terms.h"
#include "sound/mix_minus.h"

namespace tidemesh::field {

// The meeting's speech as one stream, for all the field lines of a bridge.
class MixedVoice {
 public:
  // The mix is made `lag` behind the present, by when the speech for it has come.
  MixedVoice(Instant now, Duration lag);

  // In any order.
  void add(PlayFrame frame);
  Instant next_due() const { return start_of(next_ + 1) + lag_; }
  // Makes the next frame. Call it when that is due.
  void advance(std::span<const PeerId> listeners);
  // The latest: its number, who speaks in it, and the sound. Empty if nobody else does.
  Bytes frame_for(const PeerId& listener) const;

 private:
  static Instant start_of(int64_t number) { return Instant{number * kFrameLength}; }
  void feed_mixer(Instant until);

  Duration lag_;
  int64_t next_;  // frames are numbered by the clock
  Instant start_;
  std::map<std::pair<StreamId, FrameNumber>, PlayFrame> waiting_;
  std::map<StreamId, FrameNumber> fed_;  // the last of each stream that went into the latest frame
  sound::Mixer mixer_;
  sound::MixMinus<sound::Encoder> outputs_;
  sound::Mix latest_;
};

}  // namespace tidemesh::field
