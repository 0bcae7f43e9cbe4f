#pragma once

#include <map>
#include <vector>

#include "base/random.h"
#include "rate/uplink_gauge.h"

namespace tidemesh {

// A node with a gauge, a pacer and bursty traffic, behind a drop-tail uplink. Tests change the fields between
// runs.
class UplinkModel {
 public:
  Rate link = Rate::from_kbps(75'000);
  Duration buffer = 250ms;
  Rate demand = Rate::from_kbps(40'000);
  double loss = 0.02;
  Duration jitter = 2ms;
  Duration longer_out{};  // on every path
  Duration longer_in{};
  Duration first_peer_queue{};

  UplinkModel(std::optional<Rate> cap, size_t peers, uint64_t seed = 1)
      : gauge_(cap, seed), random_(seed), links_(peers) {}

  struct Outcome {
    Rate busiest_second;
    Rate least_capacity = Rate::from_kbps(1e9);
    Duration longest_queue{};
    Duration queue_last_seen{};  // how far into the run the queue last stood above 30 ms
  };

  Outcome run(Duration time) {
    Outcome outcome;
    for (const Instant start = now_; now_ < start + time; now_ += 1ms) {
      step();
      outcome.least_capacity = std::min(outcome.least_capacity, gauge_.capacity());
      outcome.longest_queue = std::max(outcome.longest_queue, free_at_ - now_);
      if (free_at_ - now_ > 30ms) outcome.queue_last_seen = now_ - start;
      if (now_ >= start + 1s)
        outcome.busiest_second = std::max(outcome.busiest_second, sent_.rate(now_ - 1s, now_));
    }
    return outcome;
  }

  UplinkGauge& gauge() { return gauge_; }

 private:
  static constexpr size_t kBytes = 1000;

  enum class Timing { never, if_due, at_once };

  struct Link {
    Instant sampled_at = kLongAgo;
    uint16_t arrived = 0;
    uint16_t lost = 0;
  };

  void step() {
    for (; !samples_.empty() && samples_.begin()->first <= now_; samples_.erase(samples_.begin())) {
      gauge_.on_sample(samples_.begin()->second);
    }
    if (now_.time_since_epoch() % 20ms == 0ms) gauge_.update(now_);
    if (const size_t train = gauge_.poll_train(now_)) {
      for (size_t i = 0; i < train; ++i) send(kMaxDatagramBytes, Timing::never);
      for (size_t i = 0; i < std::min<size_t>(4, links_.size()); ++i) send(80, Timing::at_once);
      credit_ -= static_cast<double>(train * kMaxDatagramBytes);
    }

    const double burst = demand.bytes_in(8ms);
    if (random_.chance(1.0 / 8)) waiting_ = std::min(waiting_ + burst, demand.bytes_in(100ms));
    const Rate pace = gauge_.pace(now_);
    credit_ = std::min(credit_ + pace.bytes_in(1ms), pace.bytes_in(2ms) + kBytes);
    for (; waiting_ >= kBytes && credit_ >= kBytes; waiting_ -= kBytes, credit_ -= kBytes)
      send(kBytes, Timing::if_due);
  }

  void send(size_t bytes, Timing timing) {
    gauge_.on_sent(now_, bytes);
    sent_.add(now_, bytes);
    const size_t to = random_.below(links_.size());
    Link& counts = links_[to];
    const bool dropped = free_at_ - now_ > buffer;
    if (!dropped) free_at_ = std::max(free_at_, now_) + link.time_for(static_cast<double>(bytes));
    if (dropped || random_.chance(loss)) return void(++counts.lost);
    ++counts.arrived;
    const bool probe = timing == Timing::at_once;
    if (timing == Timing::never) return;
    if (!probe && now_ - counts.sampled_at < (links_.size() > 10 ? 200ms : 40ms)) return;

    const Peer peer{static_cast<uint16_t>(to)};
    const Duration queued = free_at_ - now_ + noise() + longer_out + (to == 0 ? first_peer_queue : 0ms);
    const Instant back = now_ + queued + from_ms(random_.between(20, probe ? 40 : 150));
    samples_.insert({back, {DelaySample::Direction::out, peer, now_, queued, counts.arrived, counts.lost}});
    samples_.insert({now_, {DelaySample::Direction::in, peer, now_, noise() + longer_in, 1, 0}});
    counts = {.sampled_at = now_};
  }

  Duration noise() { return from_ms(to_ms(jitter) * random_.unit()); }

  UplinkGauge gauge_;
  Random random_;
  std::vector<Link> links_;
  std::multimap<Instant, DelaySample> samples_;
  ByteLog sent_;
  Instant now_{};
  Instant free_at_{};
  double waiting_ = 0;
  double credit_ = 0;
};

}  // namespace tidemesh
