#include "control/downlink_budget.h"

#include <utility>

#include "base/algorithms.h"
#include "base/smoothing.h"

namespace tidemesh {
namespace {

// Of the line. Anything from 0.76 to 0.88 missed about as many frames.
constexpr double kGoal = 0.82;
constexpr Duration kMemory = 500ms;
// What is needed is slower to fall than to rise, so that a gap in the streams grants nothing.
constexpr Duration kFallsOver = 1500ms;
constexpr Duration kMayDropAfter = 50ms;

// Key frames that meet keep a crowded line full for 150 ms. Taking all spares back for those lost twice the
// frames.
constexpr Duration kOverflowsAfter = 300ms;
constexpr Duration kGrantsReturnIn = 1s;

// Parity comes with its frame, and so lengthens every burst. It gives way as bursts begin to queue, to half
// at this usual queue. Without that, viewers with no time to spare missed three times as many frames.
constexpr double kHalfParityAtMs = 2;
constexpr double kPassingBurstMs = 10;
constexpr double kLongestCountedMs = 100;
constexpr Duration kQueueMemory = 2500ms;

// The rest is for the parity of frames that are too large to be mixed. 0.5 and 0.7 missed more.
constexpr double kMostForMixes = 0.9;
// Of the budget, so that a camera which has had no need of spares can begin to get some.
constexpr double kMostKept = 0.8;

}  // namespace

void DownlinkBudget::on_spare(StreamId stream, size_t packet_bytes) {
  if (Account* account = accounts_.find(stream)) account->bytes += packet_bytes;
}

void DownlinkBudget::update(Instant now, const DownlinkReading& line, std::span<const Claim> claims) {
  measure(std::clamp<Duration>(now - std::exchange(updated_at_, now), 1ms, 10s), line);
  if (line.full_for >= kOverflowsAfter) overflowed_at_ = now;
  room_ = std::max(line.capacity * kGoal - needed_, Rate{}) *
          std::min(to_ms(now - overflowed_at_) / to_ms(kGrantsReturnIn), 1.0);

  accounts_.erase_if(
      [&](const Account& account) { return !contains(claims, account.stream, &Claim::stream); });
  for (const Claim& claim : claims) accounts_.obtain(claim.stream, Account{claim.stream});
  const Rate for_cameras = deal_to_mixes(deal_to_voices(claims, room_));
  deal_to_cameras(claims, for_cameras * (1 / (1 + usual_queue_ms_ / kHalfParityAtMs)));
}

void DownlinkBudget::measure(Duration elapsed, const DownlinkReading& line) {
  const double weight = weight_of(elapsed, kMemory);
  auto needed_bytes = static_cast<double>(line.total_bytes - std::exchange(total_bytes_, line.total_bytes));
  const auto settle = [&](Account& account) {
    const auto bytes = static_cast<double>(std::exchange(account.bytes, 0));
    account.used = account.used + (Rate::of(bytes, elapsed) - account.used) * weight;
    needed_bytes -= bytes;
  };
  for (Account& account : accounts_) settle(account);
  settle(mixes_);

  // What a full line drops does not arrive, but is needed all the same.
  const double fall = line.full_for > kMayDropAfter ? 0 : weight_of(elapsed, kFallsOver);
  const Rate needed = Rate::of(std::max(needed_bytes, 0.0), elapsed);
  needed_ = needed_ + (needed - needed_) * (needed > needed_ ? weight : fall);

  const double queue_ms = std::clamp(to_ms(line.full_for) - kPassingBurstMs, 0.0, kLongestCountedMs);
  usual_queue_ms_ += (queue_ms - usual_queue_ms_) * weight_of(elapsed, kQueueMemory);
}

// A silent voice is granted as much as any, since it may begin at any time.
Rate DownlinkBudget::deal_to_voices(std::span<const Claim> claims, Rate budget) {
  double voices = 0;
  for (const Claim& claim : claims) voices += is_picture(claim.stream) ? 0 : claim.weight;
  Rate left = budget;
  for (Account& account : accounts_) {
    if (is_picture(account.stream)) continue;
    account.grant = budget * (1 / std::max(voices, 1.0));
    left = left - account.used;
  }
  return std::max(left, Rate{});
}

Rate DownlinkBudget::deal_to_mixes(Rate budget) {
  mixes_.grant = budget * kMostForMixes;
  return budget - std::min(mixes_.used, mixes_.grant);
}

// Each keeps what it uses, so that what one has no need of goes to those that have.
void DownlinkBudget::deal_to_cameras(std::span<const Claim> claims, Rate budget) {
  Rate used;
  double weights = 0;
  for (const Claim& claim : claims) {
    if (!is_picture(claim.stream)) continue;
    used = used + accounts_.find(claim.stream)->used;
    weights += claim.weight;
  }
  const double kept = used > budget * kMostKept ? kMostKept * (budget / used) : 1;
  const Rate left = budget - used * kept;
  for (const Claim& claim : claims) {
    if (!is_picture(claim.stream)) continue;
    Account& account = *accounts_.find(claim.stream);
    account.grant = account.used * kept + left * (claim.weight / weights);
  }
  newcomers_grant_ = left * (1.0 / static_cast<double>(claims.size() + 1));
}

Rate DownlinkBudget::grant(StreamId stream) const {
  const Account* account = accounts_.find(stream);
  return account ? account->grant : newcomers_grant_;
}

bool DownlinkBudget::is_crowded() const { return usual_queue_ms_ > 2 * kHalfParityAtMs; }

}  // namespace tidemesh
