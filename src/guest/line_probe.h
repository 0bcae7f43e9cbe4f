#pragma once

#include <array>
#include <deque>
#include <optional>
#include <vector>

#include "base/line_report.h"
#include "base/rate.h"

namespace tidemesh::guest {

// Tells a guest's long path from a queue on its line, in one direction, that keeps still, as
// mesh/load_probe.h does for a member. A standing queue grows in proportion to any load. An idle line delays
// nothing until it is overrun.
//
// Each round times small messages before, under and after a short load. The browser's own acknowledgements
// answer them. The load doubles from round to round, which spares a slow line.
// Where noise would hide what the usual load does, it doubles again, and so does the length of a round.
class LineProbe {
 public:
  static constexpr Rate kUsualLoad = Rate::from_kbps(5600);
  static constexpr Rate kMostLoad = kUsualLoad * 4;
  static constexpr size_t kPaddingBytes = 1160;

  // The load on an uplink is the guest's to send, so a round counts only if that came, and on time.
  enum class Loader : uint8_t { host, guest };
  explicit LineProbe(Loader loader = Loader::host) : loader_(loader) {}

  // When the next round may begin. Never while one runs, or once the line has been shown idle.
  Instant wanted_at() const { return round_ || is_idle_ ? kNever : rested_at_; }
  // `most` is the load that the host can spare. A guest that plays next to nothing has nothing to be spared.
  void begin(Instant now, Duration rtt, Rate most, bool spares_line = true);
  // Of the present round, or else of the next.
  Rate load() const { return load_; }
  int rounds() const { return rounds_; }
  bool is_running() const { return round_.has_value(); }

  // If a small message is due: how many paddings are to follow it.
  std::optional<size_t> poll(Instant now);
  Instant next_wake() const;
  void add(const LineReport::Timing& timing);
  void note_load(Instant now);
  // Ends a round whose timings have had time to come. Call it after each report.
  void review(Instant now);

  bool is_idle() const { return is_idle_; }

 private:
  enum Phase : uint8_t { kBefore, kLoaded, kAfter, kPhases };

  struct Round {
    Instant begun_at;
    Duration rtt{};
    Duration length{};  // of a phase
    Duration lead{};    // from one phase to the next
    Instant next_at;
    size_t paddings = 0;
    size_t loads = 0;  // that the guest has sent for those
    std::array<std::vector<Duration>, kPhases> timings{};

    Instant start_of(int phase) const;
    Instant end_of(int phase) const;
  };
  struct Result {
    Rate load;
    double rise_ms;
    double drift_ms;  // from before the load to after it
  };

  // The round is only to see whether the line takes this load, and so may be given a heavier.
  bool is_rising() const { return !overrun_ms_ && load_ < std::min(most_, kUsualLoad) * 0.75; }
  void judge(Result result);
  void weigh_results();
  void outgrow_noise();

  Loader loader_;
  std::optional<Round> round_;
  Instant rested_at_ = kLongAgo;
  int rounds_ = 0;
  Rate most_;
  Rate load_;
  std::optional<double> overrun_ms_;  // the rise under twice the present load, if that was plain
  std::deque<Result> results_;        // the latest since then
  size_t spoilt_rounds_ = 0;
  bool is_noisy_ = false;
  bool is_idle_ = false;
};

}  // namespace tidemesh::guest
