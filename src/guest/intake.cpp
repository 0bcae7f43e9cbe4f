#include "guest/intake.h"

#include <utility>

namespace tidemesh::guest {
namespace {

// Speech or a thumbnail, with their signatures.
constexpr Rate kMostForOthers = Rate::from_kbps(256);
// A queue of 15 ms is 1.5% more than the line carries in a second.
constexpr Duration kQueueThatStopsRepair = 15ms;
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
  if (age > deadline) return std::nullopt;
  if (frame->info.key && key_frames.contains(track)) key_frames.at(track).key_frame_sent();
  return frame;
}

double Intake::loss_to_repair() const {
  return is_queued_ ? 0 : symbols.loss() * (calm_bytes_ > kBytesThatShowRoom ? kLossWithRoom : 1);
}

std::optional<Rate> Intake::limit(Instant now, Duration deadline) {
  if (video_.least_rtt && uplink_.rtt())
    is_queued_ = *video_.least_rtt - *uplink_.rtt() >
                 (is_queued_ ? kQueueThatStopsRepair * 2 / 3 : kQueueThatStopsRepair);
  calm_bytes_ = is_queued_ ? 0 : calm_bytes_ + video_.delivered_bytes;
  uplink_.add(now, std::exchange(video_, {}), deadline);
  return uplink_.limit();
}

}  // namespace tidemesh::guest
