#include "recorder/movie_file.h"

#include <fcntl.h>

#include <algorithm>
#include <array>
#include <utility>

namespace tidemesh::recorder {
namespace {

constexpr int kIoBytes = 64 * 1024;
constexpr int kPicturesPerSecond = 1s / MovieFile::kPictureInterval;
// A player can seek to any of these.
constexpr int kPicturesPerKey = 4 * kPicturesPerSecond;
constexpr int kSoundBitsPerSecond = 80'000;
// A quarter of an hour of a large grid. With more than this in hand, the recording waits for its disk.
constexpr size_t kMostUnwrittenBytes = 256 << 20;

int append(void* unwritten, uint8_t* bytes, int count) {
  Writer{*static_cast<Bytes*>(unwritten)}.bytes({bytes, static_cast<size_t>(count)});
  return count;
}

int write_all(int file, ByteView bytes) {
  while (!bytes.empty()) {
    const ssize_t more = write(file, bytes.data(), bytes.size());
    if (more < 0 && errno != EINTR) return AVERROR(errno);
    bytes = bytes.subspan(static_cast<size_t>(std::max<ssize_t>(more, 0)));
  }
  return 0;
}

// Calls `open` with options in the form "key=value:key=value".
int with_options(const char* text, auto open) {
  AVDictionary* options = nullptr;
  av_dict_parse_string(&options, text, "=", ":", 0);
  const int status = open(&options);
  av_dict_free(&options);
  return status;
}

}  // namespace

Result<std::unique_ptr<MovieFile>> MovieFile::create(const std::filesystem::path& path, Box size, Disk disk) {
  std::unique_ptr<MovieFile> movie{new MovieFile{path, std::move(disk)}};
  return movie->open_encoders(size).and_then([&] { return movie->begin(); }).map([&] {
    return std::move(movie);
  });
}

Result<> MovieFile::open_encoders(Box size) {
  video_.reset(avcodec_alloc_context3(avcodec_find_encoder_by_name("libx264")));
  video_->width = size.width;
  video_->height = size.height;
  video_->pix_fmt = AV_PIX_FMT_YUV420P;
  video_->colorspace = AVCOL_SPC_SMPTE170M;  // as VP8 and WebP have it
  video_->color_range = AVCOL_RANGE_MPEG;
  video_->time_base = {1, kPicturesPerSecond};
  video_->gop_size = kPicturesPerKey;
  sound_.reset(avcodec_alloc_context3(avcodec_find_encoder(AV_CODEC_ID_AAC)));
  sound_->sample_fmt = AV_SAMPLE_FMT_FLTP;
  sound_->sample_rate = kSampleRate;
  sound_->time_base = {1, kSampleRate};
  sound_->bit_rate = kSoundBitsPerSecond;
  av_channel_layout_default(&sound_->ch_layout, 1);

  // With zerolatency the encoder holds back no picture, which a crash would lose.
  for (const auto& [encoder, options] :
       {std::pair{video_.get(), "preset=superfast:tune=zerolatency:crf=25:threads=2"}, {sound_.get(), ""}}) {
    encoder->flags |= AV_CODEC_FLAG_GLOBAL_HEADER;
    AVCodecContext* context = encoder;
    if (with_options(options, [&](AVDictionary** all) { return avcodec_open2(context, nullptr, all); }) < 0)
      return fail("this machine's FFmpeg cannot encode H.264 and AAC; install one that has libx264");
  }
  return {};
}

Result<> MovieFile::begin() {
  file_ = Fd{open(path_.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600)};
  if (!file_) return fail("cannot create {} ({}); choose another name", path_.native(), errno_text());
  const std::filesystem::path folder = path_.has_parent_path() ? path_.parent_path() : ".";
  fsync(Fd{open(folder.c_str(), O_RDONLY | O_CLOEXEC)}.get());

  io_.reset(avio_alloc_context(static_cast<uint8_t*>(av_malloc(kIoBytes)), kIoBytes, true, &unwritten_,
                               nullptr, append, nullptr));
  format_.reset(avformat_alloc_context());
  format_->oformat = av_guess_format("mp4", nullptr, nullptr);
  format_->pb = io_.get();
  for (const AVCodecContext* encoder : {video_.get(), sound_.get()}) {
    AVStream* stream = avformat_new_stream(format_.get(), nullptr);
    avcodec_parameters_from_context(stream->codecpar, encoder);
    stream->time_base = encoder->time_base;
  }
  return check(with_options("movflags=frag_custom+empty_moov+default_base_moof",
                            [&](AVDictionary** all) { return avformat_write_header(format_.get(), all); }));
}

Result<> MovieFile::add_picture(const Picture& picture, Duration at) {
  picture.frame().pts = at / kPictureInterval;
  return encode(*video_, &picture.frame());
}

Result<> MovieFile::add_sound(std::span<const float, kSamplesPerRun> samples) {
  const Av<AVFrame> frame{av_frame_alloc()};
  frame->format = sound_->sample_fmt;
  frame->nb_samples = kSamplesPerRun;
  frame->pts = std::exchange(samples_, samples_ + frame->nb_samples);
  av_channel_layout_copy(&frame->ch_layout, &sound_->ch_layout);
  return check(av_frame_get_buffer(frame.get(), 0)).and_then([&] {
    std::ranges::copy(samples, reinterpret_cast<float*>(frame->data[0]));
    return encode(*sound_, frame.get());
  });
}

// A null frame drains the encoder.
Result<> MovieFile::encode(AVCodecContext& encoder, const AVFrame* frame) {
  const AVStream& stream = *format_->streams[&encoder == sound_.get()];
  const Av<AVPacket> packet{av_packet_alloc()};
  int status = avcodec_send_frame(&encoder, frame);
  while (status >= 0 && avcodec_receive_packet(&encoder, packet.get()) == 0) {
    packet->stream_index = stream.index;
    packet->duration = std::max<int64_t>(packet->duration, 1);
    av_packet_rescale_ts(packet.get(), encoder.time_base, stream.time_base);
    status = av_write_frame(format_.get(), packet.get());
  }
  return check(status);
}

Result<> MovieFile::save() {
  const auto is_busy_after = [&](Duration wait) {
    return writing_.valid() && writing_.wait_for(wait) == std::future_status::timeout;
  };
  return end_fragment().and_then([&]() -> Result<> {
    if (is_busy_after(0s) && unwritten_.size() < kMostUnwrittenBytes) return {};
    return begin_writing().and_then(
        [&] { return is_busy_after(disk_.patience) ? Result<>{} : end_writing(); });
  });
}

Result<> MovieFile::finish() {
  return encode(*video_, nullptr)
      .and_then([&] { return encode(*sound_, nullptr); })
      .and_then([&] { return end_fragment(); })
      .and_then([&] { return check(av_write_trailer(format_.get())); })
      .and_then([&] { return begin_writing(); })
      .and_then([&] { return end_writing(); });
}

Result<> MovieFile::end_fragment() { return check(av_write_frame(format_.get(), nullptr)); }

// If there is no thread to be had, end_writing() does the work.
Result<> MovieFile::begin_writing() {
  avio_flush(io_.get());
  return end_writing().map([&] {
    writing_ =
        std::async(std::launch::async | std::launch::deferred, [this, bytes = std::exchange(unwritten_, {})] {
          if (const int status = write_all(file_.get(), bytes); status < 0) return status;
          return disk_.sync(file_.get()) < 0 ? AVERROR(errno) : 0;
        });
  });
}

Result<> MovieFile::end_writing() { return check(writing_.valid() ? writing_.get() : 0); }

Result<> MovieFile::check(int status) const {
  if (status >= 0) return {};
  std::array<char, AV_ERROR_MAX_STRING_SIZE> reason{};
  av_strerror(status, reason.data(), reason.size());
  return fail("cannot write {} ({}); what was written so far still plays", path_.native(), reason.data());
}

}  // namespace tidemesh::recorder
