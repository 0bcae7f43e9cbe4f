#pragma once

#include "wire/aead.h"
#include "wire/keys.h"

namespace tidemesh {

// AES-256-GCM for one direction of a link, under a key that is renewed every kNoncesPerKey nonces. The nonce
// names the key, so the two ends exchange nothing, and a renewal can lose no datagram. Each key is a hash of
// the one before, which is forgotten one renewal later.
class RenewedAead {
 public:
  // Full datagrams then use 1/300 of TLS 1.3's limit for one key. See journal/link-keys.md.
  static constexpr uint64_t kNoncesPerKey = uint64_t{1} << 20;

  explicit RenewedAead(const Key& first);

  // As Aead's. Nonces must come in order, with none left out.
  void seal(uint64_t nonce, ByteView associated, MutableBytes message) {
    if (nonce - first_nonce_ == kNoncesPerKey) [[unlikely]]
      renew();
    current_.seal(nonce, associated, message);
  }
  // As Aead's, for a nonce of the current key or of either neighbour. Only an authentic message renews it.
  std::optional<MutableBytes> open(uint64_t nonce, ByteView associated, MutableBytes message) {
    if (nonce - first_nonce_ < kNoncesPerKey) [[likely]]
      return current_.open(nonce, associated, message);
    return open_under_neighbour(nonce, associated, message);
  }
  void prefetch() const { current_.prefetch(); }

 private:
  std::optional<MutableBytes> open_under_neighbour(uint64_t nonce, ByteView associated, MutableBytes message);
  Aead& next();
  void renew();

  Aead current_;
  uint64_t first_nonce_ = 0;  // of the current key
  struct Neighbours {
    ~Neighbours();

    Key next_key;
    std::optional<Aead> next{};  // kept once it is set up, so that forgeries cost one decryption each
    std::optional<Aead> previous{};
  };
  std::unique_ptr<Neighbours> neighbours_;  // apart, since a datagram seldom needs them
};

}  // namespace tidemesh
