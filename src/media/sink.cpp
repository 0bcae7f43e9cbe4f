#include "media/sink.h"

#include <algorithm>
#include <cstdio>
#include <map>

#include "media/h264.h"
#include "media/ivf.h"
#include "media/loopback.h"
#include "media/rtp_writer.h"
#include "platform/clock.h"
#include "platform/process.h"
#include "platform/stand_in.h"

namespace tidemesh::media {
namespace {

constexpr Duration kReportInterval = 1s;
constexpr Duration kPauseShowsAfter = 3s;

Result<Sink::Outcome> write_out(const void* data, size_t size) {
  if (std::fwrite(data, 1, size, stdout) == size && std::fflush(stdout) == 0) return Sink::Outcome::taken;
  if (!output_was_closed()) return fail("cannot write to standard output: {}", errno_text());
  std::clearerr(stdout);  // a feed has no end, so this is how its reader ends it
  return Sink::Outcome::closed;
}

class IvfSink final : public Sink {
 public:
  Result<Outcome> write(const Format& format, ByteView frame, Instant captured) override {
    return writer_.write(format, frame, captured).and_then([](const Bytes& bytes) {
      return write_out(bytes.data(), bytes.size());
    });
  }

 private:
  IvfWriter writer_;
};

class RtpSink final : public Sink {
 public:
  Result<> add(Track track, uint16_t port) {
    Result<LoopbackSocket> media = LoopbackSocket::sending_to(port);
    Result<LoopbackSocket> reports = LoopbackSocket::sending_to(port + 1);
    if (!media || !reports) return tl::unexpected{media ? reports.error() : media.error()};
    outlets_.emplace(track, Outlet{{&kOpus, port}, std::move(*media), std::move(*reports)});
    return {};
  }

  Result<Outcome> write(const Format& format, ByteView frame, Instant captured) override {
    if (!origin_) {
      if (format.track != outlets_.begin()->first) return Outcome::not_ready;  // video first, if it is wanted
      origin_ = captured;
      outlets_.at(format.track).track.format = &format;
      if (format.codec == Codec::h264) outlets_.at(format.track).track.profile = h264_profile_of(frame);
      // ffmpeg 5.1 marks no key frame of VP9 that comes by RTP, and copies nothing before the first.
      if (format.codec == Codec::vp9)
        fmt::print(stderr,
                   "This camera is VP9. With -c copy, ffmpeg needs -copyinkf, or it keeps no picture.\n");
      if (const Result<Outcome> told = announce(); told != Outcome::taken) return told;
    }
    Outlet& outlet = outlets_.at(format.track);
    if (outlet.track.format != &format) {
      return fail("the source changed from {} to {}; start watching again", outlet.track.format->name,
                  format.name);
    }
    return outlet.send(frame, captured, *origin_, outlets_.contains(Track::video));
  }

  // Call it once all tracks are added. A reader would give up while this program is paused.
  void keep_reader_waiting() {
    stand_in_ = StandIn::start(kPauseShowsAfter, [this] {
      constexpr std::array<uint8_t, 8> kEmptyReport{0x80, 201, 0, 1};  // a receiver's, by RFC 3550
      for (const auto& [track, outlet] : outlets_) {
        if (Result<LoopbackSocket> reports = LoopbackSocket::sending_to(outlet.track.port + 1))
          reports->send(kEmptyReport);
      }
    });
  }

  void tend() override {
    if (stand_in_) stand_in_->show_life();
    for (auto& [track, outlet] : outlets_) {
      if (!outlet.writer) continue;
      // A reader that has gone shows at the next frame.
      for (const Bytes& packet : outlet.writer->poll(host_now())) outlet.media.send(packet);
      // ffmpeg ends for good after 10 s with no packet of either kind.
      outlet.report_if_due();
    }
  }

 private:
  struct Outlet {
    RtpTrack track;
    LoopbackSocket media;
    LoopbackSocket reports;
    std::optional<RtpWriter> writer;  // once somebody has listened
    Instant reported_at = kLongAgo;
    bool told_of_cut = false;

    void report_if_due() {
      if (host_now() - reported_at >= kReportInterval && reports.send(writer->report()))
        reported_at = host_now();
    }

    Outcome send(ByteView frame, Instant captured, Instant origin, bool beside_video) {
      const bool first = !writer;
      if (first) writer.emplace(*track.format, origin, beside_video);
      const std::vector<Bytes> packets = writer->write(frame, captured, host_now());
      if (writer->has_cut() && !std::exchange(told_of_cut, true))
        fmt::print(
            stderr,
            "tidemesh: speech came in a burst, and some is left out to stay in step with the picture\n");
      // Ahead of the packets, so that even the first can be placed beside the other track's.
      report_if_due();
      if (std::ranges::all_of(packets, [&](const Bytes& packet) { return media.send(packet); }))
        return Outcome::taken;
      writer.reset();
      return first ? Outcome::not_ready : Outcome::closed;
    }
  };

  Result<Outcome> announce() const {
    std::vector<RtpTrack> tracks;
    for (const auto& [track, outlet] : outlets_) tracks.push_back(outlet.track);
    const std::string sdp = describe(tracks);
    const Result<Outcome> outcome = write_out(sdp.data(), sdp.size());
    if (!close_output()) return fail("cannot close standard output: {}", errno_text());
    return outcome;
  }

  std::map<Track, Outlet> outlets_;
  std::optional<Instant> origin_;
  std::unique_ptr<StandIn> stand_in_;
};

}  // namespace

std::unique_ptr<Sink> make_ivf_sink() { return std::make_unique<IvfSink>(); }

Result<std::unique_ptr<Sink>> make_rtp_sink(std::optional<uint16_t> video_port,
                                            std::optional<uint16_t> speech_port) {
  if (video_port && speech_port && std::abs(*video_port - *speech_port) < 2) {
    return fail("each track takes two ports; try --video 5004 --speech 5006");
  }
  auto sink = std::make_unique<RtpSink>();
  for (const auto& [track, port] : {std::pair{Track::video, video_port}, {Track::speech, speech_port}}) {
    if (!port) continue;
    if (const Result<> added = sink->add(track, *port); !added) return tl::unexpected{added.error()};
  }
  sink->keep_reader_waiting();
  return sink;
}

}  // namespace tidemesh::media
