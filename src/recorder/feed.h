#pragma once

#include <deque>
#include <future>
#include <set>
#include <utility>

#include "recorder/losses.h"
#include "recorder/painter.h"

namespace tidemesh::recorder {

inline Instant captured_at(const PlayFrame& frame) { return frame.sent_at - frame.info.capture_lead; }

// Why some of what a member sent is not in the recording.
// One member's video stream, decoded on a thread of its own. A few bytes can take seconds to decode, so
// nothing here ever has to wait for that. A stream that falls behind keeps its last picture.
class Feed {
 public:
  Feed() = default;
  Feed(const Feed&) = delete;
  ~Feed() { painter_->break_off(); }

  void add(PlayFrame frame) { waiting_.push_back(std::move(frame)); }
  // Where the camera or the screen is to go, if anywhere.
  void show(bool screen, std::optional<Box> box) { wanted_[screen].box = box; }
  // Begins to decode what was captured up to then. False if there is no need, or if it is still busy.
  bool advance(Instant to);
  // True once it is not busy.
  bool wait_until(std::chrono::steady_clock::time_point time);

  // As large as fits in its box. Null until there is one.
  const Picture* picture(bool screen) const;
  // Whether something was missed that only the source can make up for, since this was last asked.
  bool poll_key_frame_wanted() { return std::exchange(key_frame_wanted_, false); }
  // Why video was dropped, if any was since this was last asked.
  std::optional<Loss> poll_loss() { return std::exchange(loss_, std::nullopt); }

 private:
  std::vector<PlayFrame> take_frames(Instant to);
  bool fits(bool screen) const { return painted_[screen].box == wanted_[screen].box; }

  std::deque<PlayFrame> waiting_;
  std::shared_ptr<Painter> painter_ = std::make_shared<Painter>();  // its thread may outlive this
  std::future<Painter::Painted> painting_;
  Instant painting_to_;
  Painter::Views wanted_;
  Painter::Views painted_;
  bool key_frame_wanted_ = false;
  std::optional<Loss> loss_;
};

}  // namespace tidemesh::recorder
