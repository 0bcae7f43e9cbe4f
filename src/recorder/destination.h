#pragma once

#include <atomic>

#include "media/record.h"
#include "recorder/movie.h"

namespace tidemesh::recorder {

// What `record` writes to: an MP4 file, an HLS playlist or an RTMP server.
struct Destination {
  static Result<Destination> open(const media::RecordOptions& options, Box size,
                                  const std::atomic<bool>& stop);

  std::unique_ptr<Movie> movie;
  std::string name;                 // with no secret
  std::filesystem::path subtitles;  // empty if it has no place for them
};

}  // namespace tidemesh::recorder
