// Hundreds of simulated nodes check the same frame, with the same answer. So they share one table for each
// source, and remember what was found good. Only the lab is linked this way, and no node can tell.

#include <xxhash.h>

#include <atomic>
#include <map>
#include <mutex>

#include "wire/verifier.h"

extern "C" const bool tidemesh_shares_verifiers = true;

namespace tidemesh {
namespace {

class SharedVerifier : public Verifier {
 public:
  using Verifier::Verifier;

  bool signed_text(ByteView heading, ByteView text, const Signature& signature) const override {
    uint64_t hash = 0;
    for (const ByteView part : {heading, text, ByteView{signature}}) {
      hash = XXH3_64bits_withSeed(part.data(), part.size(), hash);
    }
    std::atomic<uint64_t>& place = good_[hash % good_.size()];
    if (place.load(std::memory_order_relaxed) == hash) return true;
    if (!Verifier::signed_text(heading, text, signature)) return false;
    place.store(hash, std::memory_order_relaxed);
    return true;
  }

 private:
  mutable std::array<std::atomic<uint64_t>, 256> good_{};
};

}  // namespace

std::shared_ptr<const Verifier> make_verifier(const PeerId& signer) {
  static std::mutex mutex;
  static std::map<PeerId, std::weak_ptr<const Verifier>> made;
  const std::lock_guard lock{mutex};
  if (auto known = made[signer].lock()) return known;
  std::erase_if(made, [](const auto& entry) { return entry.second.expired(); });
  const auto verifier = std::make_shared<SharedVerifier>(signer);
  made[signer] = verifier;
  return verifier;
}

}  // namespace tidemesh
