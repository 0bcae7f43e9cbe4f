#pragma once

#include <deque>

#include "base/result.h"
#include "client/messages.h"

namespace tidemesh {

// A client's frames that wait for their answer while the node catches up after a pause or a cut. That usually
// takes one round trip, and to refuse them would leave a gap in a stream that the chairs still allow.
class HeldFrames {
 public:
  bool empty() const { return frames_.empty(); }
  // It has been too long, or they are too many, to hold any more.
  bool is_full(Instant now) const {
    return !empty() &&
           (now >= frames_.front().since + kLongest || bytes_ > kMostBytes || frames_.size() > kMostFrames);
  }

  // A malformed one waits its turn too.
  void add(Instant now, const Result<api::Publish>& request) {
    const ByteView data = request ? request->data : ByteView{};
    frames_.push_back({now, request, {data.begin(), data.end()}});
    bytes_ += data.size();
  }

  void release_oldest(const auto& take) {
    Frame frame = std::move(frames_.front());
    frames_.pop_front();
    bytes_ -= frame.data.size();
    if (frame.request) frame.request->data = frame.data;
    take(frame.request, frame.since);
  }

 private:
  static constexpr Duration kLongest = 2500ms;  // a node that finds no witnesses searches for 2 s
  static constexpr size_t kMostBytes = 8 << 20;
  static constexpr size_t kMostFrames = 8192;

  struct Frame {
    Instant since;
    Result<api::Publish> request;
    Bytes data;
  };

  std::deque<Frame> frames_;
  size_t bytes_ = 0;
};

}  // namespace tidemesh
