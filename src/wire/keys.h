#pragma once

#include <optional>
#include <string_view>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/random.h"

namespace tidemesh {

using Key = std::array<uint8_t, 32>;
using Mac = std::array<uint8_t, 16>;
using Signature = std::array<uint8_t, 64>;

// An independent key for each purpose (keyed BLAKE2b).
Key derive_key(const Seed& secret, std::string_view purpose);
Mac mac_of(const Key& key, ByteView message);
// Takes the same time wherever they differ.
bool same_secret(ByteView a, ByteView b);

// An endless supply of secrets from one seed.
class SecretSource {
 public:
  explicit SecretSource(const Seed& seed) : state_(seed) {}
  Key next();
  uint64_t next_u64();

 private:
  Key state_;
};

// An X25519 key pair.
struct ExchangeKeys {
  Key secret{};
  Key shown{};

  static ExchangeKeys from_secret(const Key& secret);
  // Nothing if the other key is one of the few that would make the result guessable.
  std::optional<Key> agree(const Key& other_shown) const;
};

// A member's Ed25519 key, and the X25519 key that corresponds to it.
class Identity {
 public:
  explicit Identity(const Seed& seed);

  const PeerId& id() const { return id_; }
  const ExchangeKeys& exchange_keys() const { return exchange_keys_; }
  Signature sign(ByteView message) const;

 private:
  PeerId id_;
  std::array<uint8_t, 64> signing_key_{};
  ExchangeKeys exchange_keys_;
};

bool is_signed_by(const PeerId& id, ByteView message, const Signature& signature);
// None if the id is no key at all.
std::optional<Key> exchange_key_of(const PeerId& id);
bool is_exchange_key_of(const PeerId& id, const Key& shown);

}  // namespace tidemesh
