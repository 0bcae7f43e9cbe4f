#include "sim/rounds.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace tidemesh::lab {
namespace {

TEST(Rounds, EveryTaskRunsOnceInEachRoundWhateverTheNumberOfThreads) {
  for (const unsigned threads : {1, 3, 16, 64}) {
    std::vector<int> runs(37);
    int rounds = 0;
    const auto prepare = [&] {
      EXPECT_EQ(std::ranges::count(runs, rounds), 37);
      return ++rounds <= 200;
    };
    run_rounds(threads, runs.size(), prepare, [&](size_t task) { ++runs[task]; });
    EXPECT_EQ(rounds, 201);
  }
}

}  // namespace
}  // namespace tidemesh::lab
