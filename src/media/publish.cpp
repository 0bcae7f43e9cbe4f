#include "media/publish.h"

#include <algorithm>

#include "media/ivf.h"
#include "media/loopback.h"
#include "media/opus.h"
#include "media/publisher.h"
#include "media/record.h"
#include "media/rtp_reader.h"
#include "media/stalled_feed.h"
#include "platform/sockets.h"

namespace tidemesh::media {
namespace {

constexpr size_t kReadBytes = 64 * 1024;  // holds any datagram

class IvfFeed {
 public:
  explicit IvfFeed(Publisher& publisher) : publisher_(publisher) {}

  Result<> run() {
    Bytes buffer(kReadBytes);
    while (true) {
      if (const Result<> waited = publisher_.wait(std::array{kStandardInput}); !waited) return waited;
      const ssize_t count = read(kStandardInput, buffer.data(), buffer.size());
      if (count < 0) return unusable({errno_text()});
      if (count == 0)
        return reader_.finish().or_else(unusable).and_then([this] { return publisher_.outcome(); });
      reader_.append(ByteView{buffer}.first(static_cast<size_t>(count)));
      if (const Result<> published = publish_whole_frames(); !published) return published;
    }
  }

 private:
  static Result<> unusable(const Error& error) {
    return fail("cannot publish standard input: {}", error.message);
  }

  Result<> publish_whole_frames() {
    while (true) {
      const Result<std::optional<FeedFrame>> next = reader_.next();
      if (!next) return unusable(next.error());
      if (!*next) return {};
      const FeedFrame& frame = **next;
      // A file is played at its own speed. What comes down a pipe is live, and must not be held up.
      if (from_file_) {
        origin_ = origin_.value_or(host_now() - frame.time);
        if (const Result<> waited = publisher_.wait({}, *origin_ + frame.time); !waited) return waited;
      }
      publisher_.publish(Track::video, frame);
    }
  }

  Publisher& publisher_;
  IvfReader reader_;
  bool from_file_ = input_is_a_file();
  std::optional<Instant> origin_;
};

struct RtpFeed {
  const Format& format;
  Track track;
  uint16_t port;
  LoopbackSocket socket;
  const LevelOfSpeech& level_of;
  RtpReader reader{format};
  Instant pause_at = kNever;
  StalledFeed speech{};

  Instant next_wake() const { return std::min(pause_at, speech.overdue_at()); }

  Result<> publish_next(Publisher& publisher, MutableBytes buffer, Instant& picture_at) {
    const uint16_t sender = socket.sender();
    const std::optional<ByteView> datagram = socket.receive(buffer);
    if (const std::optional<std::string> loss = socket.poll_overflow(host_now()))
      fmt::print(stderr, "At port {}, {}.\n", port, *loss);
    if (socket.sender() != sender) speech = {};
    if (datagram && track != Track::speech) picture_at = host_now();
    speech.note_picture(picture_at);
    if (!datagram && host_now() >= speech.overdue_at()) tell_of_stall(publisher);
    if (!datagram && host_now() < pause_at) return {};
    pause_at = datagram ? host_now() + RtpReader::kPause : kNever;
    const Result<RtpReader::Frames> frames = datagram ? reader.read(*datagram) : reader.flush();
    if (!frames) return fail("cannot publish what comes to port {}: {}", port, frames.error().message);
    for (const FeedFrame& frame : *frames) {
      if (track == Track::speech) tell_of_hole(publisher, frame);
      publisher.publish(track, frame);
    }
    return {};
  }

  // A program that has ended owes no more.
  void tell_of_stall(Publisher& publisher) {
    if (socket.is_sender_there()) return publisher.lose_speech(speech.take_overdue(host_now()));
    speech = {};
  }

  void tell_of_hole(Publisher& publisher, const FeedFrame& frame) {
    const Duration length = opus_duration(frame.data).value_or(Duration{});
    if (const Duration lost = speech.hear(host_now(), frame.time, level_of(frame.data), length); lost > 0s)
      publisher.lose_speech(lost);
  }
};

Result<> run_rtp(Publisher& publisher, std::span<RtpFeed> feeds) {
  std::vector<int> sockets;
  for (const RtpFeed& feed : feeds) {
    sockets.push_back(feed.socket.fd());
    fmt::print(stderr, "Publishing the {} that comes to rtp://127.0.0.1:{}\n",
               feed.track == Track::thumbnail ? "thumbnail" : feed.format.name, feed.port);
  }
  Bytes buffer(kReadBytes);
  Instant picture_at = kLongAgo;
  while (true) {
    const Instant wake_at = std::ranges::min_element(feeds, {}, &RtpFeed::next_wake)->next_wake();
    if (const Result<> waited = publisher.wait(sockets, wake_at); !waited) return waited;
    for (RtpFeed& feed : feeds) {
      if (const Result<> published = feed.publish_next(publisher, buffer, picture_at); !published)
        return published;
    }
  }
}

// The recorder's program has the codecs.
Result<> publish_stream(const std::filesystem::path& api_socket, const PublishOptions& options) {
  return StreamAddress::read(*options.address, kSourceSchemes).and_then([&](const StreamAddress& address) {
    if (options.accepts && address.scheme() != "rtmp" && address.scheme() != "srt")
      return Result<>{fail("--accept goes with an rtmp:// or srt:// address")};
    address.pass_to_next_program();
    return become_program(
        kRecorder, {api_socket.string(), options.accepts ? "accept" : "fetch", std::to_string(options.kbps)});
  });
}

}  // namespace

Result<> run_publish(const std::filesystem::path& api_socket, const PublishOptions& options,
                     const LevelOfSpeech& level_of) {
  if (options.address) return publish_stream(api_socket, options);
  Result<Client> client = Client::connect(api_socket);
  if (!client) return tl::unexpected{client.error()};
  Publisher publisher{*client};
  const Rate rate = Rate::from_kbps(options.kbps);
  if (options.ivf)
    return publisher.turn_on(Track::video, Codec::vp8, rate).and_then([&] {
      return IvfFeed{publisher}.run();
    });

  if (options.thumbnail_port && !options.vp8_port && !options.h264_port)
    return fail("--thumbnail goes with --vp8 or --h264");
  std::vector<RtpFeed> feeds;
  for (const auto& [format, track, port] :
       {std::tuple{options.h264_port ? &kH264 : &kVp8, Track::thumbnail, options.thumbnail_port},
        {&kVp8, Track::video, options.vp8_port},
        {&kH264, Track::video, options.h264_port},
        {&kOpus, Track::speech, options.opus_port}}) {
    if (!port) continue;
    Result<LoopbackSocket> socket = LoopbackSocket::listening_on(*port);
    if (!socket) return tl::unexpected{socket.error()};
    if (const Result<> on = publisher.turn_on(track, format->codec, rate); !on) return on;
    feeds.push_back({*format, track, *port, std::move(*socket), level_of});
  }
  if (feeds.empty())
    return fail("say what to publish: a stream's address, --ivf, or --vp8, --h264 or --opus with a port");
  return run_rtp(publisher, feeds);
}

}  // namespace tidemesh::media
