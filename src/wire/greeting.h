#pragma once

#include <variant>

#include "base/datagram.h"
#include "base/time.h"
#include "wire/keys.h"
#include "wire/session.h"

namespace tidemesh {

// Shows that whoever sends a hello can lately receive at the address that it comes from.
using Cookie = std::array<uint8_t, 16>;

// Nodes link only to those of the same version, since another could not obey the chairs' orders. Knocks and
// answers keep their layout in all versions, so that each end can tell its user. Up to 0.2.0 it was 0.
inline constexpr uint8_t kWireVersion = 6;

// Stands for whoever lives at a door.
inline constexpr RunTag kAnyRun{};

// Asks for an Answer. A member that it is not meant for passes it on, which is how holes are punched.
struct Knock {
  RunTag from{};
  RunTag to{};
  Instant sent_at;
  uint8_t version = kWireVersion;

  // One that names its target twice comes from a port that nobody listens at. It only shows that it arrives.
  bool is_dial_back() const { return from == to; }
};

void write_knock(Writer& out, const Knock& knock);
Knock read_knock(Reader& in);

// Costs its sender no state and is no longer than the knock.
struct Answer {
  RunTag from{};
  RunTag to{};
  Instant knocked_at;      // the knock's own sent_at
  bool passed_on = false;  // the knock came by way of another member
  Address seen;            // where the knock came from
  Cookie cookie{};
  Key door_key{};  // an X25519 key that its sender throws away within seconds, to hide a hello under
  uint8_t version = kWireVersion;
};

struct Hello {
  RunTag from{};
  Slot slot{};  // the initiator's
  Cookie cookie{};
  Bytes noise;
};

struct Welcome {
  Slot slot{};  // the hello's
  Bytes noise;
};

// The datagrams that come before a link has keys, in their order.
using Greeting = std::variant<Knock, Answer, Hello, Welcome>;

// Every greeting ends with a MAC under the meeting's secret, so a stranger's costs one hash to refuse.
class GreetingSeal {
 public:
  explicit GreetingSeal(const Seed& meeting_secret);

  struct Opened {
    Greeting greeting;
    uint64_t fingerprint;  // the same only for a copy
  };

  // `salt` tells apart greetings that are otherwise alike.
  void seal(const Greeting& greeting, uint16_t salt, Datagram& out) const;
  std::optional<Opened> open(ByteView datagram) const;

 private:
  Key key_;
};

}  // namespace tidemesh
