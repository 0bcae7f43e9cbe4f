#include "wire/gcm.h"

#if __has_include(<intel-ipsec-mb.h>)  // it exists for x86-64 only

#include <intel-ipsec-mb.h>
#include <sodium.h>

#include "base/check.h"
#include "base/prefetch.h"

namespace tidemesh {
namespace {

// The library's table of the functions that suit this processor. It never changes once made.
IMB_MGR* functions() {
  static IMB_MGR* const table = [] {
    IMB_MGR* made =
        __builtin_cpu_supports("aes") && __builtin_cpu_supports("pclmul") && __builtin_cpu_supports("sse4.2")
            ? alloc_mb_mgr(0)
            : nullptr;
    if (made) init_mb_mgr_auto(made, nullptr);
    return made;
  }();
  return table;
}

class IpsecGcm final : public Gcm {
 public:
  explicit IpsecGcm(ByteView key)
      : encrypt_(key.size() == 32 ? functions()->gcm256_enc : functions()->gcm128_enc),
        decrypt_(key.size() == 32 ? functions()->gcm256_dec : functions()->gcm128_dec) {
    TM_CHECK(key.size() == 32 || key.size() == 16);
    (key.size() == 32 ? functions()->gcm256_pre : functions()->gcm128_pre)(key.data(), &keys_);
  }
  ~IpsecGcm() override { sodium_memzero(&keys_, sizeof keys_); }

  void encrypt(const Iv& iv, ByteView associated, MutableBytes text, Tag tag) override {
    gcm_context_data scratch;
    encrypt_(&keys_, &scratch, text.data(), text.data(), text.size(), iv.data(), associated.data(),
             associated.size(), tag.data(), tag.size());
  }

  bool decrypt(const Iv& iv, ByteView associated, MutableBytes text, Tag tag) override {
    gcm_context_data scratch;
    // Should the library ever refuse its arguments, what is left here does not match.
    std::array<uint8_t, Tag::extent> due{static_cast<uint8_t>(~tag[0])};
    decrypt_(&keys_, &scratch, text.data(), text.data(), text.size(), iv.data(), associated.data(),
             associated.size(), due.data(), due.size());
    return crypto_verify_16(due.data(), tag.data()) == 0;
  }

  void prefetch_keys() const override { prefetch(keys_); }

 private:
  aes_gcm_enc_dec_t encrypt_;
  aes_gcm_enc_dec_t decrypt_;
  alignas(64) gcm_key_data keys_;
};

}  // namespace

std::unique_ptr<Gcm> make_ipsec_gcm(ByteView key) {
  return functions() ? std::make_unique<IpsecGcm>(key) : nullptr;
}

}  // namespace tidemesh

#else

std::unique_ptr<tidemesh::Gcm> tidemesh::make_ipsec_gcm(ByteView) { return nullptr; }

#endif
