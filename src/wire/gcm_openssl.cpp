#include <openssl/evp.h>

#include "base/check.h"
#include "wire/gcm.h"

namespace tidemesh {
namespace {

class OpensslGcm final : public Gcm {
 public:
  explicit OpensslGcm(ByteView key) {
    TM_CHECK(key.size() == 32 || key.size() == 16);
    const EVP_CIPHER* cipher = key.size() == 32 ? EVP_aes_256_gcm() : EVP_aes_128_gcm();
    TM_CHECK(context_ && EVP_EncryptInit_ex(context_.get(), cipher, nullptr, key.data(), nullptr));
  }

  void encrypt(const Iv& iv, ByteView associated, MutableBytes text, Tag tag) override {
    transform(Direction::encrypt, iv, associated, text);
    int written = 0;
    TM_CHECK(EVP_CipherFinal_ex(context_.get(), tag.data(), &written));
    TM_CHECK(EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_GET_TAG, Tag::extent, tag.data()));
  }

  bool decrypt(const Iv& iv, ByteView associated, MutableBytes text, Tag tag) override {
    transform(Direction::decrypt, iv, associated, text);
    int written = 0;
    TM_CHECK(EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_SET_TAG, Tag::extent, tag.data()));
    return EVP_CipherFinal_ex(context_.get(), tag.data(), &written) > 0;
  }

 private:
  enum class Direction { decrypt = 0, encrypt = 1 };  // as OpenSSL numbers them

  void transform(Direction direction, const Iv& iv, ByteView associated, MutableBytes text) {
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

  std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context_{EVP_CIPHER_CTX_new(),
                                                                           EVP_CIPHER_CTX_free};
};

}  // namespace

std::unique_ptr<Gcm> make_openssl_gcm(ByteView key) { return std::make_unique<OpensslGcm>(key); }

}  // namespace tidemesh
