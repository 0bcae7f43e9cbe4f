#include <algorithm>

#include "roaming/choice.h"

// Taking a host, and leaving it for a better.
namespace tidemesh::roaming {
namespace {

using Trust = Reading::Trust;

// A newcomer compares nodes for so long after the first has answered.
constexpr Duration kCompareFor = 1200ms;
// The link's doors are the witnesses that no host has chosen.
constexpr Duration kWaitForLinksDoors = 2s;
// It is told that there is no room once this many nodes have none, or all that it knows of.
constexpr size_t kEnoughRefusals = 18;
// In each round, so that the guests of a host that has become too small leave it one at a time.
constexpr double kChanceOfMakingRoom = 0.01;
// The other must also be nearer by this part of what the host's round trip has risen: behind one queue, two
// figures are never quite alike.
constexpr int kRisesInDoubt = 4;
// The other must be nearer for this long without a break, and twice as long after each such move: where the
// host's own traffic queues on the guest's line, whichever node is the host seems the furthest.
constexpr Duration kNearerFor = 2s;
constexpr int kMostDoublings = 16;
// The move of a guest who sends costs its viewers 300 ms, so it must gain more, and is made once, to the
// best.
constexpr Duration kWorthInterrupting = 25ms;
constexpr Duration kViewersFollowIn = 1s;
// A newcomer's first host is only the best that had answered, and it would keep that for the whole call.
constexpr Duration kSearchTakes = 6s;
// A host that is further dates a guest's frames by the whole round trip, so most viewers have little to lose.
constexpr int kDeadlineOverTooFar = 2;
constexpr Duration kDialTakes = 700ms;
// Of the deadline. A host that is further brings few frames in time until it has probed the line, which
// takes seconds.
constexpr double kNeedsProbingAbove = 0.6;
// A node prices the seat that the guest's last ping named. Its first names none, and a new camera is not in
// it yet.
constexpr Duration kPricesFollowIn = 400ms;
// Prices swing while a crowd arrives. So each referral that follows another within this must gain more.
constexpr Duration kSettlesIn = 10s;

}  // namespace

void Choice::choose(Instant now, Line* best) {
  const std::vector<Line*> answering = others(), trusted = candidates();
  if (answering.empty()) {
    wait_until_ = kNever;
    return;
  }
  compare_until_ = std::min(compare_until_, now + kCompareFor);
  wait_until_ = std::min(wait_until_, now + kWaitForLinksDoors);
  // A door that has only just answered has yet to speak of the others.
  const auto is_awaited = [&](const Line& line) {
    return door_of(line).of_link && !line.is_closed() &&
           (line.answers() ? line.is_alive() && line.is_needed : now - line.dialled_at < kWaitForLinksDoors);
  };
  if (trusted.empty() || (now < wait_until_ && std::ranges::any_of(lines_, is_awaited))) return;
  const auto is_known = [&](const Line* line) {
    return line->trust != Trust::unchecked && line->alive_since < now;
  };
  const auto has_had_time = [&](const Line& line) {
    return line.answers() || now - line.dialled_at > kCompareFor;
  };
  const auto was_tried = [&](const Known& door) {
    return door.dialled_at != kLongAgo || is_in_use(door) || is_out_of_reach(door);
  };
  const bool done = std::ranges::all_of(answering, is_known) && std::ranges::all_of(lines_, has_had_time) &&
                    std::ranges::all_of(doors_.all(), was_tried);
  if (best && best->has_defended && (done || now >= compare_until_)) return move_to(now, best);
  refused_ |= !best && (done || refusals_.size() >= kEnoughRefusals);
  if (refused_) order(Kind::full, *trusted.front());
}

void Choice::watch(Instant now, Line* standby) {
  const bool replaced = standby && has_outlived_host(now, *standby);
  const bool overbooked = standby && !host_->has_room() && random_.chance(kChanceOfMakingRoom);
  const bool stranded = standby && will_do(*standby) && is_stranded(*host_);
  if (host_->is_closed() || host_->trust == Trust::distrusted || replaced || overbooked || stranded) {
    dialled_ = 0;
    return move_to(now, standby);
  }
  if (!standby) nearer_since_ = kNever;
  if (standby && is_worth_moving(now, *standby)) move_to(now, standby);
}

bool Choice::is_worth_moving(Instant now, const Line& other) {
  const Line& host = *host_;
  const bool is_cheaper = will_do(other) && rank(other) >= rank(host) && other.cost() < host.cost();
  const Duration too_far = deadline_ / kDeadlineOverTooFar;
  const bool is_rescue = host.least_rtt > too_far && other.least_rtt <= too_far;
  const bool is_settled = now > moved_at_ + kViewersFollowIn && now > first_hosted_at_ + kSearchTakes;
  const bool interrupts =
      (situation_.is_sending && is_settled && !is_rescue) || other.least_rtt > deadline_ * kNeedsProbingAbove;
  const Duration gain = interrupts ? kWorthInterrupting : kWorthMoving;
  const Duration doubt = (host.rtt - host.least_rtt) / kRisesInDoubt;
  // A standby is timed less often, so its figure sways by several milliseconds. The least of each do not.
  const Duration shown = other.least_rtt + gain < host.least_rtt ? kWorthMoving : gain;
  const bool seems_nearer = is_cheaper && other.rtt + shown + doubt < host.rtt;
  nearer_since_ = seems_nearer ? std::min(nearer_since_, now) : kNever;
  // What has crowded the host may be the death of this very standby.
  if (!other.has_defended || other.answered_at < referred_at_) return false;
  if (host.trust == Trust::doubted && rank(other) > std::max(rank(host), 1)) return true;
  if (situation_.is_thin) return false;  // no host is near, and a move costs seconds
  const auto is_awaited = [&](const Line& line) {
    return !line.answers() && !line.is_closed() && now < line.dialled_at + kDialTakes;
  };
  if (situation_.is_sending && std::ranges::any_of(lines_, is_awaited) && now < referred_at_ + kDialTakes)
    return false;
  // Only the host's round trip has its frames' queue in it, so the least of each is compared.
  const Duration margin = gain + kWorthMoving * (now < moved_at_ + kSettlesIn ? referrals_taken_ : 0);
  // A far node takes seconds to learn how to date a guest's frames, which no lower price makes up for.
  const bool is_dated_anew =
      interrupts && situation_.is_sending && other.least_rtt > too_far && !seems_nearer && host.price;
  const bool are_prices_alike =
      !situation_.is_sending ||
      now >= std::max({other.alive_since, moved_at_, referred_at_}) + kPricesFollowIn;
  if (is_cheaper && !is_dated_anew && are_prices_alike && now < referred_at_ + kReferralLasts &&
      (!host.price || other.least_rtt + *other.price + margin < host.least_rtt + *host.price)) {
    referrals_taken_ = now < moved_at_ + kSettlesIn ? referrals_taken_ + 1 : 1;
    return true;
  }
  const Duration wait = kNearerFor * (1 << std::min(moves_for_distance_, kMostDoublings));
  const bool is_nearer = seems_nearer && (now - nearer_since_ >= wait || other.rtt < host.least_rtt / 2);
  moves_for_distance_ += is_nearer;
  return is_nearer;
}

void Choice::move_to(Instant now, Line* line) {
  if (host_) {
    // If the new host has turned it away, the old one is the likeliest to have room.
    if (former_ && !line) door_of(*former_).referred_at = now;
    if (former_) close(*former_);
    left_for_silence_ = is_host_silent();
    former_ = host_;
    referred_at_ = kLongAgo;
  }
  host_ = line;
  moved_at_ = now;
  first_hosted_at_ = std::min(first_hosted_at_, now);
  refusals_.clear();
  standbys_tried_ = overbooked_tries_ = 0;
  refused_ = host_is_cut_off_ = false;
  tries_left_ = line && line->lacking ? kTriesWhenCutOff : 0;
  wait_until_ = nearer_since_ = kNever;
  commands_.push_back(line ? Command{Kind::move, line->door} : Command{Kind::lose});
}

}  // namespace tidemesh::roaming
