// Every simulated member checks every other's announcements, so one signature is checked hundreds of times
// over, with the same answer. The linker sends libsodium's check here (--wrap), which remembers
// what was found good. Only the lab is linked this way, and no node can tell.

#include <sodium.h>
#include <xxhash.h>

#include <array>
#include <atomic>

#include "base/bytes.h"

extern "C" decltype(crypto_sign_verify_detached) __real_crypto_sign_verify_detached;

extern "C" int __wrap_crypto_sign_verify_detached(const unsigned char* signature,
                                                  const unsigned char* message, unsigned long long size,
                                                  const unsigned char* key) {
  constexpr size_t kRemembered = 1 << 18;
  static std::array<std::atomic<uint64_t>, kRemembered> good;

  tidemesh::Bytes claim(signature, signature + crypto_sign_BYTES);
  tidemesh::Writer writer{claim};
  writer.bytes({key, crypto_sign_PUBLICKEYBYTES});
  writer.bytes({message, static_cast<size_t>(size)});
  const uint64_t hash = XXH3_64bits(claim.data(), claim.size());

  std::atomic<uint64_t>& place = good[hash % kRemembered];
  if (place.load(std::memory_order_relaxed) == hash) return 0;
  const int verdict = __real_crypto_sign_verify_detached(signature, message, size, key);
  if (verdict == 0) place.store(hash, std::memory_order_relaxed);
  return verdict;
}
