// Every simulated member checks every other's announcements, so one signature is checked hundreds of times
// over, with the same answer. The linker sends libsodium's check here (--wrap), where each thread remembers
// what it found good. Only the lab is linked this way, and no node can tell.

#include <sodium.h>
#include <xxhash.h>

#include <vector>

#include "base/bytes.h"

extern "C" decltype(crypto_sign_verify_detached) __real_crypto_sign_verify_detached;

extern "C" int __wrap_crypto_sign_verify_detached(const unsigned char* signature,
                                                  const unsigned char* message, unsigned long long size,
                                                  const unsigned char* key) {
  constexpr size_t kRemembered = 1 << 15;
  thread_local std::vector<XXH128_hash_t> good(kRemembered);

  tidemesh::Bytes claim(signature, signature + crypto_sign_BYTES);
  tidemesh::Writer writer{claim};
  writer.bytes({key, crypto_sign_PUBLICKEYBYTES});
  writer.bytes({message, static_cast<size_t>(size)});
  const XXH128_hash_t hash = XXH3_128bits(claim.data(), claim.size());

  XXH128_hash_t& place = good[hash.low64 % kRemembered];
  if (XXH128_isEqual(place, hash)) return 0;
  const int verdict = __real_crypto_sign_verify_detached(signature, message, size, key);
  if (verdict == 0) place = hash;
  return verdict;
}
