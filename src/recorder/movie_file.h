#pragma once

#include <filesystem>

#include "base/result.h"
#include "base/time.h"
#include "platform/descriptor.h"
#include "recorder/picture.h"

namespace tidemesh::recorder {

// H.264 and AAC in a fragmented MP4. Such a file needs no index at its end, so it plays up to its last
// fragment however its writer died.
class MovieFile {
 public:
  static constexpr size_t kSamplesPerRun = 1024;
  static constexpr Duration kPictureInterval = 40ms;

  // Never replaces a file.
  static Result<std::unique_ptr<MovieFile>> create(const std::filesystem::path& path, Box size);

  // Times must rise.
  Result<> add_picture(const Picture& picture, Duration at);
  Result<> add_sound(std::span<const float, kSamplesPerRun> samples);
  // Ends a fragment, and returns once all of the file is on the disk.
  Result<> save();
  Result<> finish();

 private:
  explicit MovieFile(std::filesystem::path path) : path_(std::move(path)) {}
  Result<> open_encoders(Box size);
  Result<> begin();
  Result<> encode(AVCodecContext& encoder, const AVFrame* frame);
  Result<> check(int status) const;

  std::filesystem::path path_;
  Fd file_;
  Av<AVCodecContext> video_;
  Av<AVCodecContext> sound_;
  Av<AVIOContext> io_;
  Av<AVFormatContext> format_;
  int64_t samples_ = 0;
};

}  // namespace tidemesh::recorder
