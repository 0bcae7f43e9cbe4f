#include "recorder/source.h"

namespace tidemesh::recorder {
namespace {

// Those of cameras, drones and encoders. FFmpeg has hundreds more, which a sender has no business with.
constexpr const char* kSourceCodecs =
    "h264,hevc,vp8,vp9,mpeg2video,mpeg4,mjpeg,flv,aac,aac_latm,opus,mp2,mp2float,mp3,mp3float,ac3,pcm_alaw,"
    "pcm_mulaw,pcm_s16be,pcm_s16le,g722,g726,g726le";

Result<Av<AVCodecContext>> open_decoder(const AVStream& stream) {
  const AVCodecID codec = stream.codecpar->codec_id;
  Av<AVCodecContext> decoder{avcodec_alloc_context3(avcodec_find_decoder(codec))};
  avcodec_parameters_to_context(decoder.get(), stream.codecpar);
  decoder->pkt_timebase = stream.time_base;
  decoder->max_pixels = Decoder::kMaxPixels;
  decoder->codec_whitelist = av_strdup(kSourceCodecs);
  if (avcodec_open2(decoder.get(), nullptr, nullptr) < 0)
    return fail("it is in {}, which cannot be decoded here; send H.264 and AAC", avcodec_get_name(codec));
  return decoder;
}

}  // namespace

// The format is named, since one that is guessed could be a playlist, and lead to other addresses.
Result<> Source::open(const media::StreamAddress& address, bool accepts) {
  const std::string_view scheme = address.scheme();
  const char* demuxer = scheme == "rtsp" ? "rtsp" : scheme == "srt" ? "mpegts" : "flv";
  Options options{kNetworkOptions};
  if (scheme == "rtsp") av_dict_set(options.get(), "rtsp_flags", "prefer_tcp", 0);
  if (accepts && scheme == "srt") av_dict_set(options.get(), "mode", "listener", 0);
  if (accepts && scheme == "rtmp") av_dict_set(options.get(), "listen", "1", 0);
  format_ = avformat_alloc_context();
  format_->interrupt_callback = {[](void* self) -> int { return static_cast<Source*>(self)->give_up_(); },
                                 this};
  const int status =
      avformat_open_input(&format_, address.secret().c_str(), av_find_input_format(demuxer), options.get());
  return status < 0 ? fail("{}; check the address, and its password or key", describe(status)) : Result<>{};
}

Result<> Source::read(const Take& take) {
  const Av<AVPacket> packet{av_packet_alloc()};
  const int status = av_read_frame(format_, packet.get());
  if (status == AVERROR(EAGAIN)) return {};
  // A wait that is ended hands over the part of a picture that had come, which would pass for damage.
  if (status < 0 || give_up_()) return fail("it has ended or broken off");
  const AVStream& stream = *format_->streams[packet->stream_index];
  const AVMediaType type = stream.codecpar->codec_type;
  if ((type != AVMEDIA_TYPE_VIDEO && type != AVMEDIA_TYPE_AUDIO) || packet->size == 0) return {};
  if (!lanes_.contains(type)) {
    Result<Av<AVCodecContext>> decoder = open_decoder(stream);
    if (!decoder) return tl::unexpected{decoder.error()};
    lanes_.emplace(type, Lane{stream.index, std::move(*decoder)});
  }
  Lane& lane = lanes_.at(type);
  return lane.stream == stream.index ? decode(lane, *packet, take) : Result<>{};
}

Result<> Source::decode(Lane& lane, const AVPacket& packet, const Take& take) {
  bool is_damaged =
      avcodec_send_packet(lane.decoder.get(), &packet) < 0 || (packet.flags & AV_PKT_FLAG_CORRUPT) != 0;
  const bool had_begun = lane.has_begun;
  for (const Av<AVFrame> frame{av_frame_alloc()};
       avcodec_receive_frame(lane.decoder.get(), frame.get()) == 0;) {
    lane.has_begun = true;
    is_damaged |= frame->decode_error_flags != 0;
    const int64_t ticks = frame->best_effort_timestamp;
    const double usual_step = frame->sample_rate > 0 ? 1.0 * frame->nb_samples / frame->sample_rate : 0.04;
    constexpr double kFarthest = 1e9;
    lane.time = ticks == AV_NOPTS_VALUE
                    ? lane.time + from_seconds(usual_step)
                    : from_seconds(std::clamp(static_cast<double>(ticks) * av_q2d(lane.decoder->pkt_timebase),
                                              -kFarthest, kFarthest));
    if (const Result<> taken = take(lane.decoder->codec_type, *frame, lane.time); !taken) return taken;
  }
  damaged_ += had_begun && is_damaged;
  return {};
}

}  // namespace tidemesh::recorder
