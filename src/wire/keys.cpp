#include "wire/keys.h"

#include <sodium.h>

#include "base/check.h"

namespace tidemesh {
namespace {

// libsodium picks its fastest code for this processor when it is first started.
void start_sodium() {
  static const bool started = sodium_init() >= 0;
  TM_CHECK(started);
}

}  // namespace

Key derive_key(const Seed& secret, std::string_view purpose) {
  start_sodium();
  Key key;
  crypto_generichash(key.data(), key.size(), reinterpret_cast<const uint8_t*>(purpose.data()), purpose.size(),
                     secret.data(), secret.size());
  return key;
}

Mac mac_of(const Key& key, ByteView message) {
  Mac mac;
  crypto_generichash(mac.data(), mac.size(), message.data(), message.size(), key.data(), key.size());
  return mac;
}

bool same_secret(ByteView a, ByteView b) {
  return a.size() == b.size() && sodium_memcmp(a.data(), b.data(), a.size()) == 0;
}

Key SecretSource::next() {
  const Key secret = derive_key(state_, "secret");
  state_ = derive_key(state_, "next");
  return secret;
}

uint64_t SecretSource::next_u64() {
  const Key secret = next();
  return Reader{secret}.u64();
}

ExchangeKeys ExchangeKeys::from_secret(const Key& secret) {
  start_sodium();
  ExchangeKeys keys{.secret = secret};
  TM_CHECK(crypto_scalarmult_base(keys.shown.data(), secret.data()) == 0);
  return keys;
}

std::optional<Key> ExchangeKeys::agree(const Key& other_shown) const {
  Key shared;
  if (crypto_scalarmult(shared.data(), secret.data(), other_shown.data()) != 0) return std::nullopt;
  return shared;
}

Identity::Identity(const Seed& seed) {
  start_sodium();
  crypto_sign_seed_keypair(id_.key.data(), signing_key_.data(), seed.data());
  Key secret;
  crypto_sign_ed25519_sk_to_curve25519(secret.data(), signing_key_.data());
  exchange_keys_ = ExchangeKeys::from_secret(secret);
}

Signature Identity::sign(ByteView message) const {
  Signature signature;
  crypto_sign_detached(signature.data(), nullptr, message.data(), message.size(), signing_key_.data());
  return signature;
}

bool is_signed_by(const PeerId& id, ByteView message, const Signature& signature) {
  return crypto_sign_verify_detached(signature.data(), message.data(), message.size(), id.key.data()) == 0;
}

std::optional<Key> exchange_key_of(const PeerId& id) {
  Key key;
  if (crypto_sign_ed25519_pk_to_curve25519(key.data(), id.key.data()) != 0) return std::nullopt;
  return key;
}

bool is_exchange_key_of(const PeerId& id, const Key& shown) { return exchange_key_of(id) == shown; }

}  // namespace tidemesh
