#pragma once

extern "C" {
#include <libavcodec/avcodec.h>
#include <libavformat/avformat.h>
#include <libswresample/swresample.h>
#include <libswscale/swscale.h>
}

#include <memory>

#include "base/bytes.h"
#include "recorder/picture_memory.h"

// FFmpeg's libraries, with owners for what they allocate.
namespace tidemesh::recorder {

inline constexpr int kSampleRate = 48'000;

struct AvFree {
  void operator()(AVCodecContext* codec) const { avcodec_free_context(&codec); }
  void operator()(AVFormatContext* format) const { avformat_free_context(format); }
  void operator()(AVFrame* frame) const { av_frame_free(&frame); }
  void operator()(AVPacket* packet) const { av_packet_free(&packet); }
  void operator()(SwsContext* scaler) const { sws_freeContext(scaler); }
  void operator()(SwrContext* resampler) const { swr_free(&resampler); }
  void operator()(AVIOContext* io) const {
    av_freep(&io->buffer);
    avio_context_free(&io);
  }
};

template <typename T>
using Av = std::unique_ptr<T, AvFree>;

// From text in the form "key=value:key=value".
class Options {
 public:
  explicit Options(const char* text) { av_dict_parse_string(&options_, text, "=", ":", 0); }
  Options(const Options&) = delete;
  ~Options() { av_dict_free(&options_); }

  AVDictionary** get() { return &options_; }

 private:
  AVDictionary* options_ = nullptr;
};

// A stream reaches no file, and no server whose certificate is bad.
inline constexpr const char* kNetworkOptions =
    "protocol_whitelist=rtmp,rtmps,srt,rtp,tcp,tls,udp:tls_verify=1";

// An AVERROR in words. They never quote an address.
std::string describe(int status);

// For a packet that has its `time_base`. `write` is one of libavformat's two.
int write_to(AVFormatContext& format, AVPacket& packet, int (*write)(AVFormatContext*, AVPacket*));

// For codecs that give one picture for each packet. What it is fed may be hostile.
class Decoder {
 public:
  static constexpr int64_t kMaxPixels = 4096 * 2304;

  explicit Decoder(AVCodecID codec, int64_t max_pixels = kMaxPixels);

  // Null if the packet is damaged, or there is no memory for its pictures.
  Av<AVFrame> decode(ByteView packet);
  // Whether the last packet was refused. One that is taken may still give nothing yet.
  bool has_refused() const { return refused_; }

 private:
  std::unique_ptr<PictureMemory> memory_ = std::make_unique<PictureMemory>();
  Av<AVCodecContext> context_;
  bool refused_ = false;
};

}  // namespace tidemesh::recorder
