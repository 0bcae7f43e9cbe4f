#pragma once

#include <array>
#include <cstdint>
#include <cstring>

namespace tidemesh {

// Secret randomness from the host, from which keys are derived.
using Seed = std::array<uint8_t, 32>;

// A seed that leaves no copy where it has been. Every key that is thrown away could be made again from it.
class Entropy {
 public:
  Entropy(const Seed& seed = {}) : seed_(seed) {}
  Entropy(const Entropy&) = default;
  Entropy(Entropy&& other) noexcept : seed_(other.seed_) { other.wipe(); }
  Entropy& operator=(const Entropy&) = default;
  ~Entropy() { wipe(); }

  const Seed& seed() const { return seed_; }

 private:
  void wipe() { explicit_bzero(seed_.data(), seed_.size()); }

  Seed seed_;
};

// SplitMix64's finaliser: nearby inputs give unrelated outputs.
constexpr uint64_t scramble(uint64_t x) {
  x = (x ^ (x >> 30)) * 0xbf58476d1ce4e5b9;
  x = (x ^ (x >> 27)) * 0x94d049bb133111eb;
  return x ^ (x >> 31);
}

// Maps 64 random bits to a number strictly between 0 and 1.
constexpr double to_unit(uint64_t bits) { return (static_cast<double>(bits >> 12) + 0.5) * 0x1p-52; }

// Quick, repeatable and not secret: for choices and coefficients, never for keys.
class Random {
 public:
  using result_type = uint64_t;
  explicit Random(uint64_t seed) : state_(scramble(seed)) {}

  uint64_t operator()() { return scramble(state_ += 0x9e3779b97f4a7c15); }
  uint64_t below(uint64_t bound) { return (*this)() % bound; }
  double unit() { return to_unit((*this)()); }
  double between(double low, double high) { return low + (high - low) * unit(); }
  bool chance(double probability) { return unit() < probability; }

  static constexpr uint64_t min() { return 0; }
  static constexpr uint64_t max() { return UINT64_MAX; }

 private:
  uint64_t state_;
};

}  // namespace tidemesh
