#include "media/publish.h"

#include <algorithm>

#include "media/ivf.h"
#include "media/loopback.h"
#include "media/opus.h"
#include "media/publisher.h"
#include "media/record.h"
#include "media/rtp_reader.h"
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
  std::optional<LoopbackSocket> reports{};  // the sound's RTCP, at the next port
  RtpReader reader{format};
  Instant pause_at = kNever;
  std::vector<uint32_t> goodbyes{};  // that may have overtaken their senders' last packets

  Result<> publish_next(Publisher& publisher, MutableBytes buffer) {
    if (const std::optional<ByteView> report = reports ? reports->receive(buffer) : std::nullopt)
      note_goodbyes(*report);
    const std::optional<ByteView> datagram = socket.receive(buffer);
    if (const std::optional<std::string> loss = socket.poll_overflow(host_now()))
      fmt::print(stderr, "At port {}, {}.\n", port, *loss);
    if (datagram && track == Track::speech) note_goodbyes(*datagram);
    for (const uint32_t sender : datagram ? std::vector<uint32_t>{} : std::exchange(goodbyes, {}))
      publisher.tally().note_goodbye(sender);
    if (!datagram && host_now() < pause_at) return {};
    pause_at = datagram ? host_now() + RtpReader::kPause : kNever;
    const Result<RtpReader::Frames> frames = datagram ? reader.read(*datagram) : reader.flush();
    if (!frames) return fail("cannot publish what comes to port {}: {}", port, frames.error().message);
    for (const FeedFrame& frame : *frames) {
      publisher.publish(track, frame);
      if (track == Track::speech)
        publisher.tally().hear(host_now(), reader.sender(), frame.time,
                               opus_duration(frame.data).value_or(0s));
    }
    return {};
  }

  void note_goodbyes(ByteView datagram) {
    if (std::vector<uint32_t> senders = goodbyes_in(datagram); !senders.empty())
      goodbyes = std::move(senders);
  }
};

Result<> run_rtp(Publisher& publisher, std::span<RtpFeed> feeds) {
  std::vector<int> sockets;
  for (const RtpFeed& feed : feeds) {
    sockets.push_back(feed.socket.fd());
    if (feed.reports) sockets.push_back(feed.reports->fd());
    fmt::print(stderr, "Publishing the {} that comes to rtp://127.0.0.1:{}\n",
               feed.track == Track::thumbnail ? "thumbnail" : feed.format.name, feed.port);
  }
  Bytes buffer(kReadBytes);
  while (true) {
    const Instant wake_at = std::ranges::min_element(feeds, {}, &RtpFeed::pause_at)->pause_at;
    if (const Result<> waited = publisher.wait(sockets, wake_at); !waited) return waited;
    for (RtpFeed& feed : feeds) {
      if (const Result<> published = feed.publish_next(publisher, buffer); !published) return published;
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

Result<> run_publish(const std::filesystem::path& api_socket, const PublishOptions& options) {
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
    feeds.push_back({*format, track, *port, std::move(*socket)});
  }
  if (feeds.empty())
    return fail("say what to publish: a stream's address, --ivf, or --vp8, --h264 or --opus with a port");
  if (options.opus_port) {
    Result<LoopbackSocket> reports =
        LoopbackSocket::listening_on(static_cast<uint16_t>(*options.opus_port + 1));
    if (reports) feeds.back().reports = std::move(*reports);
    if (!reports)
      fmt::print(stderr, "tidemesh: the sound's end will not be known: {}\n", reports.error().message);
  }
  return run_rtp(publisher, feeds);
}

}  // namespace tidemesh::media
