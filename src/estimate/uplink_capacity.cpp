#include "estimate/uplink_capacity.h"

#include <algorithm>

namespace tidemesh {
namespace {

// With a span of 200 ms, a sudden shortage cost nearly half as many frames again.
constexpr LineEstimator::Config kUplink{DelaySample::Direction::out, 14ms, 60ms, 0ms};
constexpr Duration kUpdateEvery = 30ms;

constexpr Rate kModestStart = Rate::from_kbps(3500);
constexpr Rate kLeastCap = Rate::from_kbps(16);
// Subscriptions must get out during a drain. At 25 kbit/s, one full datagram held them up for 0.4 s.
constexpr Rate kLeastPace = Rate::from_kbps(80);
// With no cap, the user has not offered the whole line. With one, the rest is for the estimate's error.
constexpr double kShareWithoutCap = 0.85;
constexpr double kShareUnderCap = 0.92;
constexpr double kShareUnderCapWithProbes = 0.96;
// The share without a cap is of the true line, so a measurement's error and the probes come out of it.
constexpr double kForErrorAndProbes = 0.965;
constexpr double kForError = 0.98;
constexpr double kShareBesideOthers = 0.25;

}  // namespace

UplinkCapacity::UplinkCapacity(std::optional<Rate> cap, std::optional<Rate> remembered, uint64_t seed)
    : line_(kUplink, remembered.value_or(kModestStart)), prober_(seed) {
  if (!remembered) line_.guess(kModestStart);
  set_cap(cap);
  // The line has already shown this cap to be too high, and a restart is no news about it.
  if (cap_ && remembered && *remembered < *cap_) {
    line_.adopt(*remembered);
    prober_.on_remembered(*cap_);
  }
}

void UplinkCapacity::set_cap(std::optional<Rate> cap) {
  if (cap) cap = std::max(*cap, kLeastCap);
  if (cap == cap_) return;
  if (cap && line_.is_measured() && line_.rate() < std::min(*cap, cap_.value_or(*cap))) {
    // It was the line that held the node back. A new cap is only a reason to look whether it still does.
    prober_.on_remembered(*cap);
    prober_.on_cap_changed();
  } else if (cap) {
    line_.assume(*cap);
  } else if (!line_.is_measured() || line_.rate() >= *cap_) {
    // Nothing could be learnt of the line beyond the cap, so it is looked at as at a start.
    if (!line_.is_measured() || line_.rate() < kModestStart) line_.guess(kModestStart);
    prober_.on_cap_changed();
  }
  cap_ = cap;
  in_doubt_ = false;
}

void UplinkCapacity::update(Instant now) {
  if (now < update_at_) return;
  update_at_ = now + kUpdateEvery;
  if (line_.update(now, usable(line_.rate())) == LineEstimator::Event::cut) prober_.on_cut(now);
  shared_ = line_.is_shared(now);
  in_doubt_ = line_.is_in_doubt(now);
  before_look_ = cap_ ? prober_.caution_before_look(now) : std::nullopt;
}

std::optional<Rate> UplinkCapacity::estimate() const {
  return line_.is_measured() ? std::optional{line_.rate()} : std::nullopt;
}

std::optional<Rate> UplinkCapacity::limit_around_probe(Instant now) const {
  if (const std::optional<Rate> caution = prober_.caution()) return std::max(*caution, kLeastPace) * 2;
  const std::optional<Rate> line = prober_.may_overfill(now) ? prober_.before_fall() : estimate();
  if (!line) return std::nullopt;
  return *line * (cap_ ? kShareUnderCapWithProbes : kShareWithoutCap * kForError);
}

Rate UplinkCapacity::usable(Rate line) const {
  if (!cap_) return line * (kShareWithoutCap * (line_.is_measured() ? kForErrorAndProbes : 1));
  return line_.is_measured() ? std::min(*cap_, line * kShareUnderCap) : *cap_;
}

Rate UplinkCapacity::beside_others(Rate line) const {
  return std::min(usable(line), std::max(line * kShareBesideOthers, reserved_));
}

// Until it is known whose a queue is, the node plans with the kinder of the two answers.
Rate UplinkCapacity::capacity() const {
  if (in_doubt_) return std::max(usable(line_.rate()), beside_others(line_.rate_before_cut()));
  return shared_ ? beside_others(line_.rate()) : usable(line_.rate());
}

// Beside other traffic it is the load that gives way, as it moves to other relays. What stays is not held up.
Rate UplinkCapacity::pace() const {
  const Rate full = usable(line_.rate());
  if (const std::optional<Rate> caution = prober_.caution() ? prober_.caution() : before_look_)
    return std::min(full, std::max(*caution, kLeastPace));
  if (const std::optional<Rate> lull = prober_.pace_in_lull(update_at_, line_.rate()))
    return std::min(full, std::max(*lull, kLeastPace));
  return line_.is_draining() ? std::min(full, std::max(full * 0.5, kLeastPace)) : full;
}

Rate UplinkCapacity::peak() const {
  const bool spare = !cap_ && line_.is_measured() && !in_doubt_ && !shared_ &&
                     !prober_.pace_in_lull(update_at_, line_.rate());
  return spare ? line_.rate() : pace();
}

Duration UplinkCapacity::queue() const { return shared_ || line_.is_draining() ? line_.queue() : 0ms; }

}  // namespace tidemesh
