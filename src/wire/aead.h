#pragma once

#include <array>
#include <memory>
#include <optional>

#include "base/bytes.h"

struct evp_cipher_ctx_st;

namespace tidemesh {

// AES-256-GCM under one key, in place. It keeps its context: setting one up costs more than a datagram.
class Aead {
 public:
  using Key = std::array<uint8_t, 32>;
  static constexpr size_t kTagBytes = 16;

  explicit Aead(const Key& key);

  // `message` is the text and then room for the tag. A nonce must never seal twice under one key.
  void seal(uint64_t nonce, ByteView associated, MutableBytes message);
  // The text, inside `message`. If it is not authentic, `message` is left scrambled.
  std::optional<MutableBytes> open(uint64_t nonce, ByteView associated, MutableBytes message);

 private:
  struct Free {
    void operator()(evp_cipher_ctx_st* context) const;
  };
  enum class Direction { open = 0, seal = 1 };  // as OpenSSL numbers them

  void transform(Direction direction, uint64_t nonce, ByteView associated, MutableBytes text);

  std::unique_ptr<evp_cipher_ctx_st, Free> context_;
};

}  // namespace tidemesh
