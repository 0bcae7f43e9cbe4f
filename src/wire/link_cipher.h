#pragma once

#include <memory>

#include "wire/keys.h"

struct evp_cipher_ctx_st;

namespace tidemesh {

// AES-256-GCM under one key, with Noise's nonces. The key schedule is kept, and nothing is allocated per
// message.
class LinkCipher {
 public:
  static constexpr size_t kTagBytes = 16;

  explicit LinkCipher(const Key& key);

  // Both work in place on `message`, whose last kTagBytes are the tag. A nonce must never be sealed with
  // twice.
  void seal(uint64_t nonce, ByteView header, MutableBytes message);
  // False if it is not authentic, and `message` is then rubbish.
  bool open(uint64_t nonce, ByteView header, MutableBytes message);

 private:
  void transform(bool sealing, uint64_t nonce, ByteView header, MutableBytes text);

  struct Free {
    void operator()(evp_cipher_ctx_st* context) const;
  };
  std::unique_ptr<evp_cipher_ctx_st, Free> context_;
};

}  // namespace tidemesh
