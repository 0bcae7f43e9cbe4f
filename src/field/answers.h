#pragma once

#include <deque>

#include "coding/parity_stream.h"
#include "guest/messages.h"

namespace tidemesh::field {

// What the person at the far end says. Their page signs each frame, so no bridge can speak in their name, and
// dates it for when it will have come, even by repair. It waits here until then, and then has the whole of
// the meeting's deadline before it.
class Answers {
 public:
  struct Answer {
    Instant due;
    AudioLevel level;
    guest::Publish frame;  // empty while the guest's speech is held
  };

  void add(Instant now, ByteView packet);
  Instant next_due() const { return waiting_.empty() ? kNever : waiting_.front().due; }
  std::optional<Answer> poll(Instant now);

 private:
  parity_stream::Receiver packets_;
  std::deque<Answer> waiting_;
};

}  // namespace tidemesh::field
