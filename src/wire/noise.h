#pragma once

#include <optional>

#include "wire/keys.h"

namespace tidemesh {

struct LinkKeys {
  Key sending;
  Key receiving;
};

// One side of Noise_IXpsk0_25519_AESGCM_SHA256 (noiseprotocol.org, revision 34):
//   hello    -> psk, e, s
//   welcome  <- e, ee, se, s, es
// Reading a hello takes no public-key work, and fails without the pre-shared key. The responder knows that
// the initiator holds its static key only once a datagram sealed with the resulting keys has opened. After a
// failed read the object is spoilt, so read on a copy if a better message may yet come.
class Noise {
 public:
  Noise(const Key& pre_shared, ByteView prologue, const ExchangeKeys& own_static);

  Bytes write_hello(const Key& ephemeral_secret, ByteView payload);
  std::optional<Bytes> read_hello(ByteView message);
  std::optional<Bytes> write_welcome(const Key& ephemeral_secret, ByteView payload);
  std::optional<Bytes> read_welcome(ByteView message);

  // The initiator's ephemeral key, with which a hello begins.
  static Key ephemeral_of(ByteView hello);

  const Key& remote_static() const { return remote_static_; }
  // Only after the welcome.
  LinkKeys keys() const;

 private:
  void mix_hash(ByteView data);
  void mix_key(ByteView material);
  bool mix_agreement(const ExchangeKeys& own, const Key& remote);
  void write_ephemeral(const Key& secret, Bytes& message);
  void read_ephemeral(Reader& message);
  void encrypt(ByteView plain, Bytes& message);
  std::optional<Bytes> decrypt(ByteView sealed);
  bool read_static(Reader& message);

  Key hash_{};
  Key chaining_key_{};
  Key key_{};
  uint64_t nonce_ = 0;
  bool initiator_ = false;
  ExchangeKeys static_;
  ExchangeKeys ephemeral_;
  Key remote_static_{};
  Key remote_ephemeral_{};
};

}  // namespace tidemesh
