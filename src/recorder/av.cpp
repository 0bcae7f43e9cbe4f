#include "recorder/av.h"

extern "C" {
#include <libavutil/imgutils.h>
}

#include <algorithm>
#include <array>

namespace tidemesh::recorder {
namespace {

// A slice of H.264 can cover a whole picture in ten bytes. The largest frame, cut to fit datagrams, has 220.
constexpr size_t kMaxUnits = 512;

size_t count_h264_units(ByteView packet) {
  size_t units = 0;
  for (size_t at = 2; at < packet.size(); ++at)
    units += packet[at] == 1 && packet[at - 1] == 0 && packet[at - 2] == 0;
  return units;
}

// Beside those that it refers to or puts in order: the one that it is making, and those that are in use.
constexpr int kSparePictures = 4;
constexpr int kVp9References = 8;  // which its decoder does not tell

int get_claimed_buffer(AVCodecContext* codec, AVFrame* frame, int flags) {
  const int64_t each =
      av_image_get_buffer_size(static_cast<AVPixelFormat>(frame->format), frame->width, frame->height, 1);
  const int references = codec->codec_id == AV_CODEC_ID_VP9 ? kVp9References : codec->refs;
  const int pictures = references + codec->has_b_frames + kSparePictures;
  if (!static_cast<PictureMemory*>(codec->opaque)->claim(each * pictures)) return AVERROR(ENOMEM);
  return avcodec_default_get_buffer2(codec, frame, flags);
}

}  // namespace

std::string describe(int status) {
  std::array<char, AV_ERROR_MAX_STRING_SIZE> reason{};
  av_strerror(status, reason.data(), reason.size());
  return reason.data();
}

int write_to(AVFormatContext& format, AVPacket& packet, int (*write)(AVFormatContext*, AVPacket*)) {
  av_packet_rescale_ts(&packet, packet.time_base, format.streams[packet.stream_index]->time_base);
  return write(&format, &packet);
}

Decoder::Decoder(AVCodecID codec, int64_t max_pixels)
    : context_(avcodec_alloc_context3(avcodec_find_decoder(codec))) {
  context_->max_pixels = max_pixels;
  context_->flags |= AV_CODEC_FLAG_LOW_DELAY;
  if (codec == AV_CODEC_ID_VP8 || codec == AV_CODEC_ID_VP9 || codec == AV_CODEC_ID_H264) {
    context_->opaque = memory_.get();
    context_->get_buffer2 = get_claimed_buffer;
  }
  avcodec_open2(context_.get(), nullptr, nullptr);  // one that is not open refuses every packet
}

Av<AVFrame> Decoder::decode(ByteView packet) {
  refused_ = true;
  if (context_->codec_id == AV_CODEC_ID_H264 && count_h264_units(packet) > kMaxUnits) return nullptr;
  const Av<AVPacket> padded{av_packet_alloc()};
  if (packet.empty() || av_new_packet(padded.get(), static_cast<int>(packet.size())) < 0) return nullptr;
  std::ranges::copy(packet, padded->data);
  if (avcodec_send_packet(context_.get(), padded.get()) < 0) return nullptr;
  refused_ = false;
  Av<AVFrame> last;
  for (Av<AVFrame> next{av_frame_alloc()}; avcodec_receive_frame(context_.get(), next.get()) == 0;
       next.reset(av_frame_alloc())) {
    last = std::move(next);
  }
  return last;
}

}  // namespace tidemesh::recorder
