#include <gtest/gtest.h>
#include <malloc.h>

#include <algorithm>

#include "sim/mail.h"
#include "sim/simulation.h"

namespace tidemesh::lab {
namespace {

// The heap in use, once the part of the record that grows with time is thrown away or taken off.
size_t heap_without(Record& record) {
  free_spare_packets();
  size_t offered_bytes = 0;
  for (PeerLog& log : record.peers) {
    log = {.offered = std::move(log.offered)};
    offered_bytes += log.offered.slots.capacity() * sizeof(uint32_t);
  }
  const struct mallinfo2 heap = mallinfo2();
  return heap.uordblks + heap.hblkhd - offered_bytes;
}

// The most that was in use in each sixth of the first `duration` of hour.toml.
std::array<size_t, 6> peak_heap(Duration duration) {
  Scenario scenario = load_scenario(TIDEMESH_SOURCE_DIR "/scenarios/hour.toml").value();
  scenario.duration = duration;
  Record record{scenario, draw_cast(scenario).value()};
  std::array<size_t, 6> peaks{};
  simulate(record, {.on_second = [&](Duration now) {
             size_t& peak = peaks[std::min<size_t>(now * 6 / duration, 5)];
             peak = std::max(peak, heap_without(record));
           }});
  for (const size_t peak : peaks) fmt::print("{:.2f} MB\n", static_cast<double>(peak) / 1e6);
  return peaks;
}

void expect_flat(Duration duration) {
  if (mallinfo2().uordblks == 0) GTEST_SKIP() << "a sanitizer's allocator does not say what is in use";
  const auto peaks = peak_heap(duration);
  EXPECT_LT(peaks[5], std::max(peaks[1], peaks[2]) * 11 / 10);
}

TEST(Memory, StaysFlatThroughMinutesOfChurn) { expect_flat(6min); }

// Takes a few minutes: run it with --gtest_also_run_disabled_tests.
TEST(Memory, DISABLED_StaysFlatThroughAnHourOfChurn) { expect_flat(1h); }

}  // namespace
}  // namespace tidemesh::lab
