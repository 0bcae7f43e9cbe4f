#pragma once

#include <atomic>
#include <filesystem>
#include <future>

#include "meeting/meeting.h"

namespace tidemesh {

// Brings back from the disk the messages that a flood pushed out of memory: at the start, and whenever
// somebody has been removed. The disk is read on another thread.
class ChatRecaller {
 public:
  ChatRecaller(std::filesystem::path folder, Invitation meeting)
      : folder_(std::move(folder)), invitation_(std::move(meeting)) {}
  ~ChatRecaller() { stop_ = true; }

  // Call after every turn of the node.
  void tend(Instant now, meeting::Meeting& meeting);

 private:
  std::filesystem::path folder_;
  Invitation invitation_;
  std::optional<uint64_t> removals_;  // as they were when the last reading began
  Instant again_at_ = kLongAgo;
  std::vector<meeting::Entry> found_;
  std::atomic<bool> stop_ = false;
  std::future<Result<std::vector<meeting::Entry>>> reading_;
};

}  // namespace tidemesh
