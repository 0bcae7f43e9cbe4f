#pragma once

#include "keys/key_records.h"
#include "keys/key_ring.h"
#include "meeting/meeting.h"
#include "relay/delivery.h"

namespace tidemesh {

// Takes the keys of closed audiences past gateways that may not have them. A stream's subscribers are told
// only that there is such a key. A node that serves one of that audience asks for it up the stream, and the
// node at which the stream enters answers by its own placement, sealed for the asker. No other gives it out.
class KeyCourier {
 public:
  KeyCourier(const DeliveryContext& context, const Delivery& delivery, const meeting::Meeting& meeting,
             const KeyRing& ring)
      : context_(context), delivery_(delivery), meeting_(meeting), ring_(ring) {}

  // That key is held now.
  void note_key(Instant now, const MediaKey& key);
  // A frame has come under a key that is not held. False unless that is for a closed audience.
  bool expect(Instant now, const PeerId& source, RunTag run, KeyNumber number);
  void remind(Instant now, Peer to, RunTag run, Duration may_wait);

  void handle(Instant now, Peer from, const ClosedKey& closed);
  void handle(Instant now, Peer from, ClosedKeyWant want);
  // Returns the keys, if they are for this node.
  std::optional<GivenKeys> handle(Instant now, SealedKeys sealed);

  void handle_timeout(Instant now);
  Instant next_wake() const { return wake_at_; }
  void tidy(Instant now);

 private:
  struct Source {
    KeyNumber latest = 0;  // of its closed keys
    KeyNumber open = 0;    // and of those that are held of its others
    Instant heard_at = kLongAgo;
    int tellings_left = 0;
    Instant tell_at = kNever;
    KeyNumber wanted = 0;
    Instant wanted_until = kLongAgo;
    Instant ask_at = kNever;
    size_t rounds = 0;
  };

  void announce(Instant now, RunTag run, KeyNumber number);
  void want(Instant now, RunTag run, KeyNumber number, Duration wait);
  void tell(Instant now, RunTag run, Source& source);
  void ask(Instant now, RunTag run, Source& source);
  void answer(Instant now, Peer from, const ClosedKeyWant& want);
  std::optional<Peer> next_hop(RunTag run, bool goes_direct) const;

  const DeliveryContext& context_;
  const Delivery& delivery_;
  const meeting::Meeting& meeting_;
  const KeyRing& ring_;
  std::map<RunTag, Source> sources_;
  Instant wake_at_ = kNever;
  Allowance sealing_;
};

}  // namespace tidemesh
