#pragma once

#include <filesystem>
#include <future>

#include "files/files.h"

namespace tidemesh {

// A meeting's files lie in one folder, each under its id, so no name that anybody has chosen reaches the
// disk. The folder is made for the first of them. This waits for the disk.
files::DiskAnswer work_in_folder(const std::filesystem::path& folder, const files::DiskJob& job);

// Does those jobs for a running node, on another thread.
class FileKeeper {
 public:
  // `wake` is called from that thread.
  FileKeeper(std::filesystem::path folder, files::Files& files, std::function<void()> wake)
      : folder_(std::move(folder)), files_(files), wake_(std::move(wake)) {}

  // Call after every turn of the node. True if the node has been given an answer.
  bool tend(Instant now);
  bool is_busy() const { return working_.valid(); }

 private:
  std::filesystem::path folder_;
  files::Files& files_;
  std::function<void()> wake_;
  std::atomic<bool> has_answer_ = false;
  std::future<files::DiskAnswer> working_;
};

}  // namespace tidemesh
