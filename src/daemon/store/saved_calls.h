#pragma once

#include <filesystem>
#include <future>

#include "overview/timeline.h"

// What a chair's node has seen of each call, in `calls` in its state folder: one small file for each.
namespace tidemesh {

struct CallsOnDisk {
  std::vector<overview::Timeline> calls;          // the latest first
  std::vector<std::filesystem::path> unreadable;  // each may be one that was asked for
};

// Needs no lock. `day`, as 2026-09-30, takes only those that began then.
CallsOnDisk read_saved_calls(const std::filesystem::path& state, const Seed& meeting, const std::string& day,
                             size_t most);

// Saves the running node's timeline now and then, on another thread, and once more as it is destroyed.
class CallKeeper {
 public:
  // A call of that meeting which a restart has interrupted goes on in `timeline`.
  CallKeeper(const std::filesystem::path& state, const Seed& meeting, overview::Timeline& timeline);
  ~CallKeeper();

  // Call about once a second.
  void tend(Instant now);

 private:
  std::filesystem::path folder_;
  std::string suffix_;
  const overview::Timeline& timeline_;
  int64_t saved_until_ = 0;
  Instant save_at_ = kLongAgo;
  std::future<int64_t> saving_;
};

}  // namespace tidemesh
