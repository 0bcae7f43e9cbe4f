#pragma once

#include "keys/key_records.h"
#include "keys/key_ring.h"
#include "meeting/meeting.h"
#include "relay/delivery.h"

namespace tidemesh {

// Passes checked keys on to this node's subscribers until they say that they have them, and to whoever asks.
// Nobody is given any whom this node's orders shut out. Those of closed audiences are left to KeyCourier.
class KeyGiver {
 public:
  KeyGiver(const DeliveryContext& context, const Delivery& delivery, meeting::Meeting& meeting,
           const KeyRing& ring)
      : context_(context), delivery_(delivery), meeting_(meeting), ring_(ring) {}

  // A later key of that run has been checked.
  void spread(Instant now, RunTag run);
  // If that subscriber lacks any.
  void remind(Instant now, Peer to, RunTag run, Duration may_wait);
  // If that key is unchecked still, its subscribers are then told to look elsewhere.
  void warn_at(Instant time, const KeyWithheld& key) { warnings_.emplace(time, key); }
  void handle(Instant now, Peer from, const KeyReceipt& receipt);
  void handle(Instant now, Peer from, const KeyWant& want);

  bool has_subscribers(RunTag run) const;
  void handle_timeout(Instant now);
  Instant next_wake() const;
  // Forgets what those have who no longer subscribe.
  void tidy();
  void forget(Peer peer);

 private:
  using Taker = std::pair<RunTag, Peer>;
  struct Progress {
    KeyNumber has = 0;
    Instant hurry_until = kLongAgo;  // later, it is reminded only with its feeds
    bool is_queued = false;
  };
  using Queue = std::multimap<Instant, Taker>;  // by when each is due

  // Of all its tracks, and for each whether others depend on it.
  std::map<Peer, bool> subscribers_of(RunTag run) const;
  void warn(Instant now, const KeyWithheld& key);
  bool subscribes(const Taker& taker) const;
  const KeyRing::Source* source_of(RunTag run) const;
  // Returns the bytes sent.
  size_t give(Instant now, const Taker& taker, KeyNumber after, Duration may_wait);
  void hurry(Instant now, const Taker& taker, Queue& queue);
  void work_off(Instant now, Queue& queue);

  const DeliveryContext& context_;
  const Delivery& delivery_;
  meeting::Meeting& meeting_;
  const KeyRing& ring_;
  std::map<Taker, Progress> takers_;
  Queue for_gateways_;  // others wait for these
  Queue for_viewers_;
  std::multimap<Instant, KeyWithheld> warnings_;
  Allowance pace_;
};

}  // namespace tidemesh
