#pragma once

#include <filesystem>
#include <future>
#include <mutex>

#include "captions/subtitles.h"
#include "recorder/recording.h"

namespace tidemesh::recorder {

// The captions, as a .vtt file beside the movie. It is made with the first of them, and replaces no other's
// file. A line may be corrected or struck at any time, so the file is always written whole.
class SubtitleFile {
 public:
  static std::filesystem::path beside(std::filesystem::path movie) { return movie.replace_extension(".vtt"); }

  // With an empty path, the captions are dropped.
  explicit SubtitleFile(std::filesystem::path path);

  // For the thread that reads the node, which has sent it between those two times.
  void put(Instant earliest, Instant latest, std::string notice);
  void put_hidden(const std::set<std::string>& ids);
  // For the one that draws. It never waits for the disk, and fails once for each run of writes that do.
  Result<> tend(Instant now, const Recording& recording);
  Result<> finish(const Recording& recording);

 private:
  struct Notice {
    Instant earliest;
    Instant latest;
    std::string json;
  };

  void take_notices(const Recording& recording);
  Result<> write(const std::string& text);

  std::mutex mutex_;
  std::vector<Notice> notices_;
  std::set<std::string> hidden_;
  bool is_hidden_new_ = false;

  captions::Subtitles subtitles_;
  bool has_changed_ = false;
  bool has_failed_ = false;
  Instant write_at_ = kLongAgo;

  // While a write runs, these are its own.
  std::filesystem::path path_;
  bool is_made_ = false;
  std::future<Result<>> writing_;
};

}  // namespace tidemesh::recorder
