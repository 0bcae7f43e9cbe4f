#include "governor/standing_waits.h"

#include "base/algorithms.h"

namespace tidemesh {
namespace {

constexpr size_t kMostSamples = 256;
// With fewer, they could all be of one slow peer.
constexpr size_t kFewestTimings = 9;
constexpr int kTimingsLastUpdates = 10;
// As long as the longest batch.
constexpr Duration kBehindBeyond = 10ms;
// A machine with room works off a stall sooner.
constexpr Duration kBacklogAfter = 20ms;

void add_sample(std::vector<Duration>& samples, Duration sample) {
  if (samples.size() < kMostSamples) samples.push_back(sample);
}

// Not the least: some peers are on the same machine, and a new link takes a queue for its length.
Duration lower_third(std::vector<Duration>& samples) {
  const auto third = samples.begin() + std::ssize(samples) / 3;
  std::ranges::nth_element(samples, third);
  return *third;
}

Duration median_with(std::array<Duration, 3>& latest, Duration newest) {
  std::shift_right(latest.begin(), latest.end(), 1);
  latest.front() = newest;
  return median(latest);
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
  for_core_ = median_with(latest_for_core_, std::max(wait - wakes_in_, Duration{}));
  turns_.clear();
  in_socket_.clear();
}

void StandingWaits::update_in_network() {
  auto& [in, out] = timings_;
  const bool has_enough = std::min(in.size(), out.size()) >= kFewestTimings;
  if (!has_enough && ++updates_without_timings_ < kTimingsLastUpdates) return;
  in_network_ =
      median_with(latest_in_network_, has_enough ? std::min(lower_third(in), lower_third(out)) : Duration{});
  in.clear();
  out.clear();
  updates_without_timings_ = 0;
}

}  // namespace tidemesh
