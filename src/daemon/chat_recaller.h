#pragma once

#include <atomic>
#include <filesystem>
#include <future>

#include "meeting/meeting.h"
#include "meeting/recall.h"

namespace tidemesh {

// Brings back from the disk the messages and visits that a flood pushed out of memory.
// The disk is read on another thread.
class ChatRecaller {
 public:
  ChatRecaller(std::filesystem::path folder, Invitation meeting)
      : folder_(std::move(folder)), invitation_(std::move(meeting)) {}
  ~ChatRecaller() { stop_ = true; }

  // Call after every turn of the node.
  void tend(Instant now, meeting::Meeting& meeting);

 private:
  struct Read {
    meeting::Recall::Found found;
    bool is_whole;  // not if a log was put aside just then, or the disk has a bad sector
  };

  std::filesystem::path folder_;
  Invitation invitation_;
  meeting::RecallTimer timer_;
  std::vector<meeting::Entry> found_;
  std::atomic<bool> stop_ = false;
  std::future<Read> reading_;
};

}  // namespace tidemesh
