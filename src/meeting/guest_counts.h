#pragma once

#include "meeting/outbox.h"
#include "meeting/quiet_guests.h"

namespace tidemesh::meeting {

// Spreads the hosts' counts of their guests ahead of their batches, which in a rush can be many seconds
// behind. A count takes 6 bytes and is not signed. So it can only raise the head count, and does so for a
// minute at most.
class CountSpreader {
 public:
  CountSpreader(const Mesh& mesh, Outbox& outbox, QuietGuests& quiet)
      : mesh_(mesh), outbox_(outbox), quiet_(quiet) {}

  void handle(Instant now, Peer from, const GuestCounts& message);
  // Call about ten times a second. `lacks_batches`: this node has yet to catch up with the visits.
  void tick(Instant now, const GuestCounts::Count& own, bool lacks_batches);

 private:
  struct Heard {
    GuestCounts::Count count;
    Instant at;
  };

  // Whether it is new.
  bool note(Instant now, const GuestCounts::Count& count);
  void let_lapse(Instant now);
  void send(Peer to, std::span<const GuestCounts::Count> counts, bool is_news);

  const Mesh& mesh_;
  Outbox& outbox_;
  QuietGuests& quiet_;
  std::map<RunTag, Heard> heard_;
  std::deque<std::pair<Instant, RunTag>> by_age_;
  std::set<RunTag> untold_;
  Instant tell_at_ = kLongAgo;
  Instant ask_at_ = kLongAgo;
  size_t asked_ = 0;
  bool lacked_batches_ = true;
  uint64_t own_batch_ = 0;
  Allowance answering_;
};

}  // namespace tidemesh::meeting
