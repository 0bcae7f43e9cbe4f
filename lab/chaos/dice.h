#pragma once

#include <cmath>
#include <initializer_list>

#include "base/random.h"

namespace tidemesh::lab {

// The kinds of draw that making up a scenario takes.
class Dice {
 public:
  explicit Dice(uint64_t seed) : random_(seed), harsh_(seed % 2 == 1) {}

  bool harsh() const { return harsh_; }
  bool chance(double probability) { return random_.chance(probability); }
  // Never in an everyday meeting.
  bool harsh_chance(double probability) { return chance(probability) && harsh_; }
  double between(double low, double high) { return random_.between(low, high); }
  // Each doubling is as likely as the next.
  double scale(double low, double high) { return low * std::pow(high / low, random_.unit()); }
  // Both ends included.
  size_t count(size_t low, size_t high) { return low + random_.below(high - low + 1); }

  template <typename T>
  T one_of(std::initializer_list<T> choices) {
    return choices.begin()[random_.below(choices.size())];
  }

 private:
  Random random_;
  bool harsh_;
};

}  // namespace tidemesh::lab
