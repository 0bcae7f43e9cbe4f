#pragma once

#include <deque>
#include <utility>

#include "base/frame.h"
#include "phone/cadence.h"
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
  // So many packets have failed to come, too few to be told of in a pause.
  void note_lost(size_t packets);
  // The line may rightly send nothing until its next sound.
  void note_pause() { is_paused_ = true; }
  // The same, and the caller no longer counts as talking.
  void end_sentence();
  // Its silence was a loss. For how much of it that has been counted already.
  Duration take_dead_time();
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
  Cadence cadence_;
  Duration idle_for_{};  // since the last packet
  bool is_paused_ = false;
  size_t dropped_samples_ = 0;
  size_t overdue_packets_ = 0;
  Duration dead_time_{};
};

}  // namespace tidemesh::phone
