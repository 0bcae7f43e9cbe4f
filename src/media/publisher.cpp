#include "media/publisher.h"

#include <algorithm>

#include "platform/sockets.h"

namespace tidemesh::media {
namespace {

constexpr Duration kWarningInterval = 5s;
constexpr Duration kLongestWait = 100ms;  // between two looks at the tally
constexpr Duration kFrameOfAGap = 20ms;
constexpr Duration kLongestUsualAnswer = 10ms;
constexpr Duration kKeyFramePatience = 4s;  // twice the interval that docs/ffmpeg.md asks for

}  // namespace

Result<> Publisher::turn_on(Track track, Codec codec, Rate rate) {
  labellers_.emplace(track, codec);
  if (track == Track::speech)
    return client_.send(api::Tally{}).and_then([&] { return client_.send(api::SetMicrophone{true}); });
  if (track == Track::thumbnail) return client_.send(api::SetThumbnail{kUsualThumbnailRate});
  rate_ = rate;
  return client_.send(api::SetCamera{RateRange{rate, rate}});
}

void Publisher::publish(Track track, const FeedFrame& frame) {
  // A feed cannot be told to make fewer frames, and only these can go without spoiling the rest.
  if (frame_rate_limited_ && frame.role == Role::disposable && !frame.after_loss) return;
  Labeller& labeller = labellers_.at(track);
  const Instant now = client_.now();
  const Instant handed_at = backed_up_since_.value_or(now);
  std::optional<FrameInfo> info = labeller.label(frame, now);
  if (!info) {
    stuck_since_ = stuck_since_.value_or(now);
    if (now - *stuck_since_ > kKeyFramePatience) warn("waiting for a key frame; send one every 2 s (-g 60)");
    return;
  }
  if (info->key) stuck_since_.reset();
  if (track == Track::video && info->key) key_frame_time_ = frame.time;
  if (track == Track::video && frame.time - key_frame_time_ > kKeyFramePatience &&
      !std::exchange(told_of_few_key_frames_, true)) {
    fmt::print(stderr,
               "tidemesh: the feed has had no key frame for {} s, and a new viewer sees nothing until one "
               "comes; send one every 2 s (-g 60, and no intra refresh)\n",
               kKeyFramePatience / 1s);
  }
  info->capture_lead = std::max(info->capture_lead - (now - handed_at), Duration{});
  // The next frame's label depends on the answer, which takes well under a millisecond unless
  // the node is catching up.
  const Result<api::Published> published =
      client_.ask<api::Published>(api::Publish{track, *info, handed_at, frame.data});
  if (client_.now() - now > kLongestUsualAnswer) backed_up_since_ = handed_at;
  has_published_ |= published.has_value();
  if (published) return;
  refusal_ = published.error();
  labeller.break_chain();
  key_frames_wanted_.insert(track);
  if (track == Track::speech) return warn(fmt::format("speech was left out: {}", published.error().message));
  warn(fmt::format("a frame was left out: {}. The feed must keep to --kbps {:.0f}, in real time (-re)",
                   published.error().message, rate_.kbps()));
}

void Publisher::count_as_missed(Duration speech) {
  const auto frames = static_cast<uint32_t>(std::min<Duration>(speech, 1h) / kFrameOfAGap);
  client_.send(api::GuestGap{.frames = frames});  // a failure shows at the next read
}

void Publisher::send_tally() {
  const Instant now = host_now();
  if (const std::optional<bool> is_whole = tally_.poll(now))
    client_.send(api::Tally{.is_whole = *is_whole});  // a failure shows at the next read
  if (!std::exchange(is_stalled_, tally_.is_stalled(now)) && is_stalled_) {
    warn(
        "the feed's sound has stopped with no goodbye, so recordings mark it as unknown from here on "
        "(ffmpeg says goodbye with -rtpflags send_bye)");
  }
}

Result<> Publisher::outcome() const {
  if (has_published_ || !refusal_) return {};
  return fail("no frame of the feed was published: {}", refusal_->message);
}

Result<> Publisher::wait(std::span<const int> inputs, Instant until) {
  std::vector<Awaited> watched;
  for (const int input : inputs) watched.push_back({.fd = input});
  watched.push_back({.fd = client_.fd()});
  while (true) {
    if (const Result<> read = read_notices(); !read) return read;
    if (labellers_.contains(Track::speech)) send_tally();
    const Duration left = std::min<Duration>(until - host_now(), kLongestWait);
    if (left <= 0us) return {};
    wait_for(watched, backed_up_since_ ? 0us : left);
    if (std::any_of(watched.begin(), watched.end() - 1, [](const Awaited& input) { return input.ready; }))
      return {};
    backed_up_since_.reset();
  }
}

Result<> Publisher::attend() {
  backed_up_since_.reset();
  return wait({}, host_now());
}

Result<> Publisher::read_notices() {
  const Result<> alive = client_.pump();
  while (const std::optional<api::Notice> notice = client_.next()) {
    if (const auto* limit = std::get_if<FrameRateLimit>(&*notice))
      frame_rate_limited_ = limit->per_second > 0;
    if (std::holds_alternative<KeyFrameWanted>(*notice)) key_frames_wanted_.insert(Track::video);
    if (std::holds_alternative<ThumbnailKeyWanted>(*notice)) key_frames_wanted_.insert(Track::thumbnail);
    const auto* refused = std::get_if<api::Refused>(&*notice);
    if (refused && refused->request != api::type_of(api::Publish{})) return fail("{}", refused->reason);
  }
  return alive;
}

void Publisher::warn(const std::string& message) {
  if (host_now() - warned_at_ < kWarningInterval) return;
  warned_at_ = host_now();
  fmt::print(stderr, "tidemesh: {}\n", message);
}

}  // namespace tidemesh::media
