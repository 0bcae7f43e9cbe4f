#pragma once

#include <vector>

#include "base/random.h"
#include "estimate/dispersion.h"
#include "estimate/line_estimator.h"

namespace tidemesh {

// Makes a short queue stand on an uplink, so that the estimator can see how fast it is served.
//
// A round of probes begins with a cheap one, and ends there if that bears the estimate out. Otherwise each is
// longer than the last until one is spread out enough to measure. That also takes it through a shaper's
// burst allowance, which later probes then begin by using up.
class Prober {
 public:
  // Faster lines are taken to be this fast. It is more than one core can relay.
  static constexpr Rate kFastest = Rate::from_kbps(300'000);

  explicit Prober(uint64_t seed) : random_(seed) {}

  // The sizes of the IP packets to send now, back to back; mostly none. `cap` is what the user allows.
  std::vector<size_t> poll_probe(Instant now, LineEstimator& line, std::optional<Rate> cap);
  // What became of them. Passes any measurement on to the line.
  void on_result(Instant now, std::span<const ProbeDatagram> probe, LineEstimator& line,
                 std::optional<Rate> cap);
  // Real traffic has met a queue. That voids any probe under way, and the new estimate needs checking.
  void on_cut(Instant now);

 private:
  enum class Aim : uint8_t { check_shrink, check_growth, measure };
  struct Round {
    Aim aim;
    double bytes;  // of the next probe, beyond the burst allowance
    Instant next_at;
    int probes = 0;
    bool under_way = false;
    Rate shown{};  // by its latest good probe, which the estimate may still want borne out
  };

  std::optional<Round> begin_round(Instant now, const LineEstimator& line, std::optional<Rate> cap);
  bool bears_out(const Dispersion& seen, const LineEstimator& line) const;
  // Whether the round goes on.
  bool measure(Instant now, const Dispersion& seen, LineEstimator& line, std::optional<Rate> cap);
  bool report(Instant now, RateSample sample, LineEstimator& line, std::optional<Rate> cap);
  void end_round(Instant now, const LineEstimator& line, std::optional<Rate> cap);
  Duration dithered(Duration pause);

  Random random_;
  std::optional<Round> round_;
  Instant shrink_check_at_ = kLongAgo;
  Instant growth_check_at_ = kLongAgo;
  double burst_bytes_ = 0;
  Duration spread_{};  // that the last measurement needed to stand out from the jitter
  Rate best_;          // the highest estimate so far
  bool has_been_cut_ = false;
  Instant raised_at_ = kLongAgo;
  Backoff distrust_{500ms, 30s};  // while probes keep finding what the line does not sustain
};

}  // namespace tidemesh
