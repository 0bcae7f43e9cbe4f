#pragma once

#include "media/format.h"

// IVF: a 32-byte header, then each frame behind its length and time. It needs no seeking, so it suits a
// pipe.
namespace tidemesh::media {

class IvfReader {
 public:
  void append(ByteView bytes);
  // The next whole frame, if there is one. After a failure nothing more can be read.
  Result<std::optional<FeedFrame>> next();
  // At the end of the input: fails if that came in the middle of something.
  Result<> finish() const;

 private:
  Result<> read_header();

  Bytes unread_;
  std::optional<double> seconds_per_tick_;  // once the header is read
};

class IvfWriter {
 public:
  // The bytes to write for one frame. The first must be a key frame.
  Result<Bytes> write(const Format& format, ByteView frame, Instant captured);

 private:
  std::optional<Instant> origin_;
  const Format* format_ = nullptr;  // of the first frame
  int64_t last_ms_ = -1;
};

}  // namespace tidemesh::media
