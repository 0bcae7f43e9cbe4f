#pragma once

#include <array>

#include "phone/libre.h"

namespace tidemesh::phone {

// Encrypts one RTP socket under keys that are swapped in the SDP (RFC 4568). Nothing passes until they are.
class SecureRtp {
 public:
  Result<> open(struct rtp_sock* socket, sdp_media* media);
  // After each SDP of the other side.
  Result<> agree();

 private:
  // A master key and its salt.
  using KeyMaterial = std::array<uint8_t, 30>;

  void state_own_key(std::string_view tag, srtp_suite suite);
  bool take_offer(const char* name, const char* value);
  bool encrypt(int* error, sa* to, mbuf* packet);
  bool decrypt(sa* from, mbuf* packet);

  sdp_media* media_ = nullptr;
  KeyMaterial own_key_{};
  KeyMaterial other_key_{};
  std::optional<srtp_suite> suite_;
  Owned<srtp> outgoing_;
  Owned<srtp> incoming_;
  Owned<udp_helper> helper_;
};

}  // namespace tidemesh::phone
