#pragma once

#include <filesystem>
#include <mutex>

#include "captions/subtitles.h"
#include "platform/descriptor.h"
#include "recorder/recording.h"

namespace tidemesh::recorder {

// The captions, as a .vtt file beside the movie. It is made with the first of them, and replaces no file.
class SubtitleFile {
 public:
  explicit SubtitleFile(std::filesystem::path movie) : path_(movie.replace_extension(".vtt")) {}

  // For the thread that reads the node.
  void put(Instant at, std::string notice);
  // For the one that writes. It fails only once, and writes nothing after that.
  Result<> write(Instant now, const Recording& recording, bool is_last);

 private:
  std::mutex mutex_;
  std::vector<std::pair<Instant, std::string>> notices_;

  std::filesystem::path path_;
  captions::Subtitles subtitles_;
  Fd file_;
  bool has_failed_ = false;
};

}  // namespace tidemesh::recorder
