#pragma once

#include <functional>
#include <map>

#include "base/time.h"
#include "media/stream_address.h"
#include "recorder/av.h"

namespace tidemesh::recorder {

// A stream from the network, decoded: its first video track and its first sound. What it sends may be
// hostile.
class Source {
 public:
  // It is called ten times a second while the network is waited for, and true ends that wait with a failure.
  using GiveUp = std::function<bool()>;
  // `time` is by the source's clock, which may jump.
  using Take = std::function<Result<>(AVMediaType, const AVFrame&, Duration time)>;

  explicit Source(GiveUp give_up) : give_up_(std::move(give_up)) {}
  Source(const Source&) = delete;
  ~Source() { avformat_close_input(&format_); }

  // With `accepts` it waits at that address until a sender comes.
  Result<> open(const media::StreamAddress& address, bool accepts);
  // Reads one packet. Fails at the stream's end too, which cannot be told from a break.
  Result<> read(const Take& take);
  // Packets that came damaged, after their track had begun.
  size_t damaged() const { return damaged_; }

 private:
  struct Lane {
    int stream;
    Av<AVCodecContext> decoder;
    Duration time{};
    bool has_begun = false;
  };

  Result<> decode(Lane& lane, const AVPacket& packet, const Take& take);

  GiveUp give_up_;
  AVFormatContext* format_ = nullptr;
  std::map<AVMediaType, Lane> lanes_;
  size_t damaged_ = 0;
};

}  // namespace tidemesh::recorder
