#pragma once

#include <stop_token>

#include "client/client.h"
#include "demo/conversation.h"
#include "demo/encoders.h"

namespace tidemesh::lab {

// A synthetic participant. It does what the page does for a person: it encodes as it goes, follows its node's
// target, makes key frames when asked, and sends no speech while silent.
class Speaker {
 public:
  // All speakers of one conversation share `start`.
  Speaker(Client client, size_t index, int height_px, const Conversation& conversation, Instant start);

  // Until stopped, or until the node is gone.
  Result<> run(std::stop_token stop);

 private:
  Result<> listen_until(Instant until);
  Result<> send_picture();
  Result<> send_speech();
  Result<> publish(Track track, EncodedFrame frame, Instant captured_at);

  Client client_;
  size_t index_;
  const Conversation& conversation_;
  Instant start_;
  Portrait portrait_;
  Vp8Encoder video_;
  Canvas small_picture_;
  Vp8Encoder thumbnail_;
  size_t pictures_ = 0;
  SpeechEncoder speech_;
  Rate target_;
  int most_per_second_ = kFramesPerSecond;
  int pictures_due_ = 0;  // times kFramesPerSecond
  Instant next_picture_;
  Instant next_speech_;
  Instant next_key_frame_ = kLongAgo;
  Instant next_thumbnail_key_ = kLongAgo;
};

}  // namespace tidemesh::lab
