#pragma once

#include <filesystem>
#include <future>

#include "base/time.h"
#include "meeting/history/archive.h"

namespace tidemesh {

// Reads for a running node what its archive has only on the disk. That is done on another thread, so a slow
// disk never holds up a frame.
class HistoryReader {
 public:
  // `wake` is called from that thread.
  HistoryReader(std::filesystem::path file, std::function<void()> wake)
      : file_(std::move(file)), wake_(std::move(wake)) {}

  // Call after every turn of the node. True if the archive has been given something.
  bool tend(Instant now, meeting::Archive& archive);

 private:
  std::filesystem::path file_;
  std::function<void()> wake_;
  std::vector<meeting::Archive::Wanted> wanted_;
  Instant again_at_ = kLongAgo;
  std::atomic<bool> has_read_ = false;
  std::future<std::optional<std::vector<Bytes>>> reading_;
};

}  // namespace tidemesh
