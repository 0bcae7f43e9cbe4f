#pragma once

#include <map>
#include <utility>
#include <vector>

#include "base/random.h"
#include "estimate/probe_debt.h"
#include "estimate/uplink_capacity.h"

namespace tidemesh {

// A node with an estimator, a pacer and bursty traffic, behind a drop-tail uplink. Tests change the fields
// between runs.
class UplinkModel {
 public:
  Rate link = Rate::from_kbps(75'000);
  Duration buffer = 250ms;
  Rate demand = Rate::from_kbps(40'000);
  bool follows_capacity = false;  // as it does when other relays can take the load
  double loss = 0.02;
  Duration jitter = 2ms;
  Duration longer_out{};  // on every path
  Duration longer_in{};
  Duration first_peer_queue{};
  double burst_bytes = 0;  // the depth of the link's token bucket
  bool transfer = false;   // somebody's upload shares the link
  Instant stalled_until{};

  UplinkModel(std::optional<Rate> cap, size_t peers, uint64_t seed = 1, std::optional<Rate> remembered = {})
      : uplink_(cap, remembered, seed), random_(seed), links_(peers) {}

  struct Outcome {
    Rate busiest_second;
    Rate least_capacity = Rate::from_kbps(1e9);
    Rate most_capacity;
    Rate least_pace = Rate::from_kbps(1e9);
    Rate transferred;
    Duration longest_queue{};
    Duration queue_last_seen{};  // how far into the run the queue last stood above 30 ms
  };

  Outcome run(Duration time) {
    Outcome outcome;
    for (const Instant start = now_; now_ < start + time; now_ += 1ms) {
      step();
      outcome.least_capacity = std::min(outcome.least_capacity, uplink_.capacity());
      outcome.most_capacity = std::max(outcome.most_capacity, uplink_.capacity());
      outcome.least_pace = std::min(outcome.least_pace, uplink_.pace());
      outcome.longest_queue = std::max(outcome.longest_queue, free_at_ - now_);
      if (free_at_ - now_ > 30ms) outcome.queue_last_seen = now_ - start;
      if (now_ >= start + 1s)
        outcome.busiest_second = std::max(outcome.busiest_second, sent_.rate(now_ - 1s, now_));
    }
    outcome.transferred = Rate::of(std::exchange(transferred_, 0), time);
    return outcome;
  }

  Instant now() const { return now_; }
  UplinkCapacity& uplink() { return uplink_; }

 private:
  static constexpr size_t kBytes = 1000;

  struct Link {
    Instant sampled_at = kLongAgo;
    uint16_t arrived = 0;
    uint16_t lost = 0;
  };

  void step() {
    for (; !samples_.empty() && samples_.begin()->first <= now_; samples_.erase(samples_.begin())) {
      uplink_.on_sample(samples_.begin()->second);
    }
    if (now_.time_since_epoch() % 20ms == 0ms) uplink_.update(now_);
    if (!probe_.empty() && now_ >= probe_done_at_) uplink_.on_probe_result(now_, std::exchange(probe_, {}));
    if (probe_.empty() && now_.time_since_epoch() % 20ms == 0ms) send_probe(uplink_.poll_probe(now_));

    if (transfer) step_transfer();
    const double burst =
        (follows_capacity ? std::min(demand, uplink_.capacity() * 0.7) : demand).bytes_in(8ms);
    if (random_.chance(1.0 / 8)) waiting_ = std::min(waiting_ + burst, demand.bytes_in(100ms));
    const Rate pace = uplink_.pace();
    credit_ = std::min(credit_ + pace.bytes_in(1ms), pace.bytes_in(2ms) + kBytes);
    for (; waiting_ >= kBytes && credit_ >= kBytes && debt_.room_at(now_) <= now_;
         waiting_ -= kBytes, credit_ -= kBytes)
      send(kBytes);
  }

  void send_probe(const std::vector<size_t>& sizes) {
    const size_t lanes = std::min({links_.size(), sizes.size() / 4, size_t{5}});
    const size_t first = random_.below(links_.size());
    if (const auto limit = uplink_.limit_around_probe(now_); limit && !sizes.empty())
      debt_.on_probe(now_, *limit);
    for (const size_t bytes : sizes) {
      const size_t lane = probe_.size() % lanes;
      probe_.push_back({bytes, lane, pass(bytes, (first + lane) % links_.size())});
    }
    probe_done_at_ = std::max(now_, free_at_) + 80ms;
  }

  // How long the datagram is delayed, if it arrives.
  std::optional<Duration> pass(size_t bytes, size_t to) {
    uplink_.on_sent(now_, bytes);
    sent_.add(now_, bytes);
    debt_.on_sent(now_, bytes);
    if (!enqueue(bytes) || random_.chance(loss)) {
      ++links_[to].lost;
      return std::nullopt;
    }
    ++links_[to].arrived;
    const Duration queued = std::max({free_at_, stalled_until, now_}) - now_;
    return queued + noise() + longer_out + (to == 0 ? first_peer_queue : 0ms);
  }

  bool enqueue(size_t bytes) {
    if (free_at_ - now_ > buffer) return false;
    free_at_ =
        std::max(free_at_, now_ - link.time_for(burst_bytes)) + link.time_for(static_cast<double>(bytes));
    return true;
  }

  // Like Reno: its window grows by a packet in each round trip, and halves at a loss.
  void step_transfer() {
    const Duration rtt = 30ms + std::max(free_at_ - now_, Duration{});
    window_ += 1 / to_ms(rtt) * (halved_at_ == kLongAgo ? window_ : 1);
    for (transfer_credit_ += window_ / to_ms(rtt); transfer_credit_ >= 1; --transfer_credit_) {
      if (enqueue(1500)) {
        transferred_ += 1500;
      } else if (now_ > halved_at_ + rtt) {
        window_ /= 2;
        halved_at_ = now_;
      }
    }
  }

  void send(size_t bytes) {
    const size_t to = random_.below(links_.size());
    Link& counts = links_[to];
    const std::optional<Duration> queued = pass(bytes, to);
    if (!queued || now_ - counts.sampled_at < (links_.size() > 10 ? 200ms : 40ms)) return;

    const Peer peer{static_cast<uint16_t>(to)};
    const Instant back = now_ + *queued + from_ms(random_.between(20, 150));
    samples_.insert({back, {DelaySample::Direction::out, peer, now_, *queued, counts.arrived, counts.lost}});
    samples_.insert({now_, {DelaySample::Direction::in, peer, now_, noise() + longer_in, 1, 0}});
    counts = {.sampled_at = now_};
  }

  Duration noise() { return from_ms(to_ms(jitter) * random_.unit()); }

  UplinkCapacity uplink_;
  Random random_;
  std::vector<Link> links_;
  std::multimap<Instant, DelaySample> samples_;
  ByteLog sent_;
  ProbeDebt debt_;
  Instant now_{};
  Instant free_at_{};
  double waiting_ = 0;
  double credit_ = 0;
  std::vector<ProbeDatagram> probe_;
  Instant probe_done_at_{};
  double window_ = 10;  // of the transfer, in packets
  double transfer_credit_ = 0;
  double transferred_ = 0;
  Instant halved_at_ = kLongAgo;
};

}  // namespace tidemesh
