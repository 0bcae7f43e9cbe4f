#include "estimate/bucket_trial.h"

#include <cmath>
#include <utility>

namespace tidemesh {
namespace {

constexpr Duration kQueue = 8ms;
// These are in time at the line's rate. A rest saves up enough for a key frame.
constexpr Duration kRest = 250ms;
constexpr Duration kBeyondDoubt = 150ms;
constexpr Duration kProof = 450ms;
// A queue grows by this much of the time that it takes to see it.
constexpr double kPush = 0.2;
constexpr double kBoldPush = 0.5;

constexpr double kDatagramBytes = 1200;  // padding comes in these
constexpr double kProofBytes = 3 * kDatagramBytes;

}  // namespace

void BucketTrial::on_sample(const DelaySample& sample) {
  if (sample.direction != DelaySample::Direction::in) return;
  monitor_.add(sample);
  latest_[samples_++ % latest_.size()] = sample.queued;
}

void BucketTrial::update(Instant now, const ByteLog& received, Rate line, Rate others) {
  const Instant since = std::max(std::min(std::exchange(updated_at_, now), now), now - 1s);
  const double unused = (line - others).bytes_in(now - since) - received.between(since, now);
  saved_ = std::min(saved_ + unused, line.bytes_in(2 * kRest));

  // A thin line has few samples, and a whole reading of them would be half a second old.
  const std::optional<QueueReading> reading = monitor_.read(now);
  if (std::ranges::min(latest_) > kQueue + (reading ? reading->noise : 0ms)) {
    saved_ = owed_ = asked_ = 0;
    resting_ = true;
  }
  resting_ = resting_ && saved_ < line.bytes_in(kRest) && saved_ > -line.bytes_in(kBeyondDoubt);
  found_room_ = saved_ < -line.bytes_in(kProof) - kProofBytes;
  if (resting_) return;

  // What was asked for last has arrived meanwhile, and is no part of the load.
  const double push = saved_ < -line.bytes_in(kBeyondDoubt) ? kBoldPush : kPush;
  const double wanted = unused + std::exchange(asked_, 0) + line.bytes_in(now - since) * push;
  owed_ = std::clamp(owed_ + wanted, -line.bytes_in(kRest),
                     line.bytes_in(now - since) * (1 + push) + kDatagramBytes);
}

size_t BucketTrial::poll_padding() {
  if (owed_ < kDatagramBytes) return 0;
  asked_ = owed_ - std::fmod(owed_, kDatagramBytes);
  owed_ -= asked_;
  return static_cast<size_t>(asked_);
}

}  // namespace tidemesh
