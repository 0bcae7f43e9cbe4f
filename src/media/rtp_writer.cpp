#include "media/rtp_writer.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "media/opus.h"

namespace tidemesh::media {
namespace {

// Speech within this of where the last packet ended follows on from it, since every gap would be heard.
// One lost 20 ms packet is beyond it, and leaves its gap.
constexpr Duration kSpeechJitter = 15ms;

}  // namespace

std::vector<Bytes> RtpWriter::write(ByteView frame, Instant captured, Instant now) {
  const Duration due = captured - origin_;
  std::vector<Bytes> datagrams = poll(now);
  const bool in_step = !keeps_step_ || lag_.keeps(due, next_time_ - due, now - origin_);
  if (!in_step || !held_.empty()) {
    if (!lag_.may_be_batch()) {
      held_.clear();
      held_length_ = {};
    } else if (next_time_ + held_length_ - due <= SpeechLag::kLongestBatch &&
               held_length_ <= SpeechLag::kLongestBatch) {
      held_.emplace_back(Bytes{frame.begin(), frame.end()}, due);
      held_length_ += opus_duration(frame).value_or(1ms);
      return datagrams;
    }
    has_cut_ = true;
  }
  if (in_step && held_.empty()) pack(frame, due, datagrams);
  return datagrams;
}

std::vector<Bytes> RtpWriter::poll(Instant now) {
  std::vector<Bytes> datagrams;
  if (!lag_.has_paused(now - origin_)) return datagrams;
  for (const auto& [frame, captured] : std::exchange(held_, {})) pack(frame, captured, datagrams);
  held_length_ = {};
  return datagrams;
}

void RtpWriter::pack(ByteView frame, Duration captured, std::vector<Bytes>& datagrams) {
  time_ = place(frame, captured);
  const std::vector<Bytes> payloads = format_.pack(frame);
  for (const Bytes& payload : payloads) {
    payload_bytes_ += static_cast<uint32_t>(payload.size());
    datagrams.push_back(write_rtp({.marker = format_.track == Track::video && &payload == &payloads.back(),
                                   .payload_type = format_.payload_type,
                                   .sequence = static_cast<uint16_t>(packets_++),
                                   .timestamp = timestamp(),
                                   .sender = sender(),
                                   .payload = payload}));
  }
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
  for (const auto& [format, port, profile] : tracks) {
    const char* kind = format->track == Track::video ? "video" : "audio";
    sdp += fmt::format("m={} {} RTP/AVP {}\r\n", kind, port, format->payload_type);
    sdp += fmt::format("a=rtpmap:{} {}\r\n", format->payload_type, format->encoding);
    if (format->parameters.empty()) continue;
    sdp += fmt::format("a=fmtp:{} {}{}{}\r\n", format->payload_type, format->parameters,
                       profile.empty() ? "" : ";profile-level-id=", profile);
  }
  return sdp;
}

}  // namespace tidemesh::media
