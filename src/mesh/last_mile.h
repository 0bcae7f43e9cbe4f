#pragma once

#include <deque>

#include "mesh/busy_period.h"
#include "mesh/downlink_use.h"
#include "mesh/hidden_queue.h"
#include "mesh/inflow.h"
#include "mesh/peer.h"

namespace tidemesh {

// Datagrams that came or were lost, with the older ones fading.
struct LossTally {
  float expected = 0;
  float lost = 0;
  float runs = 0;  // of consecutive losses

  void add(const LossTally& more, float memory);
};

// What all of this node's links have in common: its own last mile.
class LastMile {
 public:
  static constexpr Duration kLeastQueue = 1ms;  // that a timing can tell of
  // Assumed each way while no link can tell. At 100 ms, those of two new nodes added up to a full last mile.
  static constexpr Duration kUnknownQueue = 50ms;
  static constexpr Duration kCalmToVouch = 250ms;  // news of a queue lags behind it

  void add_sample(const DelaySample& sample);
  std::optional<DelaySample> poll_delay_sample();

  // Heeded only from a link that has seen this last mile empty: any other may have opened behind a queue.
  // And while some whose floors have been `shown_idle` are heard, only from those: another's floor may hold
  // its peer's queue, and so hide one here when that drains.
  void add_queue(Instant now, Instant link_opened, bool shown_idle, const DelaySample& sample);
  void await_idle_links(Instant now, DelaySample::Direction direction) {
    ways_[static_cast<size_t>(direction)].idle_link_heard_at = now;
  }
  // A link has closed, and the eldest of those that are left was opened then.
  void on_link_closed(Instant eldest_opened);
  // Every datagram, whatever it holds.
  void add_arrival(Instant arrived, size_t bytes);
  // The latest of them was not a member's, or was a copy.
  void add_junk();
  // What is waiting in the uplink and the downlink together: the least that any link has just seen each way.
  // Never zero until both have been seen empty since the link that asks was opened.
  Duration queues(Instant now, Instant link_opened) const;
  // Older links have seen both ways empty before that link opened and after, and no queue between. So its
  // first timings met none that stood.
  bool was_always_calm(Instant now, Instant link_opened) const {
    return disturbed_at_ + kCalmToVouch < link_opened && queues(now, link_opened) < kLeastQueue;
  }
  // Probes have shown that way idle, it has been seen empty since that link was opened, and it is not full.
  bool is_clear(Instant now, Instant link_opened, DelaySample::Direction direction) const;
  // What those links may have missed in their turn.
  HiddenQueue& hidden_queue() { return hidden_queue_; }
  const HiddenQueue& hidden_queue() const { return hidden_queue_; }
  Duration downlink_busy_for(Instant now) const {
    return std::max(busy_.length(now), inflow_.full_for(now) - kBusiestWindow);
  }
  const DownlinkUse& downlink_use() const { return use_; }
  Inflow& inflow() { return inflow_; }
  const Inflow& inflow() const { return inflow_; }

  void add_loss(DelaySample::Direction direction, const LossTally& tally);
  // A link's loss, leaning on the mean of all links while its own tally is small.
  float loss_of(DelaySample::Direction direction, const LossTally& link) const;
  float loss_persistence() const;
  // Of one link's way in, leaning on that while the link has lost little.
  float persistence_of(const LossTally& link) const;
  bool may_be_overflowing(DelaySample::Direction direction) const;

 private:
  // Any line has one of these, which shows no queue.
  static constexpr Duration kBusiestWindow = 15ms;

  struct Queue {
    Duration latest{};
    Duration least = Duration::max();  // since `since`
    Instant since = kLongAgo;
    int count = 0;
    Instant heard_at = kLongAgo;
    Instant idle_link_heard_at = kLongAgo;
    Instant empty_at = kLongAgo;     // links that were open by then have seen it empty
    Instant eldest_opened = kNever;  // of the others, while none of those is heard
    LossTally recent_losses;
  };

  HiddenQueue hidden_queue_;
  BusyPeriod busy_;
  Inflow inflow_;
  DownlinkUse use_;
  float junk_share_ = 0;
  Instant disturbed_at_ = kLongAgo;  // when either way last held a queue, or had no link to watch it
  std::array<Queue, 2> ways_;
  std::deque<DelaySample> samples_;
  std::array<LossTally, 2> losses_;
};

}  // namespace tidemesh
