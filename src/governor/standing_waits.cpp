#include "governor/standing_waits.h"

#include <cmath>

#include "base/algorithms.h"

namespace tidemesh {
namespace {

constexpr size_t kMostSamples = 256;
// With fewer, they could all be of one slow peer.
constexpr size_t kFewestTimings = 9;
constexpr int kTimingsLastUpdates = 10;
// With none, 20 ms of jitter passed for a queue.
constexpr double kJitterPerSpread = 0.6;
// A mean, since a full machine's queue comes in bursts. With these two, one pause is not taken for that.
constexpr double kQueueBlend = 0.15;
constexpr Duration kLongestQueue = 60ms;
// As long as the longest batch.
constexpr Duration kBehindBeyond = 10ms;
// A machine with room works off a stall sooner.
constexpr Duration kBacklogAfter = 20ms;

void add_sample(std::vector<Duration>& samples, Duration sample) {
  if (samples.size() < kMostSamples) samples.push_back(sample);
}

// What all are shifted by. Not the least: some peers are on the same machine, and a new link takes a queue
// for its length. Jitter spreads them as well, and is taken off.
Duration common_to(std::vector<Duration>& samples) {
  std::ranges::sort(samples);
  const Duration low = samples[samples.size() / 3], high = samples[2 * samples.size() / 3];
  return std::clamp(low - from_ms(to_ms(high - low) * kJitterPerSpread), Duration{}, kLongestQueue);
}

}  // namespace

void StandingWaits::on_turn(Duration late) { add_sample(turns_, late); }

void StandingWaits::on_datagram(Instant now, Duration waited) {
  add_sample(in_socket_, waited);
  behind_since_ = waited > kBehindBeyond ? std::min(behind_since_, now) : kNever;
  has_backlog_ = now - kBacklogAfter >= behind_since_;
}

void StandingWaits::on_timing(Way way, Duration queued) {
  add_sample(timings_[static_cast<size_t>(way)], queued);
}

void StandingWaits::update() {
  update_for_core();
  update_in_network();
}

// On a beat, a datagram's wait holds half a batch, and tells little.
void StandingWaits::update_for_core() {
  const Duration wait = median(turns_.empty() ? in_socket_ : turns_).value_or(Duration{});
  if (!turns_.empty()) wakes_in_ = std::min(wakes_in_, wait);
  std::shift_right(latest_for_core_.begin(), latest_for_core_.end(), 1);
  latest_for_core_.front() = std::max(wait - wakes_in_, Duration{});
  for_core_ = median(latest_for_core_);
  turns_.clear();
  in_socket_.clear();
}

void StandingWaits::update_in_network() {
  auto& [in, out] = timings_;
  const bool has_enough = std::min(in.size(), out.size()) >= kFewestTimings;
  if (!has_enough && ++updates_without_timings_ < kTimingsLastUpdates) return;
  const Duration newest = has_enough ? std::min(common_to(in), common_to(out)) : Duration{};
  in_network_ = from_ms(std::lerp(to_ms(in_network_), to_ms(newest), has_enough ? kQueueBlend : 1));
  in.clear();
  out.clear();
  updates_without_timings_ = 0;
}

}  // namespace tidemesh
