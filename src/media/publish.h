#pragma once

#include "client/client.h"

namespace tidemesh::media {

// Either `address`, or `ivf`, or at most one of the video ports and perhaps the speech port.
struct PublishOptions {
  std::optional<std::string> address;  // of a stream, as the user gave it
  // --accept lets a sender such as OBS connect with no server between. Off, because it opens a port, and RTMP
  // does not check who comes. Use it for a sender that can only push. See journal/streams.md.
  bool accepts = false;
  bool ivf = false;  // VP8, on standard input
  std::optional<uint16_t> vp8_port;
  std::optional<uint16_t> h264_port;
  std::optional<uint16_t> opus_port;
  // --thumbnail lets a small tile take 60 kbit/s, not the video's 400. The gain was measured for cameras
  // (journal/thumbnails.md), and not for feeds. Off, because the sender must encode twice. Use it in a large
  // meeting.
  std::optional<uint16_t> thumbnail_port;  // for a small copy of the video, in the same codec
  unsigned kbps = 400;                     // of the video
};

// `tidemesh publish`: makes another program's output this node's camera and microphone.
// It runs until the IVF ends, the input proves unusable, or the node stops.
Result<> run_publish(const std::filesystem::path& api_socket, const PublishOptions& options);

}  // namespace tidemesh::media
