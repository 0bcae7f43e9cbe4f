#include "client/client.h"

#include <algorithm>
#include <array>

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

struct Exchange {
  api::RequestType request;
  size_t answer_index;
};

template <typename Request, typename Answer>
Exchange exchange_of() {
  return {api::type_of(Request{}), api::Notice{Answer{}}.index()};
}

// The requests that each get one answer or refusal, in order. A leave's `done` follows those of all actions.
std::span<const Exchange> exchanges() {
  static const std::array all{exchange_of<api::Publish, api::Published>(),
                              exchange_of<api::GetMembers, api::Members>(),
                              exchange_of<api::GetStatus, Status>(),
                              exchange_of<api::GetInvitation, api::InvitationText>(),
                              exchange_of<api::GetOwnLink, api::InvitationText>(),
                              exchange_of<api::GetClock, api::ClockReading>(),
                              exchange_of<api::GetAttendance, api::Attendance>(),
                              exchange_of<api::GetAttendancePart, api::Attendance>(),
                              exchange_of<api::GetOverview, api::Overview>(),
                              exchange_of<api::Act, api::Done>(),
                              exchange_of<api::Leave, api::Done>()};
  return all;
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
  if (std::ranges::count(exchanges(), api::type_of(request), &Exchange::request))
    ++owed_[api::type_of(request)];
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
    Result<api::Notice> notice = api::decode_notice(*message);
    if (!notice) continue;
    count_answer(*notice);
    return std::move(*notice);
  }
  return std::nullopt;
}

void Client::count_answer(const api::Notice& notice) {
  const auto* refused = std::get_if<api::Refused>(&notice);
  for (const auto& [request, answer_index] : exchanges()) {
    if ((refused ? refused->request != request : notice.index() != answer_index) || owed_[request] == 0)
      continue;
    --owed_[request];
    return;
  }
}

std::optional<api::Notice> Client::next() {
  std::optional<api::Notice> notice = kept_.empty() ? decode_next() : std::move(kept_.front());
  if (!kept_.empty()) kept_.pop_front();
  if (api::Frame* frame = notice ? std::get_if<api::Frame>(&*notice) : nullptr) {
    frame->read_at = clock_();
    if (frame->read_at > frame->play_by &&
        !(keeps_late_speech_ && track_of(frame->stream) == Track::speech)) {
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
  const api::RequestType type = api::type_of(request);
  Result<> alive = send(request);
  // Earlier requests, which were only sent or whose askers gave up, have their answers first.
  const auto is_its_turn = [&] { return owed_[type] == 0; };
  Instant probe_at = waiting == Waiting::in_silence ? clock_() + kProbeGap : kNever;
  for (Instant until = clock_() + patience; alive; alive = pump_when_ready(std::min(until, probe_at))) {
    while (std::optional<api::Notice> notice = decode_next()) {
      if (notice->index() == answer_index && is_its_turn()) return std::move(*notice);
      const auto* refused = std::get_if<api::Refused>(&*notice);
      if (refused &&
          ((refused->request == type && is_its_turn()) || refused->request == api::type_of(api::Hello{}))) {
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
