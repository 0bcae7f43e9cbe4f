#include "media/rtp_writer.h"

#include <algorithm>
#include <cmath>

#include "media/opus.h"

namespace tidemesh::media {
namespace {

// Speech within this of where the last packet ended follows on from it, since every gap would be heard.
// One lost 20 ms packet is beyond it, and leaves its gap.
constexpr Duration kSpeechJitter = 15ms;

}  // namespace

std::vector<Bytes> RtpWriter::write(ByteView frame, Instant captured, Instant now) {
  const Duration due = captured - origin_;
  if (keeps_step_ && !lag_.keeps(due, next_time_ - due, now - origin_)) return {};
  time_ = place(frame, due);
  std::vector<Bytes> datagrams = format_.pack(frame);
  for (Bytes& datagram : datagrams) {
    payload_bytes_ += static_cast<uint32_t>(datagram.size());
    datagram = write_rtp({.marker = format_.track == Track::video && &datagram == &datagrams.back(),
                          .payload_type = format_.payload_type,
                          .sequence = static_cast<uint16_t>(packets_++),
                          .timestamp = timestamp(),
                          .sender = sender(),
                          .payload = datagram});
  }
  return datagrams;
}

Bytes RtpWriter::report() const {
  return write_rtcp({sender(), origin_.time_since_epoch() + time_, timestamp(), packets_, payload_bytes_});
}

// Capture times wobble with the estimate of the source's clock, but a receiver needs them to advance.
Duration RtpWriter::place(ByteView frame, Duration captured) {
  const bool speech = format_.track == Track::speech;
  const Duration time = captured <= next_time_ + (speech ? kSpeechJitter : 0us) ? next_time_ : captured;
  next_time_ = time + (speech ? opus_duration(frame).value_or(1ms) : 1ms);
  return time;
}

uint32_t RtpWriter::timestamp() const {
  return static_cast<uint32_t>(std::llround(to_seconds(time_) * format_.ticks_per_second));
}

std::string describe(std::span<const RtpTrack> tracks) {
  std::string sdp = "v=0\r\no=- 0 0 IN IP4 127.0.0.1\r\ns=Tidemesh\r\nc=IN IP4 127.0.0.1\r\nt=0 0\r\n";
  for (const auto& [format, port] : tracks) {
    const char* kind = format->track == Track::video ? "video" : "audio";
    sdp += fmt::format("m={} {} RTP/AVP {}\r\n", kind, port, format->payload_type);
    sdp += fmt::format("a=rtpmap:{} {}\r\n", format->payload_type, format->encoding);
    if (!format->parameters.empty())
      sdp += fmt::format("a=fmtp:{} {}\r\n", format->payload_type, format->parameters);
  }
  return sdp;
}

}  // namespace tidemesh::media
