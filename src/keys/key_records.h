#pragma once

#include <variant>

#include "audience/sealed.h"
#include "keys/media_key.h"
#include "relay/key_carrier.h"

// The key records, as docs/protocol.md lays them out.
namespace tidemesh {

// Of one run, in order. There is at least one.
struct GivenKeys {
  std::vector<MediaKey> keys;
};

struct KeyReceipt {
  RunTag run{};
  KeyNumber number = 0;                     // of the last that was given
  std::vector<meeting::EntryId> lacking{};  // the orders without which its sender cannot pass that on
};

struct KeyWant {
  RunTag run{};
  KeyNumber number = 0;
};

// To subscribers: there is such a key, but this node lacks the orders to pass it on.
struct KeyWithheld {
  RunTag run{};
  KeyNumber number = 0;
};

// To subscribers: the latest key is for a closed audience, whose nodes must ask for it.
struct ClosedKey {
  RunTag run{};
  KeyNumber number = 0;
};

struct ClosedKeyWant {
  static constexpr size_t kMostHops = 8;

  RunTag run{};
  PeerId listener;                 // the asker's own user, or its guest
  std::vector<RunTag> way_back{};  // the asker first. Whoever passes it on adds the one that it came from.
};

struct SealedKeys {
  RunTag run{};
  std::vector<RunTag> way_back{};  // what is left of it
  audience::Sealed keys{};
};

using KeyRecord =
    std::variant<GivenKeys, KeyReceipt, KeyWant, KeyWithheld, ClosedKey, ClosedKeyWant, SealedKeys>;

Bytes encode(const KeyRecord& record);
std::optional<KeyRecord> read_key_record(Reader& in);

}  // namespace tidemesh
