#pragma once

#include <string>

#include "media/format.h"
#include "media/rtp.h"
#include "media/speech_lag.h"

namespace tidemesh::media {

// Cuts one track's frames into RTP, timed by their capture.
class RtpWriter {
 public:
  // Timestamps count from `origin`, which tracks that belong together must share.
  RtpWriter(const Format& format, Instant origin, bool beside_video = true)
      : format_(format), origin_(origin), keeps_step_(beside_video && format.track == Track::speech) {}

  // Speech that would fall behind the picture waits until it is clear what it is. If live speech follows, it
  // was a backlog, and is left out. If a pause follows, it was a batch, and comes from the next call.
  std::vector<Bytes> write(ByteView frame, Instant captured, Instant now);
  std::vector<Bytes> write(ByteView frame, Instant captured) { return write(frame, captured, captured); }
  // The packets of a batch that has waited long enough.
  std::vector<Bytes> poll(Instant now);
  bool has_cut() const { return has_cut_; }
  // RTCP for the frame last written.
  Bytes report() const;

 private:
  void pack(ByteView frame, Duration captured, std::vector<Bytes>& datagrams);
  Duration place(ByteView frame, Duration captured);
  uint32_t sender() const { return format_.payload_type; }
  uint32_t timestamp() const;

  const Format& format_;
  Instant origin_;
  bool keeps_step_;
  Duration time_{};       // of the frame last written
  Duration next_time_{};  // the earliest that the next may have
  SpeechLag lag_{SpeechLag::Burst::backlog};
  std::vector<std::pair<Bytes, Duration>> held_;  // with their capture times
  Duration held_length_{};
  bool has_cut_ = false;
  uint32_t packets_ = 0;
  uint32_t payload_bytes_ = 0;
};

struct RtpTrack {
  const Format* format;
  uint16_t port;        // on 127.0.0.1; its RTCP goes to the next one
  std::string profile;  // of H.264
};

// The SDP by which ffmpeg, GStreamer or a player receives these tracks.
std::string describe(std::span<const RtpTrack> tracks);

}  // namespace tidemesh::media
