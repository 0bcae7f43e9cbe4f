#include "recorder/feed.h"

#include <unistd.h>

#include <thread>

namespace tidemesh::recorder {
namespace {

// A picture that is further behind its sound is of no use, and would only fall further behind.
constexpr Duration kMostBehind = 1s;
// On a machine that cannot do it all, sound, saving and the node come before decoding.
constexpr int kNiceness = 5;

}  // namespace

bool Feed::advance(Instant to) {
  if (!wait_until({})) {
    if (to - painting_to_ > kMostBehind) {
      painter_->break_off();
      take_frames(to);
      key_frame_wanted_ = true;
      loss_ = Loss::too_slow;
    }
    return false;
  }
  std::vector<PlayFrame> frames = take_frames(to);
  if (frames.empty() && fits(false) && fits(true)) return false;

  painter_->resume();
  painting_to_ = to;
  std::packaged_task<Painter::Painted()> task{
      [painter = painter_, frames = std::move(frames), wanted = wanted_] {
        std::ignore = nice(kNiceness);  // on Linux, of this thread alone
        return painter->paint(frames, wanted);
      }};
  std::future<Painter::Painted> painting = task.get_future();
  try {
    std::thread{std::move(task)}.detach();
    painting_ = std::move(painting);
  } catch (const std::system_error&) {
    painter_->break_off();
    key_frame_wanted_ = true;
    loss_ = Loss::too_slow;
  }
  return painting_.valid();
}

bool Feed::wait_until(std::chrono::steady_clock::time_point time) {
  if (!painting_.valid()) return true;
  if (painting_.wait_until(time) != std::future_status::ready) return false;
  Painter::Painted painted = painting_.get();
  painted_ = std::move(painted.views);
  key_frame_wanted_ |= painted.key_frame_wanted;
  if (painted.frozen && !loss_) loss_ = Loss::frozen;
  if (painted.undecodable) loss_ = Loss::undecodable;
  return true;
}

std::vector<PlayFrame> Feed::take_frames(Instant to) {
  std::vector<PlayFrame> frames;
  for (; !waiting_.empty() && captured_at(waiting_.front()) <= to; waiting_.pop_front())
    frames.push_back(std::move(waiting_.front()));
  return frames;
}

const Picture* Feed::picture(bool screen) const {
  return fits(screen) ? painted_[screen].picture.get() : nullptr;
}

}  // namespace tidemesh::recorder
