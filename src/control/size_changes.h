#pragma once

#include <span>
#include <vector>

#include "base/ids.h"
#include "base/time.h"

namespace tidemesh {

// Keeps a picture moving while it changes size. The new size cannot be shown before its first key frame, so
// the old one is taken until then.
class SizeChanges {
 public:
  // The node took `before`, and is about to take `after`.
  void follow(Instant now, std::span<const StreamId> before, std::span<const StreamId> after,
              Duration deadline);
  // Whether the stream is a new size that still lacks its key frame, after this frame of it.
  bool awaits_key_frame(StreamId stream, bool key);
  // Ends the changes that are done or have taken too long. Returns whether there were any.
  bool expire(Instant now);

  std::vector<StreamId> old_sizes() const;

 private:
  struct Change {
    StreamId to;
    Instant until;
  };
  std::vector<Change> changes_;
};

}  // namespace tidemesh
