#pragma once

#include <unistd.h>

#include <filesystem>
#include <functional>
#include <future>

#include "base/result.h"
#include "base/time.h"
#include "platform/descriptor.h"
#include "recorder/movie.h"

namespace tidemesh::recorder {

struct Disk {
  Duration patience = 1h;  // how long saving waits for it, in real time
  std::function<int(int)> sync = fdatasync;
};

// H.264 and AAC in a fragmented MP4. Such a file needs no index at its end, so it plays up to its last
// fragment however its writer died.
class MovieFile : public Movie {
 public:
  // Never replaces a file.
  static Result<std::unique_ptr<MovieFile>> create(const std::filesystem::path& path, Box size,
                                                   Disk disk = {});

  // Ends a fragment, which another thread writes. What a slow disk is not ready for is kept for the next
  // time.
  Result<> save() override;

 private:
  MovieFile(std::filesystem::path path, Disk disk) : path_(std::move(path)), disk_(std::move(disk)) {}
  Result<> begin();
  Result<> write(Av<AVPacket> packet) override;
  Result<> close() override;
  Result<> end_fragment();
  Result<> begin_writing();
  Result<> end_writing();
  Result<> check(int status) const;

  std::filesystem::path path_;
  Disk disk_;
  Fd file_;
  Bytes unwritten_;
  std::future<int> writing_;  // gives an AVERROR, or zero
  Av<AVIOContext> io_;
  Av<AVFormatContext> format_;
};

}  // namespace tidemesh::recorder
