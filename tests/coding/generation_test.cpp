#include "coding/generation.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <numeric>

#include "coding/reference.h"

namespace tidemesh {
namespace {

Bytes random_bytes(Random& random, size_t count) {
  Bytes bytes(count);
  for (uint8_t& byte : bytes) byte = static_cast<uint8_t>(random());
  return bytes;
}

size_t any_between(size_t low, size_t high) { return *rc::gen::resize(100, rc::gen::inRange(low, high + 1)); }

// A generation of any shape, drawn inside a property. Half have short symbols, where vector code goes wrong.
struct Sample {
  Random random{*rc::gen::arbitrary<uint64_t>()};
  size_t size = any_between(1, kMaxGenerationSymbols);
  size_t symbol_bytes = any_between(1, *rc::gen::element<size_t>(130, kWideSymbolBytes));
  Bytes data = random_bytes(random, size* symbol_bytes);

  // Plain symbols, sparse combinations and dense ones, so that some depend on others.
  Coefficients any_coefficients() {
    if (random.chance(0.5)) return coefficients_from_seed(static_cast<uint16_t>(random.below(size)), size);
    const double density = random.unit();
    Coefficients coefficients{};
    for (size_t i = 0; i < size; ++i) coefficients[i] = random.chance(density) ? random.below(256) : 0;
    return coefficients;
  }
  Bytes payload(const Coefficients& weights) const { return reference::combine(weights, data, symbol_bytes); }
  bool decoded_by(const Generation& decoder) const { return std::ranges::equal(decoder.data(), data); }
};

TEST(Generation, CodesLikeTheReferenceAtEverySymbolLength) {
  Random random{1};
  for (size_t length = 1; length <= kWideSymbolBytes; ++length) {
    const Bytes data = random_bytes(random, 3 * length);
    const Generation source{3, length, data};
    Generation decoder{3, length};
    Bytes symbol(length);
    for (const uint16_t seed : {7, 1, 200}) {
      const Coefficients coefficients = coefficients_from_seed(seed, 3);
      source.encode(coefficients, symbol);
      ASSERT_EQ(symbol, reference::combine(coefficients, data, length)) << length;
      decoder.absorb(coefficients, symbol);
    }
    ASSERT_TRUE(std::ranges::equal(decoder.data(), data)) << length;
  }
}

TEST(Generation, EncodesAnyCombinationLikeTheReference) {
  EXPECT_TRUE(rc::check([] {
    Sample sample;
    const Coefficients coefficients = sample.any_coefficients();
    Bytes symbol(sample.symbol_bytes, 0xaa);
    Generation{sample.size, sample.symbol_bytes, sample.data}.encode(coefficients, symbol);
    RC_ASSERT(symbol == sample.payload(coefficients));
  }));
}

TEST(Generation, GainsRankExactlyWhenTheReferenceDoesAndThenDecodes) {
  EXPECT_TRUE(rc::check([] {
    Sample sample;
    Generation decoder{sample.size, sample.symbol_bytes};
    std::vector<Coefficients> basis;
    while (!decoder.complete()) {
      basis.push_back(sample.any_coefficients());
      const bool is_new = reference::rank(basis) == basis.size();
      RC_ASSERT(decoder.absorb(basis.back(), sample.payload(basis.back())) == is_new);
      if (!is_new) basis.pop_back();
      RC_ASSERT(decoder.rank() == basis.size());
    }
    RC_ASSERT(sample.decoded_by(decoder));
  }));
}

TEST(Generation, RelaysPassOnTrueCombinationsLongBeforeTheyCanDecode) {
  EXPECT_TRUE(rc::check([] {
    Sample sample;
    Generation relay{sample.size, sample.symbol_bytes};
    Generation receiver{sample.size, sample.symbol_bytes};
    Bytes symbol(sample.symbol_bytes);
    while (!receiver.complete()) {
      const Coefficients heard = sample.any_coefficients();
      relay.absorb(heard, sample.payload(heard));
      if (relay.rank() == 0) continue;
      const Coefficients passed = relay.recode(sample.random, symbol);
      RC_ASSERT(passed != Coefficients{});
      RC_ASSERT(symbol == sample.payload(passed));
      receiver.absorb(passed, symbol);
      RC_ASSERT(receiver.rank() <= relay.rank());
    }
    RC_ASSERT(sample.decoded_by(receiver));
  }));
}

TEST(Generation, AnyDifferentSeedsBelow256Decode) {
  EXPECT_TRUE(rc::check([] {
    Sample sample;
    std::vector<uint16_t> seeds(any_between(sample.size, 256));
    std::iota(seeds.begin(), seeds.end(), 0);
    std::ranges::shuffle(seeds, sample.random);
    Generation decoder{sample.size, sample.symbol_bytes};
    for (size_t i = 0; i < sample.size; ++i) {
      const Coefficients coefficients = coefficients_from_seed(seeds[i], sample.size);
      RC_ASSERT(decoder.absorb(coefficients, sample.payload(coefficients)));
    }
    RC_ASSERT(sample.decoded_by(decoder));
  }));
}

TEST(Generation, EverySpareSymbolRepairsAnyOneLoss) {
  for (uint32_t seed = 5; seed <= UINT16_MAX; ++seed) {
    const Coefficients coefficients = coefficients_from_seed(static_cast<uint16_t>(seed), 5);
    for (size_t i = 0; i < coefficients.size(); ++i) ASSERT_EQ(coefficients[i] != 0, i < 5) << seed;
  }
}

TEST(Generation, PadsShortDataWithZeros) {
  const Generation generation{2, 3, Bytes{1, 2, 3, 4}};
  EXPECT_TRUE(std::ranges::equal(generation.data(), Bytes{1, 2, 3, 4, 0, 0}));
}

TEST(Generation, IgnoresWeightsPastItsSize) {
  Generation decoder{2, 1};
  EXPECT_FALSE(decoder.absorb(Coefficients{0, 0, 9}, Bytes{1}));
  EXPECT_EQ(decoder.rank(), 0u);
}

TEST(Layout, CutsEveryFrameEvenlyWithLessThanAByteOfPaddingPerSymbol) {
  for (size_t bytes = 1; bytes <= 300'000; ++bytes) {
    const Layout layout{bytes};
    ASSERT_LE(layout.symbol_bytes, kMaxSymbolBytes);
    ASSERT_LT((layout.symbols - 1) * kMaxSymbolBytes, bytes);
    ASSERT_LT(layout.symbols * layout.symbol_bytes - bytes, layout.symbols);
    size_t covered = 0;
    for (size_t generation = 0; generation < layout.generations; ++generation) {
      ASSERT_EQ(layout.first_symbol_of(generation), covered);
      ASSERT_LE(layout.symbols_in(generation), kMaxGenerationSymbols);
      ASSERT_LE(layout.symbols_in(generation) - layout.symbols / layout.generations, 1u);
      covered += layout.symbols_in(generation);
    }
    ASSERT_EQ(covered, layout.symbols);
  }
}

}  // namespace
}  // namespace tidemesh
