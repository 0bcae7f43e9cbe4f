#include "wire/gcm.h"

#if __has_include(<intel-ipsec-mb.h>)  // it exists for x86-64 only

#include <intel-ipsec-mb.h>
#include <sodium.h>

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
  explicit IpsecGcm(const Key& key) { IMB_AES256_GCM_PRE(functions(), key.data(), &keys_); }
  ~IpsecGcm() override { sodium_memzero(&keys_, sizeof keys_); }

  void encrypt(const Iv& iv, ByteView associated, MutableBytes text, Tag tag) override {
    gcm_context_data scratch;
    IMB_AES256_GCM_ENC(functions(), &keys_, &scratch, text.data(), text.data(), text.size(), iv.data(),
                       associated.data(), associated.size(), tag.data(), tag.size());
  }

  bool decrypt(const Iv& iv, ByteView associated, MutableBytes text, Tag tag) override {
    gcm_context_data scratch;
    // Should the library ever refuse its arguments, what is left here does not match.
    std::array<uint8_t, Tag::extent> due{static_cast<uint8_t>(~tag[0])};
    IMB_AES256_GCM_DEC(functions(), &keys_, &scratch, text.data(), text.data(), text.size(), iv.data(),
                       associated.data(), associated.size(), due.data(), due.size());
    return crypto_verify_16(due.data(), tag.data()) == 0;
  }

  void prefetch_keys() const override { prefetch(keys_); }

 private:
  alignas(64) gcm_key_data keys_;
};

}  // namespace

std::unique_ptr<Gcm> make_ipsec_gcm(const Gcm::Key& key) {
  return functions() ? std::make_unique<IpsecGcm>(key) : nullptr;
}

}  // namespace tidemesh

#else

std::unique_ptr<tidemesh::Gcm> tidemesh::make_ipsec_gcm(const Gcm::Key&) { return nullptr; }

#endif
