#pragma once

#include <deque>

#include "base/datagram.h"
#include "base/time.h"

namespace tidemesh {

// Opens this node's NAT to guests that are dialling it, by sending each a datagram of one byte.
//
// The address is another member's word, so it may be a stranger's. A punch is therefore smaller than the
// message that asks for it, says nothing that the asker chose, and is rationed whoever asks.
class HolePuncher {
 public:
  // `own` is where this node is seen.
  void punch(Instant now, const Address& own, const Address& guest);
  bool has_transmit() const { return unsent_ > 0; }
  bool poll_transmit(Datagram& out);

 private:
  struct Punch {
    Instant at;
    Address to;
  };

  std::deque<Punch> latest_;  // the newest first
  size_t unsent_ = 0;         // of those
};

}  // namespace tidemesh
