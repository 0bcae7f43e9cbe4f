#include "wire/link_cipher.h"

#include <openssl/evp.h>

#include "base/check.h"

namespace tidemesh {

void LinkCipher::Free::operator()(evp_cipher_ctx_st* context) const { EVP_CIPHER_CTX_free(context); }

LinkCipher::LinkCipher(const Key& key) : context_(EVP_CIPHER_CTX_new()) {
  TM_CHECK(context_ &&
           EVP_EncryptInit_ex(context_.get(), EVP_aes_256_gcm(), nullptr, key.data(), nullptr) == 1);
}

void LinkCipher::transform(bool sealing, uint64_t nonce, ByteView header, MutableBytes text) {
  std::array<uint8_t, 12> iv{};
  const uint64_t big_endian = __builtin_bswap64(nonce);
  std::memcpy(iv.data() + 4, &big_endian, sizeof big_endian);
  int written = 0;
  TM_CHECK(EVP_CipherInit_ex(context_.get(), nullptr, nullptr, nullptr, iv.data(), sealing) == 1);
  TM_CHECK(EVP_CipherUpdate(context_.get(), nullptr, &written, header.data(),
                            static_cast<int>(header.size())) == 1);
  TM_CHECK(EVP_CipherUpdate(context_.get(), text.data(), &written, text.data(),
                            static_cast<int>(text.size())) == 1);
}

void LinkCipher::seal(uint64_t nonce, ByteView header, MutableBytes message) {
  TM_CHECK(message.size() >= kTagBytes);
  uint8_t* tag = message.last(kTagBytes).data();
  transform(true, nonce, header, message.first(message.size() - kTagBytes));
  int written = 0;
  TM_CHECK(EVP_CipherFinal_ex(context_.get(), tag, &written) == 1);
  TM_CHECK(EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_GET_TAG, kTagBytes, tag) == 1);
}

bool LinkCipher::open(uint64_t nonce, ByteView header, MutableBytes message) {
  if (message.size() < kTagBytes) return false;
  uint8_t* tag = message.last(kTagBytes).data();
  transform(false, nonce, header, message.first(message.size() - kTagBytes));
  int written = 0;
  return EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_SET_TAG, kTagBytes, tag) == 1 &&
         EVP_CipherFinal_ex(context_.get(), tag, &written) == 1;
}

}  // namespace tidemesh
