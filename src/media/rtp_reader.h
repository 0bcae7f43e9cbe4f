#pragma once

#include "media/format.h"
#include "media/h264.h"
#include "media/rtp.h"

namespace tidemesh::media {

// Puts one track's frames together from RTP. The sender is on this machine, so a packet out of turn is a
// loss.
class RtpReader {
 public:
  explicit RtpReader(const Format& format) : format_(format) {}

  // The frame that this datagram completes, if any. A stray datagram or a damaged frame is dropped, but
  // once they are common it fails, and says what is wrong with them.
  Result<std::optional<FeedFrame>> read(ByteView datagram);

 private:
  void follow(const RtpPacket& packet);
  Result<std::optional<FeedFrame>> assemble(const RtpPacket& packet);
  Result<std::optional<FeedFrame>> finish_frame();
  Result<std::optional<FeedFrame>> tolerate(Error error);
  void abandon_frame();

  const Format& format_;
  H264Parameters h264_parameters_;
  std::optional<RtpPacket> last_;  // its header only
  int64_t ticks_ = 0;              // its timestamp, without wrapping
  Bytes frame_;
  bool skipping_ = false;    // the rest of this frame
  bool after_gap_ = false;   // this frame may lack its start through no fault of the sender's
  bool after_loss_ = false;  // since the last whole frame
  int distrust_ = 0;
};

}  // namespace tidemesh::media
