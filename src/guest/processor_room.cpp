#include "guest/processor_room.h"

#include <cmath>
#include <utility>

#include "base/smoothing.h"

namespace tidemesh::guest {
namespace {

// Seats are given seven eighths of this, as of a line, and the rest is for key frames.
constexpr double kMostBusy = 0.85;
constexpr Duration kMemory = 1500ms;
// What the time that is left is taken to be good for, at least: 27 µs for a packet, as on the slowest hosts
// that were measured. The work of a node with few guests says little about what more would cost.
constexpr Rate kRateOfACore = Rate::from_kbps(300'000);
// Below this the line decides alone.
constexpr double kTellsAbove = 0.25;
// Speech, and a few pictures, cost too little to be what fills a loop.
constexpr Rate kLeastRoom = Rate::from_kbps(20'000);

}  // namespace

void ProcessorRoom::note_turn(Duration work) { work_ += work; }

void ProcessorRoom::update(Instant now, Rate upload) {
  const Duration work = std::exchange(work_, {});
  const Instant since = std::exchange(updated_at_, now);
  if (now <= since || since < now - kMemory) return;  // there are no ticks while there are no guests
  const double weight = weight_of(now - since, kMemory);
  busy_ = std::lerp(busy_, std::min(to_ms(work) / to_ms(now - since), 1.0), weight);
  upload_ = upload_ + (upload - upload_) * weight;
  most_.reset();
  if (busy_ < kTellsAbove) return;
  most_ = std::max({upload_ * (kMostBusy / busy_), upload_ + kRateOfACore * (kMostBusy - busy_), kLeastRoom});
}

}  // namespace tidemesh::guest
