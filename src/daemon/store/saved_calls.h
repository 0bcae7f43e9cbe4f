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

// What is on the disk of a call.
struct SavedProgress {
  int64_t seconds = 0;  // it grows with each that is noted
  bool lacks_end = false;

  bool operator==(const SavedProgress&) const = default;
};

// Saves the running node's timeline now and then, on another thread, and once more as it is destroyed. Only
// that last says of a call which is under way that it lacks nothing, so a crash leaves it marked.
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
  SavedProgress saved_;
  Instant save_at_ = kLongAgo;
  std::future<SavedProgress> saving_;
};

}  // namespace tidemesh
