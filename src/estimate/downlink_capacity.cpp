#include "estimate/downlink_capacity.h"

#include <algorithm>
#include <utility>

#include "base/datagram.h"

namespace tidemesh {
namespace {

// Key frames queue on any narrow line, but not this deep for this long. Subscriptions take a while to end.
constexpr LineEstimator::Config kDownlink{DelaySample::Direction::in, 30ms, 500ms, 500ms};
constexpr Rate kAmple = Rate::from_kbps(1e7);
constexpr Duration kPlainlyFull = 30ms;
// By then a sender has seen its own queue, and emptied it.
constexpr Duration kSendersDrainIn = 800ms;

// The share falls each time that it proves too much.
constexpr double kUsualShare = 0.75;
constexpr double kTightening = 0.85;
constexpr double kLeastShare = 0.3;

constexpr double kWorthFollowing = 0.05;

// A probe alone would fill the line for one window. Over a shorter one, jitter could fake a surge.
constexpr Duration kSurgeWindow = 24ms;
constexpr double kSurge = 1.25;
constexpr Duration kProbeEvery = 900ms;
// On a thin line, speech waits behind a probe. Three full datagrams took 225 ms and a quarter of 128 kbit/s.
constexpr Duration kLongestProbe = 60ms;
constexpr double kShareForProbes = 0.035;
// No camera fits a line that has grown a little from less, and speech would pay for the try.
constexpr Rate kWorthTryingAgain = Rate::from_kbps(500);
constexpr Duration kProbation = 3s;

}  // namespace

DownlinkCapacity::DownlinkCapacity() : line_(kDownlink, kAmple) {}

std::optional<ShortDownlink> DownlinkCapacity::shortage() const {
  if (!line_.is_measured()) return std::nullopt;
  return ShortDownlink{line_.rate(), line_.rate() * share_, share_ < lasting_share_};
}

std::optional<Duration> DownlinkCapacity::cross_traffic(Instant now) const {
  return line_.is_shared(now) ? std::optional{line_.queue()} : std::nullopt;
}

void DownlinkCapacity::update(Instant now) {
  const bool was_short = line_.is_measured(), was_draining = line_.is_draining();
  const LineEstimator::Event event = line_.update(now, may_be_the_senders(now) ? Rate{} : kAmple);
  if (event == LineEstimator::Event::excused) {
    congested_since_ = std::min(congested_since_, now);
    congested_at_ = now;
  }
  if (now > congested_at_ + kProbation) congested_since_ = kNever;
  if (event == LineEstimator::Event::cut) {
    on_cut(now, was_short);
    others_at_cut_ = others_;
    if (!was_draining) lasting_share_ = share_;
  }
  // A long queue sets off repair, so draining it may take a lower share than the line can bear for good.
  if (!line_.is_draining()) share_ = lasting_share_;
  if (!line_.is_measured()) trial_.reset();
  if (line_.is_measured() && !line_.is_draining()) {
    follow_others();
    look_for_room(now);
  }
  updated_at_ = now;
}

// When all who send to this node are overloaded at once, their queues look like one here. But a line that
// this node fills hands its datagrams over back to back, unless colleagues share it.
bool DownlinkCapacity::may_be_the_senders(Instant now) const {
  const bool suspect = line_.is_measured() || now < lifted_at_ + kProbation || others_ > Rate{};
  return !suspect && busy_.length(now) < kPlainlyFull && now - kSendersDrainIn < congested_since_;
}

// The estimate is of what they leave. They fill the line while they have yet to find each other, and then
// stop.
void DownlinkCapacity::follow_others() {
  const Rate freed = others_at_cut_ - others_;
  if (freed < line_.rate() * kWorthFollowing) return;
  line_.adopt(line_.rate() + freed);
  others_at_cut_ = others_;
}

void DownlinkCapacity::on_cut(Instant now, bool was_short) {
  share_ = was_short ? std::max(share_ * kTightening, kLeastShare) : kUsualShare;
  if (trial_) trial_.emplace();
  if (was_short) return;
  const bool fooled = now - lifted_at_ < kProbation && line_.rate() < lifted_from_ * kSurge;
  fooled ? lasts_.lengthen() : lasts_.reset();
  // Back where it was, so soon: a shaper's burst allowance passes for a surge.
  if (fooled && seemed_to_have_room_) trial_.emplace();
}

size_t DownlinkCapacity::poll_probe(Instant now) {
  if (!line_.is_measured() || line_.is_draining()) return 0;
  if (trial_) return trial_->poll_padding();
  if (now < probe_at_) return 0;
  const Rate line = line_.rate() + others_at_cut_;
  const double bytes =
      std::clamp(3.0 * kMaxDatagramBytes, line.bytes_in(kSurgeWindow), line.bytes_in(kLongestProbe));
  probe_at_ = now + std::max(kProbeEvery, line.time_for(bytes / kShareForProbes));
  return static_cast<size_t>(bytes);
}

void DownlinkCapacity::look_for_room(Instant now) {
  if (trial_) trial_->update(now, line_.passed(), line_.rate() + others_at_cut_, others_);
  const bool room = trial_ ? trial_->has_found_room() : has_surged_twice(now);
  const bool is_old = now >= line_.changed_at() + lasts_.wait() && line_.rate() > kWorthTryingAgain;
  if (!room && !is_old) return;
  seemed_to_have_room_ = room || trial_;
  trial_.reset();
  lifted_at_ = now;
  lifted_from_ = line_.rate();
  line_.assume(kAmple);
}

// Nothing can arrive faster than a plain line carries it. So two surges beyond the estimate show that it has
// changed.
bool DownlinkCapacity::has_surged_twice(Instant now) {
  // A window's first datagram has crossed the line before it.
  const auto largest = static_cast<double>(std::max(largest_, largest_before_));
  largest_before_ = std::exchange(largest_, 0);
  double peak_bytes = 0;
  for (Instant end = now; end > std::max(updated_at_, now - kProbeEvery); end -= kSurgeWindow / 8) {
    peak_bytes = std::max(peak_bytes, line_.passed().between(end - kSurgeWindow, end) - largest);
  }
  const bool surge = Rate::of(peak_bytes, kSurgeWindow) > (line_.rate() + others_at_cut_) * kSurge;
  const bool second_surge = surge && now - std::exchange(surged_at_, now) < 2 * kProbeEvery;
  if (surge) probe_at_ = now;
  return second_surge;
}

}  // namespace tidemesh
