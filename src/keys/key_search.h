#pragma once

#include "keys/key_records.h"
#include "keys/key_ring.h"
#include "relay/delivery.h"

namespace tidemesh {

// Asks other members for keys that an upstream has not given. One that has missed an order can send frames
// and no key, and so can a cheat.
class KeySearch {
 public:
  KeySearch(const DeliveryContext& context, const Delivery& delivery, const KeyRing& ring)
      : context_(context), delivery_(delivery), ring_(ring) {}

  // Unless that key is held.
  void look_for(Instant now, const PeerId& source, StreamId stream, KeyNumber number);
  // Call every few tens of milliseconds.
  void handle_timeout(Instant now);

 private:
  struct Search {
    PeerId source;
    StreamId stream{};
    KeyNumber number = 0;
    Instant needed_at;
    Instant next_at = kLongAgo;
    int rounds = 0;
  };

  void ask(Instant now, Search& search);
  std::vector<Peer> whom_to_ask(Instant now, const Search& search);

  const DeliveryContext& context_;
  const Delivery& delivery_;
  const KeyRing& ring_;
  std::map<RunTag, Search> searches_;
};

}  // namespace tidemesh
