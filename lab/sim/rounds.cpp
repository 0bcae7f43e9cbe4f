#include "sim/rounds.h"

#include <algorithm>
#include <atomic>
#include <chrono>
#include <thread>
#include <vector>

#include "base/check.h"

namespace tidemesh::lab {
namespace {

// Most waits are for one last task, which is over sooner than a sleeping thread could be woken.
constexpr std::chrono::microseconds kSpinFor{300};

class Rounds {
 public:
  Rounds(size_t lanes, size_t tasks, const std::function<bool()>& prepare,
         const std::function<void(size_t)>& work)
      : tasks_(tasks), prepare_(prepare), work_(work), lanes_(lanes) {}

  void open_next() {
    if (prepare_()) {
      unfinished_ = tasks_;
      for (size_t lane = 0; lane < lanes_.size(); ++lane) lanes_[lane].next = lane;
    } else {
      over_ = true;
    }
    ++round_;
    round_.notify_all();
  }

  void serve(size_t own_lane) {
    for (uint32_t round = round_; !over_; round = round_) {
      size_t done = 0;
      for (size_t i = 0; i < lanes_.size(); ++i) done += drain(lanes_[(own_lane + i) % lanes_.size()]);
      if (done > 0 && unfinished_.fetch_sub(done) == done) open_next();
      wait_for_end_of(round);
    }
  }

 private:
  // Of n lanes, lane i has tasks i, i + n, i + 2n and so on: neighbouring tasks tend to cost alike.
  struct alignas(64) Lane {
    std::atomic<size_t> next;
  };

  size_t drain(Lane& lane) {
    size_t done = 0;
    for (size_t task; lane.next < tasks_ && (task = lane.next.fetch_add(lanes_.size())) < tasks_; ++done) {
      work_(task);
    }
    return done;
  }

  void wait_for_end_of(uint32_t round) const {
    if (round_ != round) return;
    const auto give_up = std::chrono::steady_clock::now() + kSpinFor;
    while (round_ == round && std::chrono::steady_clock::now() < give_up) std::this_thread::yield();
    round_.wait(round);
  }

  const size_t tasks_;
  const std::function<bool()>& prepare_;
  const std::function<void(size_t)>& work_;
  std::vector<Lane> lanes_;
  alignas(64) std::atomic<size_t> unfinished_ = 0;
  alignas(64) std::atomic<uint32_t> round_ = 0;
  std::atomic<bool> over_ = false;
};

}  // namespace

void run_rounds(unsigned threads, size_t tasks, const std::function<bool()>& prepare,
                const std::function<void(size_t)>& work) {
  TM_CHECK(tasks > 0);
  const size_t lanes = std::clamp<size_t>(threads, 1, tasks);
  Rounds rounds(lanes, tasks, prepare, work);
  rounds.open_next();
  std::vector<std::jthread> helpers;
  for (size_t lane = 1; lane < lanes; ++lane) helpers.emplace_back([&rounds, lane] { rounds.serve(lane); });
  rounds.serve(0);
}

}  // namespace tidemesh::lab
