#pragma once

#include <array>
#include <list>

#include "phone/libre.h"

namespace tidemesh::phone {

// Encrypts one RTP socket under keys that are swapped in the SDP (RFC 4568). Nothing passes until they are.
class SecureRtp {
 public:
  // A master key and its salt.
  using KeyMaterial = std::array<uint8_t, 30>;
  struct Crypto {
    std::string tag;
    srtp_suite suite;
    KeyMaterial key;
  };

  // The first of the other side's that can be used.
  static std::optional<Crypto> choose(const sdp_media* media);

  Result<> open(struct rtp_sock* socket, sdp_media* media);
  // Whoever takes a call over cannot know how often its sequence numbers have wrapped, and so needs a key
  // under which they have not (RFC 4568, 7.1.4). It is in the next SDP, and in use from the next agree().
  void renew_key();
  bool is_new(const Crypto& other) const;
  Result<> agree(const Crypto& other);

 private:
  struct Source {
    uint32_t ssrc;
    Owned<srtp> context{};
    // Authentic packets, from its first to its latest, and never half of a round of numbers apart.
    std::vector<std::pair<uint16_t, Bytes>> trail{};
  };

  void state_own_key();
  bool encrypt(int* error, sa* to, mbuf* packet);
  bool decrypt(sa* from, mbuf* packet);
  bool take(Source& source, uint16_t number, mbuf* packet) const;
  bool begin_context(Source& source) const;

  sdp_media* media_ = nullptr;
  KeyMaterial own_key_{};
  bool is_own_key_new_ = true;
  std::optional<Crypto> other_;
  Owned<srtp> outgoing_;
  std::list<Source> sources_;  // the one that was heard last is first
  Owned<udp_helper> helper_;
};

}  // namespace tidemesh::phone
