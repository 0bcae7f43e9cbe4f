#pragma once

#include <queue>

#include "base/flat_map.h"
#include "relay/delivery.h"
#include "rivals/rules.h"

namespace tidemesh::lab {

// Asks a parent for what a frame still lacks once it is overdue, as often as the deadline leaves time for.
class Asking {
 public:
  Asking(const DeliveryContext& context, const Rules& rules) : context_(context), rules_(rules) {}

  // A symbol has come, and more are needed.
  void expect_rest(Instant now, const Stream& stream, FrameNumber number, Frame& frame);
  // A frame is complete. Its neighbours are expected by the stream's pace, so that a wholly lost one is
  // noticed.
  void expect_neighbours(Stream& stream, FrameNumber number, Instant sent_at, Duration interval);

  void handle_timeout(Instant now, const FlatMap<StreamId, Stream>& streams);
  Instant next_wake() const { return reminders_.empty() ? kNever : std::get<Instant>(reminders_.top()); }

 private:
  using Reminder = std::tuple<Instant, StreamId, FrameNumber>;

  void remind(Instant at, const Stream& stream, FrameNumber number, Frame& frame);
  void ask(Instant now, const Stream& stream, FrameNumber number, Frame& frame);

  const DeliveryContext& context_;
  const Rules& rules_;
  std::priority_queue<Reminder, std::vector<Reminder>, std::greater<>>
      reminders_;  // none outlives a deadline
};

}  // namespace tidemesh::lab
