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

size_t entries_of(const meeting::Meeting& own) {
  size_t entries = own.history().archive().arrivals();
  for (const meeting::Section section : meeting::kLogSections) entries += own.log().by_id(section).size();
  return entries;
}

// By what a fresh log and history take for the same. That includes whatever they leak as they add them, so it
// has a bound. A simulated node has no file for its history, and so holds all of it.
size_t heap_for_each_entry(const meeting::Meeting& own) {
  meeting::Log log{Seed{}};
  meeting::Archive archive{Key{}};
  meeting::Attendance attendance;
  const size_t before = heap_in_use();
  for (const auto section : {meeting::Section::signals, meeting::Section::badges}) {
    for (const auto& [id, entry] : own.log().by_id(section)) log.add(*entry);
  }
  const meeting::Archive& held = own.history().archive();
  for (const meeting::Archive::Item& item : held.between(meeting::Section::visits, {}, meeting::kBeyondAll)) {
    archive.add(*held.find(item.position.second));
    attendance.add(*held.find(item.position.second));
  }
  log.take_unsaved();
  archive.take_unsaved(false);
  archive.confirm_saved_with_log();
  return (heap_in_use() - before) / entries_of(own);
}

// Who came and went is the attendance, which every node must keep. So that is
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
  const meeting::Meeting* fullest = nullptr;
  size_t entry_bytes = 0;
  size_t visit_bytes = 0;
  const auto on_machine = [&](const Node* node, size_t disk_bytes) {
    samples[taken].disks += disk_bytes;
    if (!node) return;
    const meeting::Meeting& own = node->meeting();
    samples[taken].entries += entries_of(own);
    if (!fullest || entries_of(own) > entries_of(*fullest)) fullest = &own;
  };
  const auto on_second = [&](Duration now) {
    samples[taken++].heap = heap_without(record);
    const meeting::Meeting* own = std::exchange(fullest, nullptr);
    if (now != duration - 1s) return;
    entry_bytes = heap_for_each_entry(*own);
    const size_t visits = own->attendance().size();
    visit_bytes = entry_bytes * entries_of(*own) / visits;
    fmt::print("{} entries of {} bytes for {} visits\n", entries_of(*own), entry_bytes, visits);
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

// A visit takes 3.2 kB after six minutes, with the keepers' blocks that list it. It took 2.6 kB without.
TEST(Memory, StaysFlatThroughMinutesOfChurn) { expect_flat(6min, 3600); }

// A visit took 3.3 kB before there were keepers, and has not been measured since.
// Takes ten minutes: run it with --gtest_also_run_disabled_tests.
TEST(Memory, DISABLED_StaysFlatThroughAnHourOfChurn) { expect_flat(1h, 3700); }

}  // namespace
}  // namespace tidemesh::lab
