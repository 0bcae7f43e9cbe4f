#include "wire/aead.h"

#include <openssl/evp.h>

#include "base/check.h"

namespace tidemesh {

void Aead::Free::operator()(EVP_CIPHER_CTX* context) const { EVP_CIPHER_CTX_free(context); }

Aead::Aead(const Key& key) : context_(EVP_CIPHER_CTX_new()) {
  TM_CHECK(context_ && EVP_EncryptInit_ex(context_.get(), EVP_aes_256_gcm(), nullptr, key.data(), nullptr));
}

void Aead::seal(uint64_t nonce, ByteView associated, MutableBytes message) {
  TM_CHECK(message.size() >= kTagBytes);
  transform(Direction::seal, nonce, associated, message.first(message.size() - kTagBytes));
  uint8_t* tag = message.last(kTagBytes).data();
  int written = 0;
  TM_CHECK(EVP_CipherFinal_ex(context_.get(), tag, &written));
  TM_CHECK(EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_GET_TAG, kTagBytes, tag));
}

std::optional<MutableBytes> Aead::open(uint64_t nonce, ByteView associated, MutableBytes message) {
  if (message.size() < kTagBytes) return std::nullopt;
  const MutableBytes text = message.first(message.size() - kTagBytes);
  transform(Direction::open, nonce, associated, text);
  uint8_t* tag = message.last(kTagBytes).data();
  int written = 0;
  TM_CHECK(EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_SET_TAG, kTagBytes, tag));
  if (!EVP_CipherFinal_ex(context_.get(), tag, &written)) return std::nullopt;
  return text;
}

void Aead::transform(Direction direction, uint64_t nonce, ByteView associated, MutableBytes text) {
  // Four zeros and then the counter, high byte first, as Noise lays it out for AES-GCM.
  std::array<uint8_t, 12> iv{};
  for (size_t i = 0; i < sizeof nonce; ++i) iv[iv.size() - 1 - i] = static_cast<uint8_t>(nonce >> (8 * i));
  TM_CHECK(
      EVP_CipherInit_ex(context_.get(), nullptr, nullptr, nullptr, iv.data(), static_cast<int>(direction)));
  const auto feed = [&](ByteView in, uint8_t* out) {
    int written = 0;
    if (!in.empty())
      TM_CHECK(EVP_CipherUpdate(context_.get(), out, &written, in.data(), static_cast<int>(in.size())));
  };
  feed(associated, nullptr);
  feed(text, text.data());
}

}  // namespace tidemesh
