#pragma once

#include <filesystem>

#include "base/time.h"
#include "media/stream_address.h"
#include "recorder/av.h"

namespace tidemesh::recorder {

// Where a broadcast goes. Any call may block. Each gives an AVERROR, or zero.
class Outlet {
 public:
  virtual ~Outlet() = default;

  // For a person, with no secret.
  virtual std::string name() const = 0;
  virtual const char* advice() const = 0;
  virtual const char* muxer() const = 0;
  // Up to and with the header.
  virtual int open(AVFormatContext& format) = 0;
  // A failure that the muxer has passed over.
  virtual int trouble() const { return 0; }
  // After the trailer. It succeeds only once all that was written has arrived.
  virtual int close(AVFormatContext& format, Duration patience) = 0;
};

std::unique_ptr<Outlet> rtmp_outlet(const media::StreamAddress& address);
// The playlist, and its segments beside it. It replaces no file.
Result<std::unique_ptr<Outlet>> hls_outlet(const std::filesystem::path& playlist);

}  // namespace tidemesh::recorder
