#include "wire/aead.h"

#include "base/check.h"

namespace tidemesh {
namespace {

// Four zeros and then the counter, high byte first, as Noise lays it out for AES-GCM.
Gcm::Iv iv_of(uint64_t nonce) {
  Gcm::Iv iv{};
  for (size_t i = 0; i < sizeof nonce; ++i) iv[iv.size() - 1 - i] = static_cast<uint8_t>(nonce >> (8 * i));
  return iv;
}

}  // namespace

[[gnu::weak]] std::unique_ptr<Gcm> make_gcm(ByteView key) { return make_openssl_gcm(key); }

Aead::Aead(const Key& key) : gcm_(make_gcm(key)) {}

void Aead::seal(uint64_t nonce, ByteView associated, MutableBytes message) {
  TM_CHECK(message.size() >= kTagBytes);
  gcm_->encrypt(iv_of(nonce), associated, message.first(message.size() - kTagBytes),
                message.last<kTagBytes>());
}

void Aead::mask(uint64_t nonce, MutableBytes text) {
  std::array<uint8_t, kTagBytes> unused;
  gcm_->encrypt(iv_of(nonce), {}, text, unused);
}

std::optional<MutableBytes> Aead::open(uint64_t nonce, ByteView associated, MutableBytes message) {
  if (message.size() < kTagBytes) return std::nullopt;
  const MutableBytes text = message.first(message.size() - kTagBytes);
  if (!gcm_->decrypt(iv_of(nonce), associated, text, message.last<kTagBytes>())) return std::nullopt;
  return text;
}

}  // namespace tidemesh
