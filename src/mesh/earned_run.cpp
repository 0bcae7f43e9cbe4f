#include "mesh/earned_run.h"

#include <sodium.h>

#include <cstring>

namespace tidemesh {
namespace {

// Each one more doubles the time that a node takes to start: see journal/bug-run-claimed-first.md.
constexpr int kZeros = 16;

}  // namespace

Key announcement_key_of(const Seed& meeting_secret) {
  return derive_key(meeting_secret, "tidemesh 1 announcement");
}

// With the key as part of the message, and not as the hash's own, this is one block of BLAKE2b.
std::optional<RunTag> run_earned_by(const Key& meeting, const PeerId& id, RunProof proof) {
  std::array<uint8_t, sizeof meeting + sizeof id.key + sizeof proof> message;
  std::memcpy(message.data(), meeting.data(), sizeof meeting);
  std::memcpy(message.data() + sizeof meeting, id.key.data(), sizeof id.key);
  std::memcpy(message.data() + sizeof meeting + sizeof id.key, &proof, sizeof proof);
  Mac hash;
  crypto_generichash(hash.data(), hash.size(), message.data(), message.size(), nullptr, 0);
  const uint64_t bits = Reader{hash}.u64();
  const RunTag run{static_cast<uint32_t>(bits >> kZeros & INT32_MAX)};
  return bits % (1u << kZeros) == 0 && run != RunTag{} ? std::optional{run} : std::nullopt;
}

RunProof earn_run(const Seed& meeting_secret, const PeerId& id, uint64_t start) {
  const Key meeting = announcement_key_of(meeting_secret);
  RunProof proof = start;
  while (!run_earned_by(meeting, id, proof)) ++proof;
  return proof;
}

}  // namespace tidemesh
