#include "wire/noise.h"

#include <sodium.h>

#include <algorithm>

#include "wire/aead.h"

namespace tidemesh {
namespace {

// Exactly as long as a hash, so the specification takes it as the first one.
constexpr std::string_view kProtocol = "Noise_IXpsk0_25519_AESGCM_SHA256";
static_assert(kProtocol.size() == sizeof(Key));

Key hmac(const Key& key, ByteView message) {
  Key result;
  crypto_auth_hmacsha256(result.data(), message.data(), message.size(), key.data());
  return result;
}

template <size_t kCount>
std::array<Key, kCount> hkdf(const Key& chaining_key, ByteView material) {
  const Key extracted = hmac(chaining_key, material);
  std::array<Key, kCount> outputs;
  Bytes input;
  for (size_t i = 0; i < kCount; ++i) {
    input.push_back(static_cast<uint8_t>(i + 1));
    outputs[i] = hmac(extracted, input);
    input.assign(outputs[i].begin(), outputs[i].end());
  }
  return outputs;
}

}  // namespace

Noise::Noise(const Key& pre_shared, ByteView prologue, const ExchangeKeys& own_static) : static_(own_static) {
  std::ranges::copy(kProtocol, hash_.begin());
  chaining_key_ = hash_;
  mix_hash(prologue);
  const auto [chaining_key, hashed, key] = hkdf<3>(chaining_key_, pre_shared);
  chaining_key_ = chaining_key;
  mix_hash(hashed);
  key_ = key;
}

Bytes Noise::write_hello(const Key& ephemeral_secret, ByteView payload) {
  initiator_ = true;
  Bytes message;
  write_ephemeral(ephemeral_secret, message);
  encrypt(static_.shown, message);
  encrypt(payload, message);
  return message;
}

Key Noise::ephemeral_of(ByteView hello) {
  Key key{};
  Reader{hello}.fill(key);
  return key;
}

std::optional<Bytes> Noise::read_hello(ByteView message) {
  Reader in{message};
  read_ephemeral(in);
  if (!read_static(in)) return std::nullopt;
  return decrypt(in.rest());
}

std::optional<Bytes> Noise::write_welcome(const Key& ephemeral_secret, ByteView payload) {
  Bytes message;
  write_ephemeral(ephemeral_secret, message);
  if (!mix_agreement(ephemeral_, remote_ephemeral_) || !mix_agreement(ephemeral_, remote_static_))
    return std::nullopt;
  encrypt(static_.shown, message);
  if (!mix_agreement(static_, remote_ephemeral_)) return std::nullopt;
  encrypt(payload, message);
  return message;
}

std::optional<Bytes> Noise::read_welcome(ByteView message) {
  Reader in{message};
  read_ephemeral(in);
  if (!mix_agreement(ephemeral_, remote_ephemeral_) || !mix_agreement(static_, remote_ephemeral_) ||
      !read_static(in) || !mix_agreement(ephemeral_, remote_static_)) {
    return std::nullopt;
  }
  return decrypt(in.rest());
}

LinkKeys Noise::keys() const {
  const auto [from_initiator, from_responder] = hkdf<2>(chaining_key_, {});
  return initiator_ ? LinkKeys{from_initiator, from_responder} : LinkKeys{from_responder, from_initiator};
}

void Noise::mix_hash(ByteView data) {
  crypto_hash_sha256_state state;
  crypto_hash_sha256_init(&state);
  crypto_hash_sha256_update(&state, hash_.data(), hash_.size());
  crypto_hash_sha256_update(&state, data.data(), data.size());
  crypto_hash_sha256_final(&state, hash_.data());
}

void Noise::mix_key(ByteView material) {
  const auto [chaining_key, key] = hkdf<2>(chaining_key_, material);
  chaining_key_ = chaining_key;
  key_ = key;
  nonce_ = 0;
}

bool Noise::mix_agreement(const ExchangeKeys& own, const Key& remote) {
  const std::optional<Key> shared = own.agree(remote);
  if (shared) mix_key(*shared);
  return shared.has_value();
}

void Noise::write_ephemeral(const Key& secret, Bytes& message) {
  ephemeral_ = ExchangeKeys::from_secret(secret);
  Writer{message}.bytes(ephemeral_.shown);
  mix_hash(ephemeral_.shown);
  mix_key(ephemeral_.shown);
}

void Noise::read_ephemeral(Reader& message) {
  message.fill(remote_ephemeral_);
  mix_hash(remote_ephemeral_);
  mix_key(remote_ephemeral_);
}

void Noise::encrypt(ByteView plain, Bytes& message) {
  Bytes sealed(plain.size() + Aead::kTagBytes);
  std::ranges::copy(plain, sealed.begin());
  Aead{key_}.seal(nonce_++, hash_, sealed);
  mix_hash(sealed);
  Writer{message}.bytes(sealed);
}

std::optional<Bytes> Noise::decrypt(ByteView sealed) {
  Bytes plain(sealed.begin(), sealed.end());
  const std::optional<MutableBytes> text = Aead{key_}.open(nonce_++, hash_, plain);
  if (!text) return std::nullopt;
  mix_hash(sealed);
  return Bytes(text->begin(), text->end());
}

bool Noise::read_static(Reader& message) {
  const std::optional<Bytes> shown = decrypt(message.bytes(sizeof(Key) + Aead::kTagBytes));
  if (shown) std::ranges::copy(*shown, remote_static_.begin());
  return shown.has_value();
}

}  // namespace tidemesh
