#pragma once

#include <array>
#include <string>
#include <vector>

#include "record/record.h"

namespace tidemesh::lab {

enum class Breach : uint8_t {
  wrong_frame,
  misordered_frame,
  late_frame,
  unreported_miss,
  starved_pair,
  slow_recovery,
  over_cap,
  unsteady_rate,
};
inline constexpr size_t kBreachKinds = 8;

// Counts every breach, and keeps the words for the worst few of each kind.
class Breaches {
 public:
  // `badness` compares breaches of one kind. `describe` gives who and by how much, and is seldom called.
  template <typename Describe>
  void add(Breach breach, Duration at, PeerIndex peer, double badness, const Describe& describe) {
    Kind& kind = kinds_[static_cast<size_t>(breach)];
    kind.times.push_back(at);
    Example example{.badness = badness, .at = at, .peer = peer};
    if (kind.worst.size() == kExamples && !example.worse_than(kind.worst.back())) return;
    example.text = describe();
    kind.keep(std::move(example));
  }
  // The result does not depend on the order of merging.
  void merge(const Breaches& other);

  size_t count(Breach breach, Span span = {}) const;
  std::vector<std::string> describe(Breach breach) const;

 private:
  static constexpr size_t kExamples = 5;

  struct Example {
    double badness = 0;
    Duration at{};
    PeerIndex peer = 0;
    std::string text;

    bool worse_than(const Example& other) const {
      return std::tie(other.badness, at, peer) < std::tie(badness, other.at, other.peer);
    }
  };
  struct Kind {
    std::vector<Duration> times;
    std::vector<Example> worst;

    void keep(Example example);
  };

  std::array<Kind, kBreachKinds> kinds_;
};

}  // namespace tidemesh::lab
