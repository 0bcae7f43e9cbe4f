#include "sim/vector_gcm.h"

#ifdef __x86_64__

#include <immintrin.h>

#include <algorithm>

#include "base/prefetch.h"

// Only what is marked so may use these instructions, since the rest must run on any processor.
#define TM_VECTOR [[gnu::target("aes,vaes,vpclmulqdq,avx512f,avx512bw")]]
// GCC 12 takes the unused operands in its own headers for a mistake.
#pragma GCC diagnostic ignored "-Wuninitialized"
#ifndef __clang__
#pragma GCC diagnostic ignored "-Wmaybe-uninitialized"
#endif

namespace tidemesh::lab {
namespace {

using Blocks = __m512i;  // four of them
constexpr size_t kBlockBytes = 16;
constexpr size_t kRounds = 14;
constexpr uint64_t kPolynomialTop = 0xc2ull << 56;

TM_VECTOR __mmask64 first_bytes(size_t count) { return count < 64 ? (1ull << count) - 1 : ~0ull; }

// Zeros follow the bytes.
TM_VECTOR Blocks load(const void* bytes, size_t count) {
  return _mm512_maskz_loadu_epi8(first_bytes(count), bytes);
}

TM_VECTOR Blocks reverse_bytes(Blocks blocks) {
  return _mm512_shuffle_epi8(blocks, _mm512_set4_epi32(0x00010203, 0x04050607, 0x08090a0b, 0x0c0d0e0f));
}

// Block by block, as in POLYVAL. With the bytes reversed that gives GHASH: RFC 8452, appendix A.
TM_VECTOR Blocks multiply(Blocks a, Blocks b) {
  const Blocks polynomial = _mm512_set1_epi64(static_cast<int64_t>(kPolynomialTop));
  Blocks sum = _mm512_clmulepi64_epi128(a, b, 0x00);
  for (const Blocks higher : {_mm512_clmulepi64_epi128(a, b, 0x01) ^ _mm512_clmulepi64_epi128(a, b, 0x10),
                              _mm512_clmulepi64_epi128(a, b, 0x11)}) {
    sum = higher ^ _mm512_shuffle_epi32(sum, _MM_PERM_BADC) ^ _mm512_clmulepi64_epi128(sum, polynomial, 0x00);
  }
  return sum;
}

class VectorGcm final : public Gcm {
 public:
  TM_VECTOR explicit VectorGcm(const Key& key) {
    expand(key);
    auto first = reinterpret_cast<__uint128_t>(_mm512_castsi512_si128(reverse_bytes(encipher(Blocks{}))));
    first = first << 1 ^ (first >> 127) * (__uint128_t{kPolynomialTop} << 64 | 1);
    Blocks power = load(&first, kBlockBytes);
    for (size_t place = std::size(powers_); place-- > 0; power = multiply(power, load(&first, kBlockBytes)))
      powers_[place] = _mm512_castsi512_si128(power);
  }

  void encrypt(const Iv& iv, ByteView associated, MutableBytes text, Tag tag) override {
    transform<true>(iv, associated, text, tag);
  }

  bool decrypt(const Iv& iv, ByteView associated, MutableBytes text, Tag tag) override {
    std::array<uint8_t, Tag::extent> due;
    transform<false>(iv, associated, text, due);
    return std::ranges::equal(due, tag);
  }

  void prefetch_keys() const override { prefetch(*this); }

 private:
  // FIPS 197, section 5.2.
  TM_VECTOR void expand(const Key& key) {
    std::array<uint32_t, 4 * (kRounds + 1)> words;
    std::memcpy(words.data(), key.data(), key.size());
    for (size_t i = 8; i < words.size(); ++i) {
      uint32_t word = words[i - 1];
      if (i % 4 == 0)
        word = _mm_cvtsi128_si32(_mm_aeskeygenassist_si128(_mm_set1_epi32(static_cast<int>(word)), 0));
      if (i % 8 == 0) word = std::rotr(word, 8) ^ 1u << (i / 8 - 1);
      words[i] = words[i - 8] ^ word;
    }
    std::memcpy(round_keys_, words.data(), sizeof words);
  }

  TM_VECTOR Blocks encipher(Blocks blocks) const {
    blocks ^= _mm512_broadcast_i32x4(round_keys_[0]);
#pragma GCC unroll 13
    for (size_t round = 1; round < kRounds; ++round)
      blocks = _mm512_aesenc_epi128(blocks, _mm512_broadcast_i32x4(round_keys_[round]));
    return _mm512_aesenclast_epi128(blocks, _mm512_broadcast_i32x4(round_keys_[kRounds]));
  }

  // The hash, in the first block, after 1 to 64 more bytes.
  TM_VECTOR Blocks absorb(Blocks hash, Blocks bytes, size_t count) const {
    const size_t blocks = (count + kBlockBytes - 1) / kBlockBytes;
    Blocks sum =
        multiply(hash ^ reverse_bytes(bytes), load(std::end(powers_) - blocks, blocks * kBlockBytes));
    sum ^= _mm512_shuffle_i64x2(sum, sum, _MM_PERM_BADC);
    return _mm512_maskz_xor_epi64(0b11, sum, _mm512_shuffle_i64x2(sum, sum, _MM_PERM_CDAB));
  }

  template <bool kEncrypting>
  TM_VECTOR void transform(const Iv& iv, ByteView associated, MutableBytes text, Tag tag) const {
    Blocks hash{};
    for (size_t at = 0; at < associated.size(); at += sizeof(Blocks)) {
      const size_t count = std::min(associated.size() - at, sizeof(Blocks));
      hash = absorb(hash, load(&associated[at], count), count);
    }

    // Reversed, each block begins with its counter. The first is for the tag.
    const Blocks start = load(iv.data(), iv.size());
    Blocks counters = reverse_bytes(_mm512_shuffle_i64x2(start, start, 0)) + Blocks{1, 0, 2, 0, 3, 0, 4, 0};
    const Blocks tag_mask = encipher(reverse_bytes(counters));
    counters += Blocks{1, 0, 1, 0, 1, 0, 1, 0};
    for (size_t at = 0; at < text.size(); at += sizeof(Blocks), counters += Blocks{4, 0, 4, 0, 4, 0, 4, 0}) {
      const size_t count = std::min(text.size() - at, sizeof(Blocks));
      const Blocks in = load(&text[at], count);
      const Blocks out = _mm512_maskz_mov_epi8(first_bytes(count), in ^ encipher(reverse_bytes(counters)));
      _mm512_mask_storeu_epi8(&text[at], first_bytes(count), out);
      hash = absorb(hash, kEncrypting ? out : in, count);
    }

    const Blocks bits{8 * std::ssize(text), 8 * std::ssize(associated)};
    hash = absorb(hash, reverse_bytes(bits), kBlockBytes);
    _mm512_mask_storeu_epi8(tag.data(), first_bytes(tag.size()), reverse_bytes(hash) ^ tag_mask);
  }

  __m128i round_keys_[kRounds + 1];
  __m128i powers_[4];  // of the hash's key, the fourth first
};

}  // namespace

std::unique_ptr<Gcm> make_vector_gcm(ByteView key) {
  const bool able = __builtin_cpu_supports("vaes") && __builtin_cpu_supports("vpclmulqdq") &&
                    __builtin_cpu_supports("avx512bw");
  Gcm::Key whole{};
  if (!able || key.size() != whole.size()) return nullptr;
  std::ranges::copy(key, whole.begin());
  return std::make_unique<VectorGcm>(whole);
}

}  // namespace tidemesh::lab

#else

std::unique_ptr<tidemesh::Gcm> tidemesh::lab::make_vector_gcm(ByteView) { return nullptr; }

#endif
