#include "judge/feeds.h"

#include <algorithm>

namespace tidemesh::lab {

Feeds::Feeds(const Record& record) {
  for (CameraIndex camera = 0; camera < record.cast.cameras.size(); ++camera) {
    const size_t video = feeds_.size();
    static_assert(kTracks.front() == Track::video);
    for (const Track track : kTracks) {
      if (track == Track::speech && !record.cast.cameras[camera].talking) continue;
      if (track == Track::thumbnail && record.cast.cameras[camera].thumbnail == Rate{}) continue;
      Feed feed{.camera = camera, .source = record.cast.cameras[camera].peer, .track = track};
      for (const SentFrame& frame : record.peers[feed.source].sent) {
        if (track_of(frame.stream) != track) continue;
        if (frame.number) {
          Stream& stream = streams_[frame.stream];
          stream.feed = feeds_.size();
          stream.frames.push_back({*frame.number, static_cast<uint32_t>(feed.frames.size())});
        }
        feed.frames.push_back(frame);
      }
      if (track == Track::thumbnail) feeds_[video].thumbnail = static_cast<uint32_t>(feeds_.size());
      feeds_.push_back(std::move(feed));
    }
  }
  for (auto& [id, stream] : streams_) {
    // Two sources that used one name cannot both be right: the earlier one's frames will show as wrong.
    std::erase_if(stream.frames,
                  [&, feed = stream.feed](Numbered n) { return n.place >= feeds_[feed].frames.size(); });
    std::ranges::stable_sort(stream.frames, {}, &Numbered::number);
  }
}

const Feeds::Stream* Feeds::find(StreamId stream) const {
  const auto found = streams_.find(stream);
  return found == streams_.end() ? nullptr : &found->second;
}

std::span<const Feeds::Numbered> Feeds::Stream::between(FrameNumber first, FrameNumber last) const {
  // Frames count from 0, so nearly every look-up is spared the search.
  if (first == last && first < frames.size() && frames[first].number == first) return {&frames[first], 1};
  const auto begin = std::ranges::lower_bound(frames, first, {}, &Numbered::number);
  return {begin, std::ranges::upper_bound(begin, frames.end(), last, {}, &Numbered::number)};
}

std::string name_of(const Feed& feed, const Cast& cast) {
  constexpr std::array kNames{"'s video", "'s speech", "'s thumbnail"};
  return cast.peers[feed.source].name + kNames[static_cast<size_t>(feed.track)];
}

}  // namespace tidemesh::lab
