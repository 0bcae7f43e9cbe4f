#pragma once

#include "meeting/history/guest_book.h"
#include "meeting/outbox.h"
#include "meeting/quiet_guests.h"

namespace tidemesh::meeting {

// Spreads the hosts' counts of their guests ahead of their batches, which in a rush can be many seconds
// behind. A count takes 6 bytes and is not signed. So it can only raise the head count, and all of it is
// passed on until it reaches the host that it is about. One that hears a lie says so, which ends all hearsay.
class CountSpreader {
 public:
  using Publish = std::function<void(Instant now, Entry entry)>;
  CountSpreader(const Log& log, const Mesh& mesh, Outbox& outbox, const GuestBook& own, QuietGuests& quiet,
                Publish publish)
      : log_(log), mesh_(mesh), outbox_(outbox), own_(own), quiet_(quiet), publish_(std::move(publish)) {}

  void handle(Instant now, Peer from, const GuestCounts& message);
  // Call about ten times a second. `lacks_batches`: this node has yet to catch up with the visits.
  void tick(Instant now, bool lacks_batches);

 private:
  struct Heard {
    GuestCounts::Count count;
    Instant at;
  };

  // Whether it is new.
  bool note(Instant now, const GuestCounts::Count& count);
  void forget_until(Instant heard_at);
  bool is_discredited() const;
  void denounce(Instant now);
  void send(Peer to, std::span<const GuestCounts::Count> counts, bool is_news);

  const Log& log_;
  const Mesh& mesh_;
  Outbox& outbox_;
  const GuestBook& own_;
  QuietGuests& quiet_;
  Publish publish_;
  std::map<RunTag, Heard> heard_;
  std::deque<std::pair<Instant, RunTag>> by_age_;
  std::set<RunTag> untold_;
  std::set<RunTag> answered_;  // these are passed on only if the batches do not bear them out
  Instant tell_at_ = kLongAgo;
  Instant ask_at_ = kLongAgo;
  size_t asked_ = 0;
  bool lacked_batches_ = true;
  uint64_t own_batch_ = 0;
  Allowance answering_;
};

}  // namespace tidemesh::meeting
