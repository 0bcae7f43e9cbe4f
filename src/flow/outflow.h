#pragma once

#include <vector>

#include "base/peer.h"
#include "base/shared_bytes.h"
#include "control/redundancy.h"
#include "flow/window.h"

namespace tidemesh::flow {

// One flow as a gateway or a relay sends it to its children: each bundle, those that are asked for again, and
// combinations wherever asking would take too long.
class Outflow {
 public:
  struct Child {
    Peer peer{};
    Duration path{};        // one way
    Duration round_trip{};  // of a Nack and its answer
    Duration onward{};      // from it to its own children, and what those take off the deadline
    float loss = 0;
    Bytes seats;  // that it passes the flow on to
  };
  struct Send {
    enum class Kind : uint8_t { bundle, combination, again };
    Kind kind;
    Peer to;
    Instant expires;  // after this, none of its frames can arrive in time
    SharedBytes record;
  };

  // `gateway` is as in Bundle, and `usable` as in Redundancy. The window outlives this.
  Outflow(const Window& window, RunTag gateway, Duration usable)
      : window_(window), gateway_(gateway), usable_(usable) {}

  void set_children(std::vector<Child> children);
  // `price` is what one more typical symbol costs here.
  void set_price(Harm price) { price_ = price; }
  void set_following(Rate following) { following_ = following; }

  // These add to `out`. `awaited` is as in Bundle.
  void send(Instant now, const Held& held, uint32_t awaited, std::vector<Send>& out);
  void handle_nack(Instant now, Peer from, Number number, uint32_t awaited, std::vector<Send>& out);
  void handle_timeout(Instant now, std::vector<Send>& out);
  Instant next_wake() const { return combine_at_; }

 private:
  struct Link {
    Child child;
    Number newest = 0;     // of the bundles that a combination would help
    uint16_t exposed = 0;  // those, as in Combination::parts
    Harm at_stake = 0;     // in the ones that are in no combination yet
    Instant combine_at = kNever;
  };

  SharedBytes record_for(Instant now, const Held& held, uint32_t awaited, bool late, ByteView seats) const;
  void expose(Instant now, const Held& held, Link& link);
  void combine(Instant now, Link& link, std::vector<Send>& out);

  const Window& window_;
  const RunTag gateway_;
  const Duration usable_;
  std::vector<Link> links_;
  Harm price_ = 1;
  Rate following_;
  Instant combine_at_ = kNever;
  uint8_t seed_ = Combination::kFirstSeed;
};

}  // namespace tidemesh::flow
