#pragma once

#include <memory>

#include "media/format.h"

namespace tidemesh::media {

// Where `tidemesh watch` puts frames.
class Sink {
 public:
  enum class Outcome : uint8_t {
    taken,
    not_ready,  // nobody is reading yet, so video must start again from a key frame
    closed,     // the reader has finished
  };

  virtual ~Sink() = default;
  // Video begins with a key frame.
  virtual Result<Outcome> write(const Format& format, ByteView frame, Instant captured) = 0;
  // Sends what it has held back, once that is due. Call it every kTendGap.
  virtual void tend() {}
  static constexpr Duration kTendGap = 100ms;
};

// VP8 or VP9 on standard output.
std::unique_ptr<Sink> make_ivf_sink();
// RTP to ports on this machine. Once the video's codec is known, it writes the SDP to standard output and
// closes that, so that a program at the other end of a pipe can start.
Result<std::unique_ptr<Sink>> make_rtp_sink(std::optional<uint16_t> video_port,
                                            std::optional<uint16_t> speech_port);

}  // namespace tidemesh::media
