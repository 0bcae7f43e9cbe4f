#pragma once

#include <algorithm>
#include <map>

#include "base/ids.h"
#include "base/time.h"

// A key frame costs every viewer, so requests for one are limited at both ends. The source's limit is loose
// enough for a newcomer. The viewer's is tight, so that one bad link cannot keep the source at its limit.
namespace tidemesh {

// At a source: merges all viewers' requests into one a second at most.
class KeyFrameLimiter {
 public:
  // With `follows_up`, a second key frame need not wait after a quiet spell: it is for those who just missed
  // the first.
  explicit KeyFrameLimiter(Duration deadline = {}, bool follows_up = false)
      : crossing_(std::min(deadline, kLongestCrossing)), follows_up_(follows_up) {}

  void request() { wanted_ = true; }
  void key_frame_sent();
  // Whether to ask the encoder now.
  bool poll(Instant now);

 private:
  // A long deadline makes no request slower. Twice this must be shorter than a viewer's plea, or a whole plea
  // could be ignored.
  static constexpr Duration kLongestCrossing = 300ms;

  Duration crossing_;  // the longest that a frame, or a request, takes between the source and a viewer
  bool follows_up_;
  bool may_follow_up_ = false;
  bool wanted_ = false;
  Instant wanted_since_ = kNever;
  Instant asked_at_ = kLongAgo;
};

// At a viewer: for each camera, three pleas at once, and after those one every six seconds, or eight if they
// are repeated.
class KeyFrameAllowance {
 public:
  bool may_ask(Instant now, StreamId stream);
  // It is no longer watched. Whoever watches it again is a newcomer.
  void forget(StreamId stream) { accounts_.erase(stream); }

 private:
  struct Account {
    Instant plea_ends = kLongAgo;
    Instant paid_until = kLongAgo;
    bool repeated = false;
  };
  std::map<StreamId, Account> accounts_;  // only those that still owe
};

}  // namespace tidemesh
