#pragma once

#include "meeting/keeping/kinds.h"

// What any node says to learn how far the keepers' chain goes now. Both pass from link to link.
namespace tidemesh::meeting {

// A chair's node, or the host of a guest who chairs, asks that no more ballots count on that question.
struct StopRequest {
  EntryId question = 0;
  PeerId by;
  Signature signature{};

  Bytes signed_part(const Key& meeting) const;
  static void fields(auto& code, auto& m) { code(Fixed{m.question}, m.by, m.signature); }
};

struct AskHead {
  uint64_t nonce = 0;
  bool is_wide = false;  // it goes to all gossip partners, and not only towards the leader
  std::vector<StopRequest> stop{};

  static void fields(auto& code, auto& m) {
    code(Fixed{m.nonce}, m.is_wide, m.stop);
    code.require(m.stop.size() <= 1);
  }
};

// The leader's word: after it had heard those nonces, a majority showed that no later block was decided.
struct Head {
  static constexpr size_t kMostNonces = 64;

  std::vector<uint64_t> nonces;
  uint64_t number = 0;
  keepers::Digest digest = 0;
  PeerId leader{};
  Signature signature{};

  Bytes signed_part(const Key& meeting) const;
  static void fields(auto& code, auto& m) {
    code(m.nonces, m.number, Fixed{m.digest}, m.leader, m.signature);
    code.require(m.nonces.size() <= kMostNonces);
  }
};

}  // namespace tidemesh::meeting
