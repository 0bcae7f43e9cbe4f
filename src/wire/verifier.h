#pragma once

#include <memory>

#include "wire/curve_sum.h"
#include "wire/keys.h"

namespace tidemesh {

// What is signed for a long text: the heading, and then the text's SHA-256.
Bytes statement_of(ByteView heading, ByteView text);

// Checks many Ed25519 signatures (RFC 8032) by one key, in a tenth of the time that libsodium takes, from a
// table of the key's multiples. Making that takes as long as twenty of libsodium's checks, and 150 kB.
// The verdicts are libsodium's, except that a key outside the curve's main subgroup signs nothing at all.
class Verifier {
 public:
  explicit Verifier(const PeerId& signer, curve25519::Sum sum = curve25519::sums().front());
  virtual ~Verifier();

  bool signed_message(ByteView message, const Signature& signature) const;
  virtual bool signed_text(ByteView heading, ByteView text, const Signature& signature) const {
    return signed_message(statement_of(heading, text), signature);
  }

 private:
  struct Table;
  PeerId signer_;
  curve25519::Sum sum_;
  std::unique_ptr<const Table> table_;
};

// A new one, unless the program defines this itself, as the lab does to share them between its nodes.
std::shared_ptr<const Verifier> make_verifier(const PeerId& signer);

}  // namespace tidemesh
