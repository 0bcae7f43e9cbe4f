// Plays a scenario of any length, and prints 24 rows as it goes: a node's memory and links,
// and the delay of what it plays. The record is dropped each second, so nothing is judged.
//
//   bench_soak scenarios/two-hours.toml THREADS

#include <malloc.h>
#include <sys/mman.h>

#include <algorithm>
#include <memory>
#include <numeric>

#include "sim/simulation.h"

namespace tidemesh::lab {
namespace {

constexpr int kRows = 24;
constexpr Duration kKept = 10s;  // of the record

// Its slots are indexed by time, so the old ones keep their addresses and give up their pages.
void release_past(OfferedBytes& bytes) {
  constexpr size_t kPage = 4096;
  const size_t kept = std::min<size_t>(kKept / OfferedBytes::kSlot, bytes.slots.size());
  void* first = bytes.slots.data();
  size_t size = (bytes.slots.size() - kept) * sizeof(uint32_t);
  if (std::align(kPage, kPage, first, size) != nullptr) madvise(first, size - size % kPage, MADV_DONTNEED);
}

class Soak {
 public:
  explicit Soak(Record& record)
      : record_(record),
        row_every_(std::chrono::ceil<std::chrono::seconds>(record.scenario.duration / kRows)) {
    const auto slots = static_cast<size_t>((record.scenario.duration + kKept) / OfferedBytes::kSlot);
    for (PeerLog& log : record.peers) {
      log.offered.slots.reserve(slots);
      log.inbound.slots.reserve(slots);
      reserved_bytes_ += 2 * slots * sizeof(uint32_t);
    }
  }

  void run(unsigned threads) {
    SimOptions options;
    options.threads = threads;
    options.on_second = std::bind_front(&Soak::on_second, this);
    options.on_machine = [this](const Node*, size_t disk_bytes) { disk_bytes_ += disk_bytes; };
    options.on_status = [this](Duration, PeerIndex, const Status& status) { links_.push_back(status.links); };
    for (Duration at = row_every_; at <= record_.scenario.duration; at += row_every_)
      options.status_at.insert(at - 1s);
    fmt::print("second  kB_a_node  mean_links  most_links  upload_kbps   played  p50_ms  p99_ms\n");
    simulate(record_, options);
  }

 private:
  void on_second(Duration now) {
    for (const PeerLog& log : record_.peers) {
      for (const SentFrame& frame : log.sent) {
        if (frame.number) sent_at_[{frame.stream, *frame.number}] = frame.at;
      }
    }
    for (PeerLog& log : record_.peers) drain(now, log);
    std::erase_if(sent_at_, [&](const auto& each) { return each.second < now - kKept; });
    if (now > 0s && now % row_every_ == 0s) print_row(now);
    disk_bytes_ = 0;
  }

  void drain(Duration now, PeerLog& log) {
    for (const PlayedFrame& frame : log.played) {
      const Duration delay = frame.at - sent_at_.at({StreamId{frame.stream}, FrameNumber{frame.number}});
      ++played_by_ms_[delay / 1ms];
    }
    played_ += log.played.size();
    if (now > 0s) sent_bytes_ += log.offered.total({now - 1s, now});
    PeerLog fresh;
    fresh.offered = std::move(log.offered);
    fresh.inbound = std::move(log.inbound);
    log = std::move(fresh);
    release_past(log.offered);
    release_past(log.inbound);
  }

  int64_t delay_ms(uint64_t percentile) const {
    uint64_t sooner = 0;
    for (const auto& [ms, count] : played_by_ms_) {
      sooner += count;
      if (100 * sooner >= percentile * played_) return ms;
    }
    return 0;
  }

  void print_row(Duration now) {
    const struct mallinfo2 heap = mallinfo2();
    const size_t nodes = record_.peers.size();
    fmt::print("{:6} {:10} {:11} {:11} {:12.1f} {:8} {:7} {:7}\n", now / 1s,
               (heap.uordblks + heap.hblkhd - reserved_bytes_ - disk_bytes_) / nodes / 1000,
               std::reduce(links_.begin(), links_.end()) / links_.size(), std::ranges::max(links_),
               Rate::of(static_cast<double>(sent_bytes_), row_every_).kbps() / static_cast<double>(nodes),
               played_, delay_ms(50), delay_ms(99));
    std::ignore = std::fflush(stdout);
    links_.clear();
    played_by_ms_.clear();
    played_ = sent_bytes_ = 0;
  }

  Record& record_;
  Duration row_every_;
  size_t reserved_bytes_ = 0;
  size_t disk_bytes_ = 0;
  std::map<std::pair<StreamId, FrameNumber>, Duration> sent_at_;
  // Since the last row.
  std::vector<size_t> links_;
  std::map<int64_t, uint64_t> played_by_ms_;
  uint64_t played_ = 0;
  uint64_t sent_bytes_ = 0;
};

Result<> soak(const char* file, unsigned threads) {
  return load_scenario(file).and_then([&](const Scenario& scenario) {
    return draw_cast(scenario).map([&](const Cast& cast) {
      Record record{scenario, cast};
      Soak{record}.run(threads);
    });
  });
}

}  // namespace
}  // namespace tidemesh::lab

int main(int count, char** arguments) {
  using namespace tidemesh;
  const std::span<char*> words{arguments, static_cast<size_t>(count)};
  const auto threads = static_cast<unsigned>(count == 3 ? std::strtoul(words[2], nullptr, 10) : 0);
  const Result<> done =
      threads > 0 ? lab::soak(words[1], threads) : fail("usage: bench_soak SCENARIO THREADS");
  if (!done) fmt::print(stderr, "{}\n", done.error().message);
  return done ? 0 : 2;
}
