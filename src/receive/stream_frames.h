#pragma once

#include "base/flat_map.h"
#include "receive/assembly.h"
#include "receive/landmark.h"
#include "receive/ledger.h"
#include "receive/loss_weight.h"

namespace tidemesh {

// What a node holds of one frame, from when it first expects it until its deadline.
struct FrameSlot {
  FrameSlot(FrameNumber frame, Instant sent) : number(frame), sent_at(sent) {}

  bool dated_about(Instant sent) const { return std::chrono::abs(sent_at - sent) < 5ms; }
  // Requests that went by a wrong guess of its time do not count.
  void date(Instant sent) {
    if (!dated_about(sent)) forget_asks();
    sent_at = sent;
  }
  void forget_asks() {
    asks = 0;
    asked_last = false;
  }

  bool leads(const Assembly& one) const { return assembly && &*assembly == &one; }

  const FrameNumber number;
  Instant sent_at;    // on this host's clock; a guess until a symbol has come
  bool done = false;  // it passed its seal. The assembly is kept only if it may be needed.
  bool in_time = false;
  std::vector<Assembly> rivals;  // other claims to its number, and tries that failed: see unchecked.h

  // As a subscriber.
  Instant symbol_at = kLongAgo;
  Instant ask_at = kNever;
  Instant asked_at = kLongAgo;
  int asks = 0;
  bool asked_last = false;

  std::optional<Assembly> assembly;  // after the small fields, so that those share one cache line

  // As a distributor.
  std::array<uint8_t, kMaxGenerations> pushed{};  // how many symbols of each generation
  bool trickles = false;                          // in from a guest, so that its copies make no burst
  Ledger ledger;
  FrameSoFar spread;
  size_t repairs_sent = 0;
  std::vector<std::pair<Peer, Ask>> held_asks;  // to be answered once it is done
};

// How old symbols are when they come: a mean and a mean deviation, as TCP keeps them for its round trip.
// A stall somewhere on the way lets go of a few frames at once, all far too old. Those say nothing of the
// next, so they count only if such ages go on.
class AgeEstimate {
 public:
  void add(Instant arrived, Duration sample) {
    const bool outlier = samples_ == kMemory && sample > beyond(kUsualDeviations) + kLeastStall;
    outliers_since_ = outlier ? std::min(outliers_since_, arrived) : kNever;
    if (outlier && arrived - outliers_since_ < kStallDrains) return note_stall(arrived);
    samples_ = std::min(samples_ + 1, kMemory);
    if (samples_ > 1) {
      deviation_ += (std::chrono::abs(sample - mean_) - deviation_) / std::max(samples_, kMemory / 4);
    }
    mean_ += (sample - mean_) / samples_;
  }
  void note_stall(Instant at) { stalled_at_ = at; }
  bool has_stalled_since(Instant at) const { return stalled_at_ > at; }
  Duration mean() const { return mean_; }
  Duration deviation() const { return deviation_; }
  Duration beyond(double deviations) const { return mean_ + from_ms(deviations * to_ms(deviation_)); }

 private:
  static constexpr int kMemory = 32;
  static constexpr double kUsualDeviations = 3;
  static constexpr Duration kLeastStall = 10ms;
  static constexpr Duration kStallDrains = 50ms;  // longer than the time between two frames
  Instant outliers_since_ = kNever;
  Instant stalled_at_ = kLongAgo;
  Duration mean_{};
  Duration deviation_ = 6ms;
  int samples_ = 0;
};

// The frames of one stream that are in flight at this node.
struct StreamFrames {
  StreamFrames(const Seed& secret, const PeerId& source, StreamId stream)
      : id(stream), signer(source), seal(secret, source, stream) {}

  // A hint that a symbol of this frame is about to be absorbed.
  void expect(FrameNumber number) const {
    const FrameSlot* slot = slots.find(number);
    seal.prefetch();
    if (slot && slot->assembly && !slot->done) slot->assembly->generation(0).prefetch_rows();
  }

  const StreamId id;
  const PeerId signer;
  FrameSeal seal;
  FlatMap<FrameNumber, FrameSlot> slots;
  size_t held_bytes = 0;
  std::optional<FrameNumber> newest_done;  // kept up only while all layers are wanted
  std::optional<Landmark> landmark;        // the newest frame that has passed its seal
  AgeEstimate arrival;                     // the age of symbols that come unasked
  double patience = 3;                     // how many of its deviations to wait before asking
  std::optional<Peer> second_opinion;      // whom to ask besides the upstream
  bool came_after_pause = false;
  bool thrifty = false;  // see Repair::is_thrifty
  Instant next_ask = kNever;
  LossWeight loss_weight;

  size_t bytes_seen = 0;  // since the rate was last measured
};

inline FrameSlot* find_slot(const FlatMap<StreamId, StreamFrames>& streams, StreamId stream,
                            FrameNumber number) {
  const StreamFrames* frames = streams.find(stream);
  return frames ? frames->slots.find(number) : nullptr;
}

// Null unless the frame has passed its seal, and is still held.
inline const Assembly* done_frame(const FlatMap<StreamId, StreamFrames>& streams, StreamId stream,
                                  FrameNumber number) {
  const FrameSlot* slot = find_slot(streams, stream, number);
  return slot && slot->done && slot->assembly ? &*slot->assembly : nullptr;
}

}  // namespace tidemesh
