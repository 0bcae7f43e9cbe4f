#pragma once

#include <deque>

#include "media/references.h"
#include "recorder/screen_copy.h"

namespace tidemesh::recorder {

inline Instant captured_at(const PlayFrame& frame) { return frame.sent_at - frame.info.capture_lead; }

// One member's video stream: a camera, a screen, or both. It never guesses a picture.
class Feed {
 public:
  void add(PlayFrame frame) { waiting_.push_back(std::move(frame)); }
  // Decodes what was captured up to then.
  void advance(Instant to);
  // As large as fits in the box. Null until there is one.
  const Picture* picture(bool screen, Box box);
  // Whether something was missed that only the source can make up for, since this was last asked.
  bool poll_key_frame_wanted() { return std::exchange(key_frame_wanted_, false); }

 private:
  struct View {
    Scaler scaler;
    std::optional<Picture> scaled;
    Box box;
  };

  void decode_camera(const PlayFrame& frame);

  std::deque<PlayFrame> waiting_;
  media::DecodeGate gate_;
  Codec codec_ = Codec::opaque;
  std::optional<Decoder> decoder_;
  Av<AVFrame> camera_;
  ScreenCopy screen_;
  View camera_view_;
  View screen_view_;
  bool key_frame_wanted_ = false;
};

}  // namespace tidemesh::recorder
