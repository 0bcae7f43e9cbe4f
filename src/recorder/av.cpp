#include "recorder/av.h"

#include <algorithm>

namespace tidemesh::recorder {
namespace {

constexpr int64_t kMaxPixels = 4096 * 2304;

}  // namespace

Decoder::Decoder(AVCodecID codec) : context_(avcodec_alloc_context3(avcodec_find_decoder(codec))) {
  context_->max_pixels = kMaxPixels;
  context_->flags |= AV_CODEC_FLAG_LOW_DELAY;
  if (codec == AV_CODEC_ID_OPUS) {
    context_->sample_rate = kSampleRate;
    av_channel_layout_default(&context_->ch_layout, 1);
  }
  avcodec_open2(context_.get(), nullptr, nullptr);  // one that is not open refuses every packet
}

Av<AVFrame> Decoder::decode(ByteView packet) {
  const Av<AVPacket> padded{av_packet_alloc()};
  if (packet.empty() || av_new_packet(padded.get(), static_cast<int>(packet.size())) < 0) return nullptr;
  std::ranges::copy(packet, padded->data);
  if (avcodec_send_packet(context_.get(), padded.get()) < 0) return nullptr;
  Av<AVFrame> last;
  for (Av<AVFrame> next{av_frame_alloc()}; avcodec_receive_frame(context_.get(), next.get()) == 0;
       next.reset(av_frame_alloc())) {
    last = std::move(next);
  }
  return last;
}

}  // namespace tidemesh::recorder
