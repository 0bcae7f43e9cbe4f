#pragma once

#include <optional>

#include "base/time.h"
#include "wire/session.h"

namespace tidemesh {

// What one end wants of a link. Each includes those before it.
enum class Need : uint8_t {
  none,
  loose,    // to keep it, though it may doze
  firm,     // to keep it timed
  partner,  // to gossip on it
};

// What rides on about ten of a link's datagrams a second, and is all of a keep-alive.
struct Timing {
  // The newest timing that the sender has had from the receiver.
  struct Echo {
    Instant sent_at;  // on the receiver's clock
    Duration held;    // from its arrival until this one was sent
    // A datagram that has come since the sender's last timing took this much less, and came this long ago.
    Duration quicker_by{};
    Duration quicker_held{};
  };

  Instant sent_at;  // on the sender's clock
  std::optional<Echo> echo;
  bool answer_now = false;
  Need need = Need::none;
  Duration queues{};             // on the sender's last mile, both ways together; rounded up
  bool uplink_is_clear = false;  // it has been shown idle, and none of that is on it
  bool was_always_calm = false;  // `queues` has been nothing since before the link opened
  uint8_t missing = 0;           // how many of the receiver's datagrams have not come, modulo 256

  using Packed = std::array<uint8_t, Session::kTimingBytes>;
  Packed pack() const;
  // Times are sent modulo 268 s, and echoed modulo 134, so each clock must be known to within half of that.
  static Timing unpack(ByteView packed, Instant senders_clock, Instant receivers_clock);
};

// When a datagram left, modulo 1 s. It rides on those that have no Timing, so that each is one.
struct SendStamp {
  using Packed = std::array<uint8_t, Session::kStampBytes>;
  static Packed pack(Instant sent_at);
  // The datagram must have left after `earlier`, which is on the sender's clock. The result is then never
  // later than the truth. Nothing if it seems long after.
  static std::optional<Instant> unpack(ByteView packed, Instant earlier);
};

}  // namespace tidemesh
