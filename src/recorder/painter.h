#pragma once

#include <array>
#include <atomic>

#include "media/references.h"
#include "recorder/screen_copy.h"

namespace tidemesh::recorder {

// Decodes one member's video stream: a camera, a screen, or both. It never guesses a picture.
class Painter {
 public:
  struct View {
    std::optional<Box> box;                  // none if it is not shown
    std::shared_ptr<const Picture> picture;  // as large as fits in the box; null until there is one
  };
  using Views = std::array<View, 2>;  // of the camera, and of the screen
  struct Painted {
    Views views;
    bool key_frame_wanted = false;  // something was missed that only the source can make up for
    bool undecodable = false;       // the decoder refused a key frame
    bool frozen = false;            // a camera that is shown has waited too much for key frames
  };

  // Decodes the frames, and returns a picture for each box. It may take seconds.
  Painted paint(const std::vector<PlayFrame>& frames, const Views& wanted);
  // From any thread. What is left of the frames under way is dropped, and the next do not follow on.
  void break_off() { broken_off_ = true; }
  // Before the frames that come after a break.
  void resume();

 private:
  // Each is false if something is missing.
  bool decode_camera(const PlayFrame& frame);
  bool decode_screen(const PlayFrame& frame);
  void note_camera_frame(const PlayFrame& frame, bool admitted);
  void fit(bool screen, std::optional<Box> box);

  std::atomic<bool> broken_off_ = false;
  media::DecodeGate gate_;
  bool undecodable_ = false;
  bool waits_for_key_frame_ = false;
  Instant camera_frame_at_ = kLongAgo;
  Duration frozen_for_{};  // what is played pays it off
  Codec codec_ = Codec::opaque;
  std::optional<Decoder> decoder_;
  Av<AVFrame> camera_;
  ScreenCopy screen_;
  bool is_clip_ = false;                 // the video's pictures are the screen's
  std::optional<uint16_t> ended_share_;  // its last frames may come after the news of its end
  std::array<Scaler, 2> scalers_;
  Views views_;
};

}  // namespace tidemesh::recorder
