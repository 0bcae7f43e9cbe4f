#include "recorder/transcoders.h"

#include <cmath>

#include "sound/speech_meter.h"

namespace tidemesh::recorder {
namespace {

// As docs/ffmpeg.md asks of any feed. Viewers who need one sooner ask for it.
constexpr Duration kBetweenKeysOfAFeed = 3s;
constexpr size_t kSamplesPerPacket = kSampleRate / (1s / SoundTranscoder::kPacket);

// With square pixels, and never larger than it comes.
Box size_within(const AVFrame& picture, int lines) {
  const AVRational shape = picture.sample_aspect_ratio;
  const double width = picture.width * (shape.num > 0 && shape.den > 0 ? av_q2d(shape) : 1);
  const double height = picture.height;
  const double scale =
      std::min({1.0, lines / std::min(width, height), lines * 16.0 / 9 / std::max(width, height)});
  const auto even = [&](double side) {
    return std::max(static_cast<int>(std::lround(side * scale)) & ~1, 2);
  };
  return {0, 0, even(width), even(height)};
}

}  // namespace

Result<> PictureTranscoder::open(Box size) {
  encoder_.reset(avcodec_alloc_context3(avcodec_find_encoder_by_name("libvpx")));
  encoder_->width = size.width;
  encoder_->height = size.height;
  encoder_->pix_fmt = AV_PIX_FMT_YUV420P;
  encoder_->time_base = {1, 1000};
  encoder_->gop_size = INT_MAX;
  const std::string options = fmt::format(
      "deadline=realtime:cpu-used=-6:lag-in-frames=0:threads=1:max-intra-rate=450:"
      "b={0:.0f}k:minrate={0:.0f}k:maxrate={0:.0f}k:bufsize={1:.0f}k",
      rate_.kbps(), rate_.kbps() / 2);
  if (avcodec_open2(encoder_.get(), nullptr, Options{options.c_str()}.get()) < 0)
    return fail("this machine's FFmpeg cannot encode VP8; install one that has libvpx");
  return {};
}

Result<std::optional<media::FeedFrame>> PictureTranscoder::take(const AVFrame& picture, Duration time) {
  const Duration interval = Duration{1s} / per_second_;
  const Duration step = last_time_ ? time - *last_time_ : Duration{-1};
  const bool has_jumped = step < 0s || step > 1s;
  if (has_jumped) due_ = time;
  if (time < due_ - interval / 4) return std::nullopt;
  due_ = std::max(due_, time - interval) + interval;
  last_time_ = time;

  const Box size = size_within(picture, lines_);
  if (!encoder_ || encoder_->width != size.width || encoder_->height != size.height) {
    if (const Result<> opened = open(size); !opened) return tl::unexpected{opened.error()};
  }
  const Picture scaled = scaler_.scale(picture, size.width, size.height);
  // The encoder gives each picture the bits of one tick.
  const Duration lasts = has_jumped ? interval : std::max<Duration>(step, 1ms);
  encoder_->ticks_per_frame = static_cast<int>(lasts / 1ms);
  scaled.frame().pts = (encoded_ += lasts) / 1ms;
  if (!key_time_ || encoded_ >= *key_time_ + kBetweenKeysOfAFeed)
    scaled.frame().pict_type = AV_PICTURE_TYPE_I;
  if (const int status = avcodec_send_frame(encoder_.get(), &scaled.frame()); status < 0)
    return fail("the encoder has failed ({})", describe(status));
  const Av<AVPacket> packet{av_packet_alloc()};
  if (avcodec_receive_packet(encoder_.get(), packet.get()) != 0) return std::nullopt;
  const bool is_key = (packet->flags & AV_PKT_FLAG_KEY) != 0;
  if (is_key) key_time_ = encoded_;
  return media::FeedFrame{
      {packet->data, packet->data + packet->size}, is_key ? media::Role::key : media::Role::reference, time};
}

Result<std::vector<SoundTranscoder::Packet>> SoundTranscoder::take(const AVFrame& sound, Duration time) {
  const Av<AVFrame> mono{av_frame_alloc()};
  mono->format = AV_SAMPLE_FMT_FLT;
  mono->sample_rate = kSampleRate;
  av_channel_layout_default(&mono->ch_layout, 1);
  int status = swr_convert_frame(resampler_.get(), mono.get(), &sound);
  if (status == AVERROR_INPUT_CHANGED) {
    swr_close(resampler_.get());
    status = swr_convert_frame(resampler_.get(), mono.get(), &sound);
  }
  if (status < 0) return fail("its sound cannot be converted ({})", describe(status));

  time -= from_seconds(static_cast<double>(samples_.size()) / kSampleRate);
  for (const float sample :
       std::span{reinterpret_cast<float*>(mono->data[0]), static_cast<size_t>(mono->nb_samples)})
    samples_.push_back(std::isfinite(sample) ? std::clamp(sample, -1.0F, 1.0F) : 0);
  std::vector<Packet> packets;
  std::span<const float> rest{samples_};
  for (; rest.size() >= kSamplesPerPacket; rest = rest.subspan(kSamplesPerPacket), time += kPacket) {
    const auto run = rest.first(kSamplesPerPacket);
    packets.push_back({{encoder_.encode(run), media::Role::standalone, time}, sound::level_of(run)});
  }
  samples_.erase(samples_.begin(), samples_.end() - std::ssize(rest));
  return packets;
}

}  // namespace tidemesh::recorder
