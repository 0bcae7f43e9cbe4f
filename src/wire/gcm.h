#pragma once

#include <array>
#include <memory>

#include "base/bytes.h"

namespace tidemesh {

// AES-GCM under one key of 32 or 16 bytes, in place, from any of several makers that give the same bytes.
class Gcm {
 public:
  using Key = std::array<uint8_t, 32>;  // as between members
  using Iv = std::array<uint8_t, 12>;
  using Tag = std::span<uint8_t, 16>;

  virtual ~Gcm() = default;
  virtual void encrypt(const Iv& iv, ByteView associated, MutableBytes text, Tag tag) = 0;
  // False if the text is not authentic.
  virtual bool decrypt(const Iv& iv, ByteView associated, MutableBytes text, Tag tag) = 0;
  virtual void prefetch_keys() const {}
};

// Intel's IPsec library, which seals a datagram in a quarter of OpenSSL 3's time (journal/cpu.md).
// Null if this processor lacks the AES instructions that it needs.
std::unique_ptr<Gcm> make_ipsec_gcm(ByteView key);
// Runs on any processor.
std::unique_ptr<Gcm> make_openssl_gcm(ByteView key);

// The one that the protocol uses: OpenSSL's, unless the program defines this itself, as the daemon and the
// lab do. Intel's writes to one global variable in every call, which the simulator's threads would fight
// over.
std::unique_ptr<Gcm> make_gcm(ByteView key);

}  // namespace tidemesh
