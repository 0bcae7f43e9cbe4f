#include "guest/intake.h"

#include <utility>

namespace tidemesh::guest {
namespace {

// Speech or a thumbnail, with their signatures.
constexpr Rate kMostForOthers = Rate::from_kbps(256);
// A queue of 15 ms is 1.5% more than the line carries in a second.
constexpr Duration kQueueThatStopsRepair = 15ms;
// A queue that is back this soon is no hiccup: key frames or repair fill the line.
constexpr Duration kRelapseWithin = 5s;
// A camera begins with this, and goes back to it to make room for its repair. Below it, repair gives way.
constexpr Rate kModestCamera = Rate::from_kbps(400);
constexpr Duration kModestFor = 60s;
constexpr Rate kGrowthInASecond = Rate::from_kbps(50);
// Until then its frames queue behind one congestion window, which says nothing of its line.
constexpr Duration kLanesOpenWithin = 1500ms;
// About five seconds, and so two key frames.
constexpr size_t kBytesThatShowRoom = 250'000;
// A frame that is lost here is lost to every viewer. At 2% loss this makes that ten times rarer.
constexpr double kLossWithRoom = 1.75;

}  // namespace

std::optional<PlainFrame> Intake::open(Instant now, const Seed& secret, const meeting::Pass& pass,
                                       Duration deadline, const Publish& published) {
  const auto& [track, number, sealed] = published;
  auto found = tracks_.find(track);
  if (found == tracks_.end())
    found = tracks_.emplace(track, Incoming{{secret, pass.who, stream_of(pass.run, track)}}).first;
  Incoming& incoming = found->second;
  if (incoming.numbers.seen(number)) return std::nullopt;
  // Before the signature, which costs far more.
  const bool allowed = track == Track::video ? rate && rate->admit(now, sealed.size())
                                             : incoming.policer.admit(now, sealed.size(), kMostForOthers);
  std::optional<PlainFrame> frame = allowed ? incoming.seal.open(number, sealed) : std::nullopt;
  // A guest's guess at this clock errs on the early side, so a frame from the future is a lie. Only the one
  // way of writing a header can be passed on, and another would bring this node the blame.
  if (!frame || frame->sent_at > now || number == UINT32_MAX ||
      incoming.seal.reseal(number, *frame) != sealed)
    return std::nullopt;
  const Duration age = now - frame->sent_at;
  if (track == Track::video) {
    const bool follows_gap = incoming.numbers.end() > 0 && number > incoming.numbers.end();
    video_.lost_bytes += follows_gap ? sealed.size() * (number - incoming.numbers.end()) : 0;
    video_.delivered_bytes += sealed.size();
    video_.least_rtt = std::min(video_.least_rtt.value_or(age), age);
  }
  incoming.numbers.insert(number);
  if (age > deadline || (incoming.begun.seen(number) && !head_start.confirm(published))) return std::nullopt;
  if (frame->info.key && key_frames.contains(track)) key_frames.at(track).key_frame_sent();
  return frame;
}

std::optional<PlainFrame> Intake::peek(Instant now, Duration deadline, const Publish& begun,
                                       const std::function<bool(const PlainFrame&)>& allows) {
  const auto found = tracks_.find(begun.track);
  if (found == tracks_.end() || found->second.numbers.seen(begun.number) ||
      found->second.begun.seen(begun.number))
    return std::nullopt;
  std::optional<PlainFrame> claim = found->second.seal.peek(begun.number, begun.sealed);
  if (!claim || claim->sent_at > now || claim->sent_at < now - deadline || !allows(*claim))
    return std::nullopt;
  found->second.begun.insert(begun.number);
  return claim;
}

double Intake::loss_to_repair() const {
  const bool has_room = (rate && queued_at_ == kLongAgo) || calm_bytes_ > kBytesThatShowRoom;
  return is_queued_ ? 0 : symbols.loss() * (has_room ? kLossWithRoom : 1);
}

void Intake::follow_queue(Instant now, Duration queue) {
  const Duration most = is_queued_ ? kQueueThatStopsRepair * 2 / 3 : kQueueThatStopsRepair;
  if (std::exchange(is_queued_, queue > most) || !is_queued_) return;
  if (now < first_frame_at_ + kLanesOpenWithin) return;
  if (now < std::exchange(queued_at_, now) + kRelapseWithin) modest_until_ = now + kModestFor;
}

Rate Intake::limit(Instant now, Duration deadline) {
  if (video_.least_rtt) first_frame_at_ = std::min(first_frame_at_, now);
  if (video_.least_rtt && uplink_.rtt()) follow_queue(now, *video_.least_rtt - *uplink_.rtt());
  calm_bytes_ = is_queued_ ? 0 : calm_bytes_ + video_.delivered_bytes;
  const LineReport report = std::exchange(video_, {});
  uplink_.add(now, now - kLanesOpenWithin < first_frame_at_ ? LineReport{report.least_rtt} : report,
              deadline);
  const Instant grows_from = std::min(std::max(first_frame_at_, modest_until_), now);
  return uplink_.within_limit(kModestCamera + kGrowthInASecond * to_seconds(now - grows_from));
}

}  // namespace tidemesh::guest
