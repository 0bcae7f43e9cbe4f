#pragma once

#include <optional>

#include "wire/gcm.h"

namespace tidemesh {

// AES-256-GCM under one key, in place. It keeps its context: setting one up costs more than a datagram.
class Aead {
 public:
  using Key = Gcm::Key;
  static constexpr size_t kTagBytes = Gcm::Tag::extent;

  explicit Aead(const Key& key);

  // `message` is the text and then room for the tag. A nonce must never seal twice under one key.
  void seal(uint64_t nonce, ByteView associated, MutableBytes message);
  // The text, inside `message`. If it is not authentic, `message` is left scrambled.
  std::optional<MutableBytes> open(uint64_t nonce, ByteView associated, MutableBytes message);
  // The cipher's counter mode alone, which undoes itself: for a text that something else authenticates.
  void mask(uint64_t nonce, MutableBytes text);
  void prefetch() const { gcm_->prefetch_keys(); }

 private:
  std::unique_ptr<Gcm> gcm_;
};

}  // namespace tidemesh
