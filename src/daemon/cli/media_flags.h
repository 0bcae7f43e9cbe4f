#pragma once

#include <CLI/CLI.hpp>

#include "daemon/cli/whole_number.h"
#include "media/publish.h"
#include "media/record.h"
#include "media/watch.h"

// The flags of `tidemesh publish`, `watch` and `record`.
namespace tidemesh {

inline CLI::Option* add_rtp_port(CLI::App& command, const std::string& flag, std::optional<uint16_t>& port,
                                 const std::string& purpose) {
  return command.add_option(flag, port, purpose)
      ->type_name("PORT")
      ->transform(whole_number())
      ->check(CLI::Range(1, 65534).description(""));
}

inline void add_publish_flags(CLI::App& command, media::PublishOptions& options) {
  auto* ivf = command.add_flag("--ivf", options.ivf, "Read VP8 from standard input, as IVF");
  auto* vp8 = add_rtp_port(command, "--vp8", options.vp8_port, "Take VP8 as RTP on this port of 127.0.0.1");
  auto* h264 = add_rtp_port(command, "--h264", options.h264_port, "The same for H.264, without B-frames");
  auto* opus = add_rtp_port(command, "--opus", options.opus_port, "The same for Opus speech");
  auto* thumbnail = add_rtp_port(command, "--thumbnail", options.thumbnail_port,
                                 "The same for a copy of the video at 60 kbit/s, for small tiles");
  ivf->excludes(vp8, h264, opus, thumbnail);
  vp8->excludes(h264);
  auto* address =
      command.add_option("address", options.address,
                         "Of a stream: rtsp://, rtmp://, rtmps:// or srt://. With -, read it from "
                         "standard input");
  address->type_name("")->excludes(ivf, vp8, h264, opus, thumbnail);
  command.add_flag("--accept", options.accepts, "Wait at that address for the sender, such as OBS")
      ->needs(address);
  command.add_option("--kbps", options.kbps, "The rate at which the video is encoded (default: 400)")
      ->type_name("N")
      ->transform(whole_number())
      ->check(CLI::Range(16, 50'000).description(""));
  command.footer(
      "Example: ffmpeg -re -i drone.mp4 -vf scale=-2:360 -c:v libvpx -b:v 400k -g 60 -f ivf - | tidemesh "
      "publish --ivf");
}

inline void add_watch_flags(CLI::App& command, media::WatchOptions& options) {
  command.add_option("member", options.member, "A member's name, or the start of its id")
      ->type_name("")
      ->required();
  auto* ivf = command.add_flag("--ivf", options.ivf, "Write VP8 or VP9 to standard output, as IVF");
  ivf->excludes(add_rtp_port(command, "--video", options.video_port,
                             "Send video as RTP to this port of 127.0.0.1, and print the SDP"),
                add_rtp_port(command, "--speech", options.speech_port, "The same for speech"));
  command.footer("Example: tidemesh watch Drone --ivf > recording.ivf");
}

inline void add_record_flags(CLI::App& command, media::RecordOptions& options) {
  command
      .add_option("file", options.file,
                  "A new .mp4 file, a new .m3u8 playlist for HLS, or an rtmp:// or rtmps:// address. With -, "
                  "read the address from standard input")
      ->type_name("")
      ->required();
  command.add_flag("--grid", options.grid,
                   "Show all cameras, even while there is a spotlight or a shared screen");
  command.add_option("--height", options.height, "Of the picture: 360, 720 or 1080 (default)")
      ->type_name("N")
      ->transform(whole_number())
      ->check(CLI::IsMember({360, 720, 1080}).description(""));
  command.footer("Everybody sees that you are recording. Example: tidemesh record daily-call.mp4");
}

}  // namespace tidemesh
