#pragma once

#include <span>
#include <unordered_map>

#include "record/record.h"

namespace tidemesh::lab {

// One track of one source, over all its runs: its frames in the order in which they were sent.
struct Feed {
  CameraIndex camera = 0;
  PeerIndex source = 0;
  Track track = Track::video;
  std::vector<SentFrame> frames;
  std::optional<uint32_t> thumbnail;  // the feed of a video's other size
};

// Everything that was sent, and a way to find a frame by the name that a receiver gives it.
class Feeds {
 public:
  struct Numbered {
    FrameNumber number = 0;
    uint32_t place = 0;  // in its feed's frames
  };
  struct Stream {
    size_t feed = 0;
    std::vector<Numbered> frames;

    // Those from `first` to `last` inclusive that were really sent.
    std::span<const Numbered> between(FrameNumber first, FrameNumber last) const;
  };

  explicit Feeds(const Record& record);

  const std::vector<Feed>& all() const { return feeds_; }
  // Null if no source sent it.
  const Stream* find(StreamId stream) const;

 private:
  std::vector<Feed> feeds_;
  std::unordered_map<StreamId, Stream> streams_;
};

// "cable-17's video"
std::string name_of(const Feed& feed, const Cast& cast);

}  // namespace tidemesh::lab
