#include "client/client.h"

#include <algorithm>

#include "platform/sockets.h"

namespace tidemesh {
namespace {

constexpr size_t kReadBytes = 64 * 1024;
constexpr size_t kMaxPumpBytes = 1 << 20;
constexpr size_t kMaxUnsentBytes = 4 << 20;
constexpr Duration kProbeGap = 1s;

tl::unexpected<Error> node_gone() {
  return fail("the node has stopped; start it again with `tidemesh join`");
}

}  // namespace

std::filesystem::path socket_in(const std::filesystem::path& state_folder) {
  return state_folder / "api.sock";
}

Result<Client> Client::connect(const std::filesystem::path& socket, Clock clock) {
  if (!fits_a_socket(socket)) {
    return fail("the path {} is too long for a socket; choose a shorter one with --socket", socket.string());
  }
  Result<Fd> fd = connect_locally(socket);
  if (!fd) {
    return fail(
        "no node answers at {} ({}); start one with `tidemesh host` or `tidemesh join`, or name its folder "
        "with --state",
        socket.string(), fd.error().message);
  }
  return Client{std::move(*fd), std::move(clock)};
}

Client::Client(Fd socket, Clock clock) : socket_(std::move(socket)), clock_(std::move(clock)) {
  api::encode(api::Hello{}, unsent_);
  flush();  // a failure shows again at the next call
}

Result<> Client::send(const api::Request& request) {
  if (unsent_.size() > kMaxUnsentBytes && (!flush() || unsent_.size() > kMaxUnsentBytes)) {
    return fail("the node is not reading; see whether it is paused");
  }
  api::encode(request, unsent_);
  return flush();
}

Result<Instant> Client::publish(Track track, const FrameInfo& info, ByteView data) {
  const Instant now = clock_();
  if (data.size() > kMaxFrameBytes) {
    return fail("a frame may have at most {} bytes, not {}; lower the resolution", kMaxFrameBytes,
                data.size());
  }
  return send(api::Publish{track, info, now, data}).map([&] { return now; });
}

Result<> Client::flush() {
  if (unsent_.empty()) return {};
  const ptrdiff_t sent = send_some(fd(), unsent_);
  if (sent < 0 && !would_block()) {
    unsent_.clear();
    return node_gone();
  }
  if (sent > 0) unsent_.erase(unsent_.begin(), unsent_.begin() + sent);
  return {};
}

Result<> Client::pump() {
  if (received_.broken()) return fail("what answers at this socket is not a Tidemesh node");
  flush();  // if the node is gone, its last words are still to be read
  // A short read has emptied the socket, so no further call is spent on learning that.
  for (size_t total = 0; total < kMaxPumpBytes; total += kReadBytes) {
    const MutableBytes room = received_.prepare(kReadBytes);
    const ptrdiff_t count = receive_some(fd(), room);
    if (total == 0 && (count == 0 || (count < 0 && !would_block()))) return node_gone();
    if (count > 0) received_.commit(static_cast<size_t>(count));
    if (count < std::ssize(room)) break;
  }
  return {};
}

std::optional<api::Notice> Client::decode_next() {
  while (const std::optional<ByteView> message = received_.next()) {
    // A newer node may know notices that this library does not.
    if (Result<api::Notice> notice = api::decode_notice(*message)) return std::move(*notice);
  }
  return std::nullopt;
}

std::optional<api::Notice> Client::next() {
  std::optional<api::Notice> notice = kept_.empty() ? decode_next() : std::move(kept_.front());
  if (!kept_.empty()) kept_.pop_front();
  if (api::Frame* frame = notice ? std::get_if<api::Frame>(&*notice) : nullptr) {
    frame->read_at = clock_();
    if (frame->read_at > frame->play_by) {
      return MissedFrames{frame->source, frame->stream, frame->number, frame->number};
    }
  }
  return notice;
}

Result<> Client::pump_when_ready(Instant until) {
  Awaited node{.fd = fd(), .to_write = wants_write()};
  wait_for({&node, 1}, std::clamp<Duration>(until - clock_(), 0s, 1h));
  return pump();
}

Result<std::optional<api::Notice>> Client::wait(Duration patience) {
  const Instant until = clock_() + patience;
  std::optional<api::Notice> notice = next();
  for (bool in_time = true; !notice && in_time; in_time = clock_() < until) {
    if (const Result<> pumped = pump_when_ready(until); !pumped) return tl::unexpected{pumped.error()};
    notice = next();
  }
  return notice;
}

Result<api::Notice> Client::ask_for(size_t answer_index, const api::Request& request, Duration patience,
                                    Waiting waiting) {
  Result<> alive = send(request);
  Instant probe_at = waiting == Waiting::in_silence ? clock_() + kProbeGap : kNever;
  for (Instant until = clock_() + patience; alive; alive = pump_when_ready(std::min(until, probe_at))) {
    while (std::optional<api::Notice> notice = decode_next()) {
      if (notice->index() == answer_index) return std::move(*notice);
      const auto* refused = std::get_if<api::Refused>(&*notice);
      if (refused &&
          (refused->request == api::type_of(request) || refused->request == api::type_of(api::Hello{}))) {
        return fail("{}", refused->reason);
      }
      if (waiting == Waiting::in_silence && std::holds_alternative<api::ClockReading>(*notice)) {
        until = clock_() + patience;
      } else {
        kept_.push_back(std::move(*notice));
      }
    }
    if (clock_() >= probe_at) {
      probe_at = clock_() + kProbeGap;
      send(api::GetClock{});
    }
    if (clock_() >= until) return fail("the node does not answer; see whether it is paused");
  }
  return tl::unexpected{alive.error()};
}

}  // namespace tidemesh
