#pragma once

#include <algorithm>
#include <map>

#include "wire/frame_seal.h"

namespace tidemesh::guest {

// A far partner dates each frame one extension ahead. It waits here until then, and so enters the overlay as
// any other does, with a whole deadline to go. Intake's policers bound how many wait.
class HeldFrames {
 public:
  struct Held {
    Track track;
    FrameNumber number;
    PlainFrame frame;
  };

  void add(Held held) {
    const Instant at = held.frame.sent_at;
    frames_.emplace(at, std::move(held));
  }
  std::optional<Held> poll(Instant now) {
    if (next_wake() > now) return std::nullopt;
    return std::move(frames_.extract(frames_.begin()).mapped());
  }
  Instant next_wake() const { return frames_.empty() ? kNever : frames_.begin()->first; }
  // The number of the next frame of speech to go.
  std::optional<FrameNumber> first_speech() const {
    const auto first =
        std::ranges::find(frames_, Track::speech, [](const auto& each) { return each.second.track; });
    return first == frames_.end() ? std::nullopt : std::optional{first->second.number};
  }
  bool has_speech() const { return first_speech().has_value(); }

 private:
  std::multimap<Instant, Held> frames_;
};

}  // namespace tidemesh::guest
