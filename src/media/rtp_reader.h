#pragma once

#include "media/format.h"
#include "media/h264.h"
#include "media/rtp.h"

namespace tidemesh::media {

// Puts one track's frames together from RTP. The sender is on this machine, so a packet out of turn is a
// loss.
//
// A picture ends where the next begins, by its timestamp or its first slice. The marker only saves waiting
// for that, and H.264's is a hint that cameras get wrong (RFC 6184, 5.1). A camera may begin to at any time,
// so only VP8's counts.
class RtpReader {
 public:
  using Frames = std::vector<FeedFrame>;
  // Far more than lies between the packets of one picture, even if its sender spreads them out.
  static constexpr Duration kPause = 250ms;

  explicit RtpReader(const Format& format) : format_(format) {}

  // The frames that this datagram completes. A stray datagram or a damaged frame is dropped, but once they
  // are common it fails, and says what is wrong with them.
  Result<Frames> read(ByteView datagram);
  // For when nothing has come for kPause: the picture that has been waiting for the next.
  Result<Frames> flush();
  // The SSRC of the last packet.
  uint32_t sender() const { return last_ ? last_->sender : 0; }

 private:
  Result<> follow(const RtpPacket& packet, const PayloadPlace& place, Frames& done);
  Result<> assemble(const RtpPacket& packet, const PayloadPlace& place, Frames& done);
  Result<> finish_frame(Frames& done);
  Result<> reject_frame(Error error);
  Result<> tolerate(Error error);
  void abandon_frame();

  const Format& format_;
  H264Parameters h264_parameters_;
  bool has_marked_ = false;        // this sender, any picture
  std::optional<RtpPacket> last_;  // its header only
  int64_t ticks_ = 0;              // its timestamp, without wrapping
  Bytes frame_;
  bool has_picture_ = false;  // the frame is more than what goes before a picture
  bool is_cut_ = false;       // it stops in the middle of a unit
  bool marked_ = false;       // the latest picture, which may have been handed on
  bool skipping_ = false;     // the rest of this frame
  bool after_gap_ = false;    // this frame may lack its start through no fault of the sender's
  bool after_loss_ = false;   // since the last whole frame
  int distrust_ = 0;
};

}  // namespace tidemesh::media
