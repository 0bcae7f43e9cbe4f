#pragma once

#include "meeting/doorkeeper.h"
#include "meeting/orders.h"
#include "meeting/spreading.h"

namespace tidemesh::meeting {

// Signs this node's orders, and the organiser's if it has that key.
class Chair {
 public:
  using Publish = Doorkeeper::Publish;
  Chair(const Seed& identity, const Log& log, const Mesh& mesh, Publish publish)
      : seed_(identity), log_(log), mesh_(mesh), publish_(std::move(publish)) {}

  // Returns the key that a new link carries.
  Result<std::optional<Seed>> give(Instant now, Situation situation, const Action& action);
  // One that its user has not asked for. False if the log did not take it.
  bool give(Instant now, Date today, Draft order);
  // For a chair whose key is elsewhere.
  std::vector<Entry> leave_unsigned(const PeerId& chair, Date today, std::vector<Draft> orders) const;
  static tl::unexpected<Error> why_not_taken(bool is_admission);

  // The key must be this meeting's. Its holder becomes a chair, unless it has been dismissed and `insist` is
  // not set.
  void take_organiser_key(Instant now, Date today, const Seed& key, bool insist);
  void forget_organiser_key() { organiser_key_.reset(); }
  const std::optional<Seed>& organiser_key() const { return organiser_key_; }
  // Call whenever the orders have changed.
  void follow_orders(Instant now, Date today);
  // Two holders of the organiser's key may each have dismissed a chair and appointed it again. This says what
  // both have said, in an appointment that follows both dismissals. Call while in touch.
  void merge_appointments(Instant now, Date today);
  // A crash can leave a dismissal without its last pages. These have been so for a while.
  std::vector<PeerId> take_half_dismissed(Instant now);
  void finish_dismissal(Instant now, const Situation& situation, const PeerId& chair);

  // Corrects the dates of this run's orders that still matter. Call while some member bears that date out.
  using RecordsSince = std::function<std::multimap<PeerId, Date>(Date)>;
  void redate(Instant now, Date today, Instant stopwatch_since, const RecordsSince& records_since);
  // The machine may have slept, which its stopwatch has missed. No closing may be dated later for that.
  void note_leap();

 private:
  EntryId sign(Instant now, const Identity& signer, Stamp stamp, Draft order);
  Stamp stamp_for(const Body& order, Date today) const;

  Seed seed_;
  const Log& log_;
  const Mesh& mesh_;
  Publish publish_;
  std::optional<Seed> organiser_key_;
  std::optional<Date> insisted_at_;
  RateLimit orders_{100, 50ms};
  uint64_t drawn_ = 0;
  std::map<PeerId, Instant> half_dismissed_since_;
  std::map<EntryId, Instant> given_at_;
};

}  // namespace tidemesh::meeting
