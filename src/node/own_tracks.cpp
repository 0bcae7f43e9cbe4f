#include "node/own_tracks.h"

#include <algorithm>

namespace tidemesh {

Result<OwnTrack::Numbered> OwnTrack::accept(Instant handed_at, const FrameInfo& info, ByteView data) {
  if (!on) return fail("that track is off; turn the camera or the microphone on first");
  if (data.empty() || data.size() > kMaxFrameBytes) {
    return fail("a frame must be 1 to {} bytes, and this one is {}", kMaxFrameBytes, data.size());
  }
  if (info.layer > 3) return fail("a frame's layer must be 0 to 3, not {}", info.layer);
  if (next_number_ == UINT32_MAX) return fail("this run has used up its frame numbers; restart the node");

  // It was handed over after the one before, whatever its client says. Viewers drop frames whose times fall.
  handed_at = std::max(handed_at, previous_at_);
  const Duration since_previous = handed_at - previous_at_;
  previous_at_ = handed_at;
  return Numbered{next_number_++, {info, handed_at, since_previous, {data.begin(), data.end()}}};
}

}  // namespace tidemesh
