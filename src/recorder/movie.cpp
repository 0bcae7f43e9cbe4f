#include "recorder/movie.h"

#include <algorithm>
#include <utility>

namespace tidemesh::recorder {
namespace {

constexpr int kPicturesPerSecond = 1s / Movie::kPictureInterval;
constexpr int kSoundBitsPerSecond = 80'000;

}  // namespace

Result<> Movie::open_encoders(Box size, Duration between_keys, std::optional<Rate> steady) {
  video_.reset(avcodec_alloc_context3(avcodec_find_encoder_by_name("libx264")));
  video_->width = size.width;
  video_->height = size.height;
  video_->pix_fmt = AV_PIX_FMT_YUV420P;
  video_->colorspace = AVCOL_SPC_SMPTE170M;  // as VP8 and WebP have it
  video_->color_range = AVCOL_RANGE_MPEG;
  video_->time_base = {1, kPicturesPerSecond};
  between_keys_ = between_keys;
  sound_.reset(avcodec_alloc_context3(avcodec_find_encoder(AV_CODEC_ID_AAC)));
  sound_->sample_fmt = AV_SAMPLE_FMT_FLTP;
  sound_->sample_rate = kSampleRate;
  sound_->time_base = {1, kSampleRate};
  sound_->bit_rate = kSoundBitsPerSecond;
  av_channel_layout_default(&sound_->ch_layout, 1);

  // With zerolatency the encoder holds back no picture, which a crash would lose.
  const std::string picture =
      "preset=superfast:tune=zerolatency:threads=2:" +
      (steady ? fmt::format("b={0:.0f}k:maxrate={0:.0f}k:bufsize={0:.0f}k:nal-hrd=cbr", steady->kbps())
              : "crf=25");
  for (const auto& [encoder, options] : {std::pair{video_.get(), picture.c_str()}, {sound_.get(), ""}}) {
    encoder->flags |= AV_CODEC_FLAG_GLOBAL_HEADER;
    if (avcodec_open2(encoder, nullptr, Options{options}.get()) < 0)
      return fail("this machine's FFmpeg cannot encode H.264 and AAC; install one that has libx264");
  }
  return {};
}

void Movie::add_streams_to(AVFormatContext& format) const {
  for (const AVCodecContext* encoder : {video_.get(), sound_.get()}) {
    AVStream* stream = avformat_new_stream(&format, nullptr);
    avcodec_parameters_from_context(stream->codecpar, encoder);
    stream->time_base = encoder->time_base;
  }
}

Result<> Movie::add_picture(const Picture& picture, Duration at) {
  picture.frame().pts = at / kPictureInterval;
  // By the time, since a busy machine leaves pictures out.
  picture.frame().pict_type = at >= next_key_ ? AV_PICTURE_TYPE_I : AV_PICTURE_TYPE_NONE;
  next_key_ = (at / between_keys_ + 1) * between_keys_;
  return encode(*video_, &picture.frame());
}

Result<> Movie::add_sound(std::span<const float, kSamplesPerRun> samples) {
  const Av<AVFrame> frame{av_frame_alloc()};
  frame->format = sound_->sample_fmt;
  frame->nb_samples = kSamplesPerRun;
  frame->pts = std::exchange(samples_, samples_ + frame->nb_samples);
  av_channel_layout_copy(&frame->ch_layout, &sound_->ch_layout);
  if (av_frame_get_buffer(frame.get(), 0) < 0) return fail("there is no memory to encode the sound");
  std::ranges::copy(samples, reinterpret_cast<float*>(frame->data[0]));
  return encode(*sound_, frame.get());
}

// A null frame drains the encoder.
Result<> Movie::encode(AVCodecContext& encoder, const AVFrame* frame) {
  if (const int status = avcodec_send_frame(&encoder, frame); status < 0)
    return fail("the encoder has failed ({})", describe(status));
  while (true) {
    Av<AVPacket> packet{av_packet_alloc()};
    if (avcodec_receive_packet(&encoder, packet.get()) != 0) return {};
    packet->stream_index = &encoder == sound_.get();
    packet->duration = std::max<int64_t>(packet->duration, 1);
    packet->time_base = encoder.time_base;
    if (const Result<> written = write(std::move(packet)); !written) return written;
  }
}

Result<> Movie::finish() {
  return encode(*video_, nullptr).and_then([&] { return encode(*sound_, nullptr); }).and_then([&] {
    return close();
  });
}

}  // namespace tidemesh::recorder
