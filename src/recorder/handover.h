#pragma once

#include <atomic>
#include <mutex>
#include <set>

#include "recorder/recording.h"

namespace tidemesh::recorder {

// Between the thread that reads the node, which must never be late, and the one that encodes and writes.
class Handover {
 public:
  void put(Scene scene, Instant from);
  // False if it is dropped, behind a disk that has stalled.
  bool put(PlayFrame frame);
  void put(Losses losses);
  void note_deadline(Duration deadline) { deadline_ = deadline; }
  // The node had nothing more at that time.
  void note_all_read(Instant at);
  std::set<PeerId> take_key_frames_wanted();

  // Returns the time until which the recording now has all that the node gave.
  Instant exchange_with(Recording& recording);

 private:
  struct Room {
    size_t bytes = 0;
    std::map<PeerId, size_t> by_source;
  };

  std::atomic<Duration> deadline_{};
  std::mutex mutex_;
  std::optional<std::pair<Scene, Instant>> scene_;
  std::vector<PlayFrame> frames_;
  Room video_, speech_;
  std::set<PeerId> key_frames_wanted_;
  Losses losses_;
  Instant read_until_ = kLongAgo;
};

}  // namespace tidemesh::recorder
