#pragma once

#include <optional>

#include "estimate/backoff.h"
#include "estimate/byte_log.h"
#include "estimate/queue_monitor.h"

namespace tidemesh {

// A rate, and its standard error as a share of it.
struct RateSample {
  Rate rate;
  double error = 0;
};

// What one direction of this node's line carries, and whether somebody else is filling it.
//
// There is one measure, the rate at which a standing queue is served. The queue may be one that real traffic
// has made, or a probe. When real traffic meets a queue, the estimator asks for less to be sent. If the queue
// then goes, it was this node's own. If it stays, it is somebody else's, and the estimate is put back.
class LineEstimator {
 public:
  static constexpr Rate kSlowest = Rate::from_kbps(100);

  struct Config {
    DelaySample::Direction direction;
    Duration queue_limit;  // a shorter queue is no congestion
    Duration span;         // nor is one that stands for less than this
    Duration response;     // how long the load takes to follow the estimate
  };
  enum class Event : uint8_t { none, cut, excused };  // excused: congested, but with more than `most`

  // `assumed` stands until something is measured.
  LineEstimator(const Config& config, Rate assumed) : config_(config), belief_{assumed} {}

  // Every datagram as it leaves or arrives, counted as an IP packet.
  void on_datagram(Instant at, size_t bytes) { passed_.add(at, bytes); }
  // Samples of both directions.
  void on_sample(const DelaySample& sample);
  // Call ten or twenty times a second. `most` is the most that the node would put on the line.
  Event update(Instant now, Rate most);
  // False if the sample is so surprising that a second must bear it out.
  bool on_probe(Instant now, RateSample sample);
  // A burst has made a queue, which is no sign of congestion.
  void expect_queue(Instant at, Duration length);
  // Nor is what a burst loses.
  void expect_loss(Instant at) { monitor_.expect_loss(at); }
  // Other members report a queue too, so one that is not this node's is hardly a transfer on its line.
  void set_others_late(bool late) { others_late_ = late; }
  // Forgets all that was measured.
  void assume(Rate rate);
  // The same, for a rate that nobody vouches for.
  void guess(Rate rate);
  // Takes over what another has measured on the same line.
  void adopt(Rate rate);

  // Errs low, the more so the vaguer the measurements were.
  Rate rate() const;
  bool is_measured() const { return belief_.error > 0; }
  double error() const { return belief_.error; }
  Instant changed_at() const { return changed_at_; }
  // Less should be sent for now, to see whose the queue is.
  bool is_draining() const { return drain_.has_value(); }
  // The latest probe found much less, and awaits a second.
  bool is_disputed() const { return surprise_ && surprise_->rate < belief_.rate; }
  void end_dispute() { surprise_.reset(); }
  // The estimate is what got through at a cut, and no probe has refined it.
  bool is_only_cut() const;
  bool was_cut_for_queue() const { return cut_for_queue_; }
  // No probe has yet borne the latest cut out, so the line may still be what it was.
  bool is_in_doubt(Instant now) const;
  Rate rate_before_cut() const { return before_cut_.rate; }
  // Other traffic has lately kept a queue on the line, of this length.
  bool is_shared(Instant now) const { return now < shared_until_; }
  Duration queue() const { return queue_; }
  const ByteLog& passed() const { return passed_; }

 private:
  enum class Verdict : uint8_t { own, other };
  struct Drain {
    Duration queued;  // at the latest cut
    bool only_loss = false;
    bool cut_twice = false;  // for a loss that the first cut did not lessen
    double loss = 0;
    double worst_loss = 0;      // at any of its cuts
    Duration datagram_takes{};  // at the rate that got through at the latest heavy loss
    Instant cut_at;
    Instant empty_by;  // if the queue is this node's own
  };

  Rate settled_rate() const;
  Duration limit(const QueueReading& reading) const;
  bool has_some_queue(const QueueReading& reading) const;
  Rate delivered(Instant now, const QueueReading& reading, double loss) const;
  Event watch(Instant now, QueueReading reading, Rate most);
  Event cut(Instant now, const QueueReading& reading, double loss);
  Event follow_drain(Instant now, const std::optional<QueueReading>& reading);
  Event weigh_loss(Instant now, const QueueReading& reading, double loss);
  Event end_drain(Instant now, Verdict verdict);
  void share(Instant now);
  void go_on_sharing(Instant now);

  Config config_;
  QueueMonitor monitor_{config_.span};
  QueueMonitor reverse_{60ms};
  ByteLog passed_;

  RateSample belief_;  // with no error while it is only assumed
  bool guessed_ = false;
  RateSample before_cut_;
  std::optional<RateSample> surprise_;  // which the next probe may bear out
  Instant changed_at_ = kLongAgo;

  Duration base_{};               // delay that has proved to be a longer path
  std::optional<Duration> step_;  // delay that may yet prove so
  Duration queue_{};
  std::optional<Drain> drain_;
  Instant drained_at_ = kLongAgo;
  bool cut_for_queue_ = false;  // and not for loss alone
  Duration backlog_{};          // that a burst or a stall has left
  Instant backlog_until_ = kLongAgo;
  Instant lossy_since_ = kNever;
  Instant lossy_at_ = kLongAgo;
  Instant shared_until_ = kLongAgo;
  bool others_late_ = false;
  Backoff shared_for_{3s, 24s};  // a loss-based flow lets the queue empty for a while after each loss
};

}  // namespace tidemesh
