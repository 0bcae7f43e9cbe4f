#include "media/rtp_reader.h"

#include <algorithm>
#include <utility>

namespace tidemesh::media {
namespace {

constexpr uint8_t kFirstDynamicType = 96;  // those below name other codecs

// A bad frame adds this much distrust and a good one takes one away: so it gives up on ten bad frames in a
// row, or on a feed that keeps having more than one in ten.
constexpr int kDistrustPerError = 10;
constexpr int kMaxDistrust = 100;

}  // namespace

Result<std::optional<FeedFrame>> RtpReader::read(ByteView datagram) {
  if (is_rtcp(datagram)) return std::nullopt;
  const Result<RtpPacket> packet = parse_rtp(datagram);
  if (!packet) return tolerate(packet.error());
  if (packet->payload_type < kFirstDynamicType) {
    return tolerate(
        {fmt::format("it has RTP payload type {}, which is not {}", packet->payload_type, format_.name)});
  }
  follow(*packet);
  if (skipping_ || packet->payload.empty()) return std::nullopt;

  Result<std::optional<FeedFrame>> frame = assemble(*packet);
  if (frame) return frame;
  abandon_frame();
  return after_gap_ ? std::nullopt : tolerate(frame.error());
}

// Notices gaps, a new sender, and where frames begin.
void RtpReader::follow(const RtpPacket& packet) {
  const bool same_sender = last_ && last_->sender == packet.sender;
  const bool in_turn = same_sender && packet.sequence == static_cast<uint16_t>(last_->sequence + 1);
  const bool new_frame =
      !same_sender || last_->marker || last_->timestamp != packet.timestamp || format_.track == Track::speech;
  if (!same_sender) h264_parameters_ = {};  // they were another encoder's
  if (!in_turn || (new_frame && !frame_.empty())) abandon_frame();
  if (new_frame) {
    skipping_ = false;
    after_gap_ = !in_turn;
  }
  if (same_sender) ticks_ += static_cast<int32_t>(packet.timestamp - last_->timestamp);
  last_ = packet;
  last_->payload = {};
}

Result<std::optional<FeedFrame>> RtpReader::assemble(const RtpPacket& packet) {
  if (const Result<> unpacked = format_.unpack(packet.payload, frame_); !unpacked) {
    return tl::unexpected{unpacked.error()};
  }
  const bool last = packet.marker || format_.track == Track::speech;
  if (last && format_.codec == Codec::h264) {
    if (const Result<> completed = h264_parameters_.complete(frame_); !completed) {
      distrust_ += kMaxDistrust;  // no frame is of any use without them
      return tl::unexpected{completed.error()};
    }
  }
  if (frame_.size() > kMaxFrameBytes)
    return fail("a frame has over {} bytes; lower the bit rate", kMaxFrameBytes);
  return last ? finish_frame() : std::nullopt;
}

Result<std::optional<FeedFrame>> RtpReader::finish_frame() {
  const Result<Role> role = format_.inspect(frame_);
  if (!role) return tl::unexpected{role.error()};
  distrust_ = std::max(0, distrust_ - 1);
  const Duration time = from_seconds(static_cast<double>(ticks_) / format_.ticks_per_second);
  return FeedFrame{std::exchange(frame_, {}), *role, time, std::exchange(after_loss_, false)};
}

Result<std::optional<FeedFrame>> RtpReader::tolerate(Error error) {
  distrust_ += kDistrustPerError;
  if (distrust_ >= kMaxDistrust) return tl::unexpected{std::move(error)};
  return std::nullopt;
}

void RtpReader::abandon_frame() {
  frame_.clear();
  skipping_ = true;
  after_loss_ = true;
}

}  // namespace tidemesh::media
