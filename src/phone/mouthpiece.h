#pragma once

#include <deque>

#include "base/frame.h"
#include "phone/line_codec.h"

namespace tidemesh::phone {

// Turns what comes down one line, however unevenly, into steady frames of Opus while the caller talks.
class Mouthpiece {
 public:
  struct Speech {
    AudioLevel level;
    Bytes packet;
  };

  explicit Mouthpiece(LineCodec codec);

  void add(ByteView packet);
  // Call it once in each kPacketTime. Nothing in a pause. With `level_only` nothing is encoded.
  std::optional<Speech> take(bool level_only);
  // How many frames of their speech have been left out since the last call.
  uint32_t take_lost();

 private:
  std::vector<float> take_packets_worth();

  size_t packet_samples_;
  LineDecoder decoder_;
  sound::Encoder encoder_;
  std::deque<float> waiting_;
  bool is_filling_ = true;
  double level_ = kSilentLevel;
  int quiet_packets_;
  size_t dropped_samples_ = 0;
};

}  // namespace tidemesh::phone
