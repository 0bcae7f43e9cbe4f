#pragma once

#include <boost/container/small_vector.hpp>
#include <memory>
#include <queue>

#include "base/rate.h"
#include "receive/guest_records.h"

namespace tidemesh::guest {

// The frames that wait for a host's uplink. The transport serves its connections in turn, so in a burst every
// guest's frame would end last, and behind it all speech. It is therefore handed only what it can send in the
// next millisecond, and more with each packet that leaves. Speech goes first, and then what has the least
// time left, a large picture sooner than a thumbnail. When the queue stands, thumbnails are dropped early:
// sent at their last moment, they would all need mixes, and the queue would never end.
class Dispatch {
 public:
  struct Frame {
    StreamId stream;
    Instant play_by;
    DatedFrame dated;
  };
  struct Job {
    Instant rank;
    Instant added_at;
    Instant stale_at;  // in a queue that stands
    std::shared_ptr<Frame> frame;
    boost::container::small_vector<uint32_t, 1> guests;  // several only if they are of one pod

    bool operator<(const Job& other) const { return rank > other.rank; }
  };

  // `lesser_tiles` are those that its guests would rather lose.
  void add(Instant now, Instant leave_by, std::shared_ptr<Frame> frame, std::span<const uint32_t> guests,
           size_t lesser_tiles = 0);
  // Nothing while the transport has enough, at that pace.
  std::optional<Job> poll(Instant now, Rate pace);
  Instant next_wake(Rate pace) const;

  // Frames have been waiting without a break for longer than any burst takes.
  bool stands(Instant now) const;
  // One guest of that job has no time left for it.
  void note_too_late(Instant now, const Job& job);
  // Of the frames for each guest since the last call, those that were lost by waiting here.
  double take_dropped_share();

  // What the transport is handed, by whatever way, and what it has sent.
  void note_handed(Instant now, size_t bytes);
  void note_sent(Instant now, size_t bytes, bool more_waits);
  Duration backlog(Rate pace) const { return pace.time_for(static_cast<double>(handed_bytes_)); }

 private:
  std::priority_queue<Job> jobs_;
  size_t handed_bytes_ = 0;         // and not yet sent
  Instant waiting_since_ = kNever;  // without a break
  Instant moved_at_ = kLongAgo;
  size_t added_ = 0, dropped_ = 0;
};

}  // namespace tidemesh::guest
