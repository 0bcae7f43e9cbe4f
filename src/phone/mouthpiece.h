#pragma once

#include <deque>
#include <utility>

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
  // So many packets have failed to come, too few to be told of in a pause.
  void note_lost(size_t packets);
  // The line may rightly send nothing until its next sound.
  void note_pause() { is_paused_ = true; }
  // The same, and the caller no longer counts as talking.
  void end_sentence();
  // For how long the line has been taken to have died in mid-word, since the last call.
  Duration take_dead_time() { return std::exchange(dead_time_, {}); }
  // How many frames of their speech have been left out since the last call.
  uint32_t take_lost();

 private:
  // It learns from each packet that it is asked about.
  bool is_word(double level);
  std::vector<float> take_packets_worth();

  size_t packet_samples_;
  LineDecoder decoder_;
  sound::Encoder encoder_;
  std::deque<float> waiting_;
  bool is_filling_ = true;
  double level_ = kSilentLevel;
  int quiet_packets_;
  int packets_since_word_;
  double voice_;  // the level of its loudest, lately
  double noise_;  // and of its quietest
  bool is_paused_ = false;
  size_t dropped_samples_ = 0;
  size_t overdue_packets_ = 0;
  Duration dead_time_{};
};

}  // namespace tidemesh::phone
