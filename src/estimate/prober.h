#pragma once

#include <vector>

#include "base/random.h"
#include "estimate/bucket.h"
#include "estimate/dispersion.h"
#include "estimate/leeway.h"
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

  // Call once, when the node first sends.
  void on_start(Instant now) {
    started_at_ = now;
    leeway_.open(now);
    leeway_.lengthen();
  }
  // That is a change, so there is time again to find what the line carries.
  void on_cap_changed() { cap_changed_ = true; }
  // The estimate is from before this run or this cap, and the line may have come up to the cap since.
  void on_remembered(Rate cap) {
    best_ = cap;
    growth_check_at_ = kLongAgo;
    remembered_ = true;
  }
  // The estimate is a colleague's, which voids any round that this node began. If it takes over later, it
  // must know what the line was before a fall.
  void on_adopted(Instant now, const LineEstimator& line);
  // What the node's own speech and camera need.
  void reserve(Rate own) { reserved_ = own; }

  // The sizes of the IP packets to send now, back to back; mostly none. `cap` is what the user allows.
  std::vector<size_t> poll_probe(Instant now, LineEstimator& line, std::optional<Rate> cap);
  // What became of them. Passes any measurement on to the line.
  void on_result(Instant now, std::span<const ProbeDatagram> probe, LineEstimator& line,
                 std::optional<Rate> cap);
  // Real traffic has met a queue. That voids any probe under way, and the new estimate needs checking.
  void on_cut(Instant now);

  // Whether the latest probe may put more into a second than the line carries.
  bool may_overfill(Instant now) const { return leeway_.is_open(now) || (round_ && round_->overfills); }
  // Even then it keeps within this, since the line may have come back to it, or never have fallen.
  std::optional<Rate> before_fall() const { return before_fall_; }
  // What to keep to while the first look at a line may yet prove the cap wrong.
  std::optional<Rate> caution() const { return round_ ? round_->caution : std::nullopt; }
  // The same, while that look has yet to begin.
  std::optional<Rate> caution_before_look(Instant now) const;
  // What to keep to, so that a probe fits beside a load that fills the line.
  std::optional<Rate> pace_in_lull(Instant now, Rate line) const;

 private:
  enum class Aim : uint8_t { find_bucket, check_shrink, check_growth, measure };
  struct Round {
    Aim aim;
    double bytes;  // of the next probe, beyond what is left of the burst allowance
    Instant ready_at;
    int probes = 0;
    int queued = 0;  // of those, that met a queue or were lost
    int lost = 0;    // of those, that told nothing
    bool under_way = false;
    bool overfills = false;
    bool surprised = false;      // more has passed at once than the line used to let
    bool overflowed = false;     // any of its probes
    int shallow = 0;             // probes that overflowed at about the same early point
    Bucket::Mark left{};         // the latest probe
    std::optional<Rate> hint{};  // the rate of the latest queue, however vague
    Rate shown{};                // by its latest good probe, which the estimate may still want borne out
    std::optional<Rate> caution{};
    double lull_bytes = 0;       // that a second of sending less leaves free before its first probe
    std::optional<Rate> most{};  // that a second may hold
    bool held_back = false;      // by what the line was before it fell
    double flat_bytes = 0;       // all that had been sent by flat_from, and the tokens then
    Instant flat_from = kNever;  // when its first probe that met no queue left
    std::optional<std::pair<Instant, double>> knee{};  // when the first that did left, and how much passed
  };

  std::optional<Round> begin_round(Instant now, const LineEstimator& line, std::optional<Rate> cap);
  bool is_starved(Instant now, const LineEstimator& line) const;
  bool is_lull_due(Instant now, const LineEstimator& line) const;
  void begin_lull(Instant now, const LineEstimator& line);
  std::vector<size_t> probe_after_lull(Instant now, LineEstimator& line, std::optional<Rate> cap);
  std::vector<size_t> launch(Instant now, LineEstimator& line, std::optional<Rate> cap, double padding);
  void weigh_cut(Instant at, const LineEstimator& line);
  void follow_estimate(Instant now, const LineEstimator& line);
  bool outran_fall(const LineEstimator& line, double sent_bytes) const;
  bool fits_cap(Instant now, const LineEstimator& line, double bytes, Rate cap) const;
  bool has_room(Instant now, const LineEstimator& line, double bytes, bool capped);
  // What the node has sent in the last second, probes aside.
  Rate load(Instant now, const LineEstimator& line) const;
  bool has_fallen(const LineEstimator& line) const;
  bool has_bucket() const;
  bool has_been_better(const LineEstimator& line) const;
  bool can_measure_by(const Dispersion& seen, const LineEstimator& line) const;
  bool bears_out(const Dispersion& seen, const LineEstimator& line) const;
  // These say whether the round goes on.
  bool weigh(Instant now, std::span<const ProbeDatagram> probe, LineEstimator& line, std::optional<Rate> cap);
  bool measure(Instant now, const Dispersion& seen, LineEstimator& line, std::optional<Rate> cap);
  bool lengthen(const Dispersion& seen, double sent_bytes, const LineEstimator& line);
  bool follow_overflow(Instant now, double passed, double sent_bytes, bool flat, LineEstimator& line,
                       std::optional<Rate> cap);
  bool report(Instant now, RateSample sample, LineEstimator& line, std::optional<Rate> cap);
  void note_queue(double passed, double queued, double sent_bytes, std::optional<Rate> rate,
                  const LineEstimator& line);
  void end_round(Instant now, const LineEstimator& line, std::optional<Rate> cap);
  Duration dithered(Duration pause);

  Random random_;
  std::optional<Round> round_;
  Instant started_at_ = kLongAgo;
  Instant shrink_check_at_ = kLongAgo;
  Instant growth_check_at_ = kLongAgo;
  Instant lull_at_ = kLongAgo;           // when the latest began, since the line fell
  bool was_emptied_after_lull_ = false;  // so the bucket holds no more than it is taken to
  Bucket bucket_;
  Leeway leeway_;
  ByteLog probed_;
  Rate reserved_;
  Duration spread_{};                // that the last measurement needed to stand out from the jitter
  Rate best_;                        // the highest estimate so far, or a cap that was borne out
  std::optional<Rate> settled_;      // the estimate that a change is measured from
  std::optional<Rate> sure_;         // the latest estimate that probes had borne out
  std::optional<Rate> before_fall_;  // that one, while the estimate is well under it
  double most_passed_ = 0;           // of any one probe, since the latest cut
  bool has_looked_ = false;
  bool remembered_ = false;   // and nothing in this run has borne the estimate out
  bool cap_changed_ = false;  // until the next poll
  bool has_been_cut_ = false;
  Instant cut_at_ = kNever;  // until the drain is over
  Instant weighed_cut_at_ = kLongAgo;
  Instant weighed_cuts_ended_at_ = kLongAgo;  // those of one drain are weighed together
  Instant last_cut_at_ = kLongAgo;
  Instant raised_at_ = kLongAgo;
  Backoff distrust_{500ms, 30s};  // while probes keep finding what the line does not sustain
};

}  // namespace tidemesh
