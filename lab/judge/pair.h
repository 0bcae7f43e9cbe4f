#pragma once

#include "judge/evidence.h"
#include "judge/playback.h"
#include "judge/scores.h"

namespace tidemesh::lab {

struct ScoredFrame {
  Duration at{};                  // of capture
  std::optional<Duration> delay;  // nothing if it was missed
  const Standing* standing = nullptr;
  uint32_t feed = 0;
  uint32_t place = 0;  // in its feed
  bool in_grace = false;
  bool watchable = false;
};

// A source's speech, or its camera in whichever size is watched, at one receiver, frame by frame.
class Pair {
 public:
  // `feed` is the speech or the video. There is a playback for every feed.
  Pair(const Evidence& evidence, uint32_t feed, PeerIndex receiver, std::span<const Playback> playbacks);

  const std::vector<ScoredFrame>& frames() const { return frames_; }
  // Eligible frames outside grace: those that promise 3 is about. All of them, or those of one size if they
  // are enough to be judged and fared worse.
  Tally promised(Span window) const;
  bool served(Span window) const { return are_served(during(frames_, window), window); }
  void add_to(WindowScore& score, Span window) const;
  const SentFrame& sent(const ScoredFrame& frame) const { return feed(frame.feed).frames[frame.place]; }

 private:
  const Feed& feed(uint32_t index) const { return evidence_.feeds.all()[index]; }
  const Feed& source() const { return feed(feeds_.front()); }
  bool are_served(std::span<const ScoredFrame> frames, Span window) const;
  Spans thumbnail_due() const;
  void add_frames(uint32_t index, const Spans& scored);
  uint64_t played_bytes(Span window) const;
  void add_switches(WindowScore& score, Span window) const;
  void add_freezes(WindowScore& score, Span window) const;

  const Evidence& evidence_;
  std::vector<uint32_t> feeds_;  // a thumbnail comes second
  PeerIndex receiver_;
  std::span<const Playback> playbacks_;
  Spans eligible_;  // and scored
  std::vector<ScoredFrame> frames_;
};

}  // namespace tidemesh::lab
