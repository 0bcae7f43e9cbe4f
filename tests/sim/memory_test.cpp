#include <gtest/gtest.h>
#include <malloc.h>

#include <algorithm>

#include "meeting/meeting.h"
#include "sim/mail.h"
#include "sim/simulation.h"

namespace tidemesh::lab {
namespace {

size_t heap_in_use() {
  const struct mallinfo2 heap = mallinfo2();
  return heap.uordblks + heap.hblkhd;
}

// The heap in use, once the part of the record that grows with time is thrown away or taken off.
size_t heap_without(Record& record) {
  free_spare_packets();
  size_t offered_bytes = 0;
  for (PeerLog& log : record.peers) {
    log = {.offered = std::move(log.offered)};
    offered_bytes += log.offered.slots.capacity() * sizeof(uint32_t);
  }
  return heap_in_use() - offered_bytes;
}

size_t entries_of(const meeting::Log& log) {
  size_t entries = 0;
  for (size_t place = 0; place < meeting::kSections; ++place)
    entries += log.by_id(static_cast<meeting::Section>(place)).size();
  return entries;
}

// By what a fresh log takes for the same. That includes whatever it leaks as it adds them, so it has a bound.
size_t heap_for_each_entry(const meeting::Log& log) {
  meeting::Log copy{Seed{}};
  const size_t before = heap_in_use();
  for (const auto section : {meeting::Section::signals, meeting::Section::chat, meeting::Section::visits}) {
    for (const auto& [id, entry] : log.by_id(section)) copy.add(*entry);
  }
  copy.take_unsaved();
  return (heap_in_use() - before) / entries_of(copy);
}

// Who came and went is the attendance, which every node must keep, up to the log's own bounds. So that is
// held to a size for each visit, and all else must stay flat. The machines' disks are no node's memory.
void expect_flat(Duration duration, size_t most_visit_bytes) {
  if (mallinfo2().uordblks == 0) GTEST_SKIP() << "a sanitizer's allocator does not say what is in use";
  Scenario scenario = load_scenario(TIDEMESH_SOURCE_DIR "/scenarios/hour.toml").value();
  scenario.duration = duration;
  Record record{scenario, draw_cast(scenario).value()};

  struct Sample {
    size_t heap = 0;
    size_t disks = 0;
    size_t entries = 0;
  };
  std::vector<Sample> samples(static_cast<size_t>(duration / 1s) + 2);
  size_t taken = 0;
  const meeting::Log* fullest = nullptr;
  size_t entry_bytes = 0;
  size_t visit_bytes = 0;
  const auto on_machine = [&](const Node* node, size_t disk_bytes) {
    samples[taken].disks += disk_bytes;
    if (!node) return;
    const meeting::Log& log = node->meeting().log();
    samples[taken].entries += entries_of(log);
    if (!fullest || entries_of(log) > entries_of(*fullest)) fullest = &log;
  };
  const auto on_second = [&](Duration now) {
    samples[taken++].heap = heap_without(record);
    const meeting::Log* log = std::exchange(fullest, nullptr);
    if (now != duration - 1s) return;
    entry_bytes = heap_for_each_entry(*log);
    const auto visits = static_cast<size_t>(std::ranges::distance(log->all<meeting::Visit>()));
    visit_bytes = entry_bytes * entries_of(*log) / visits;
    fmt::print("{} entries of {} bytes for {} visits\n", entries_of(*log), entry_bytes, visits);
  };
  simulate(record, {.on_second = on_second, .on_machine = on_machine});

  std::array<size_t, 6> peaks{};  // in each sixth of the time
  for (size_t place = 0; place < taken; ++place) {
    const Sample& sample = samples[place];
    size_t& peak = peaks[place * peaks.size() / taken];
    peak = std::max(peak, sample.heap - sample.disks - sample.entries * entry_bytes);
  }
  for (const size_t peak : peaks) fmt::print("{:.2f} MB\n", static_cast<double>(peak) / 1e6);
  EXPECT_LT(peaks[5], std::max(peaks[1], peaks[2]) * 11 / 10);
  EXPECT_GT(visit_bytes, 0u);
  EXPECT_LT(entry_bytes, 870u);  // a tenth more than it is
  EXPECT_LT(visit_bytes, most_visit_bytes);
}

// A visit takes 2.6 kB after six minutes, and 3.3 kB after an hour.
TEST(Memory, StaysFlatThroughMinutesOfChurn) { expect_flat(6min, 3000); }

// Takes ten minutes: run it with --gtest_also_run_disabled_tests.
TEST(Memory, DISABLED_StaysFlatThroughAnHourOfChurn) { expect_flat(1h, 3700); }

}  // namespace
}  // namespace tidemesh::lab
