#pragma once

#include <array>
#include <optional>
#include <span>
#include <vector>

#include "base/flat_map.h"
#include "base/frame.h"
#include "base/rate.h"
#include "estimate/downlink_capacity.h"

namespace tidemesh {

inline constexpr uint8_t kAllLayers = 4;

// Chooses what a receiver does without when not all that its user wants will fit. Speech is always kept.
// Every camera loses its top layers, and then falls back to its thumbnail, before any is shed whole, each
// time from the end of the user's list.
class Shedder {
 public:
  // What there is to go on: each camera's rate as its source announces it, and how its frames divide.
  void set_rate(StreamId camera, Rate rate);
  // One that is not being fetched tells of no rate, but cannot have more than this.
  void limit_rate(StreamId camera, Rate ceiling);
  // Or all that it takes, if that has been measured.
  void set_cost(StreamId camera, Rate cost);
  void on_frame(StreamId stream, uint8_t layer, size_t bytes);
  void expect_turn() const { cameras_.prefetch_keys(); }

  // `streams` are all that the user wants, most important first. `ration` is
  // the share that the relays have room for. `fallbacks` are thumbnails that may be taken if their video is
  // shed. Returns whether any stream's layers have changed.
  bool fit(Instant now, std::span<const StreamId> streams, std::optional<ShortDownlink> downlink,
           double ration, std::span<const StreamId> fallbacks = {});
  // The same for a known `room` for pictures, but the first keeps its size until all the others have gone.
  bool fit_sparing_first(Instant now, std::span<const StreamId> streams, Rate room,
                         std::span<const StreamId> fallbacks);

  // How many layers to take, from the base up. None: it is shed. A fallback has none if it
  // would not fit either.
  uint8_t layers(StreamId stream) const;
  // The room has plainly grown, so what was shed need not wait.
  void allow_return() { shed_at_ = kLongAgo; }

 private:
  struct Camera {
    explicit Camera(StreamId stream) : id(stream) {
      if (track_of(stream) == Track::thumbnail) rate = kUsualThumbnailRate;
    }

    StreamId id;
    Rate rate = Rate::from_kbps(400);  // until announced
    std::array<double, kAllLayers> bytes{1};
    uint8_t layers = kAllLayers;
    bool is_fallback = false;  // it then comes just after its video in a plan

    Rate cost(uint8_t layer) const;
  };

  struct Wishes {
    std::vector<Camera*> cameras;
    Rate cost;
    bool spares_first = false;
  };

  Wishes list(std::span<const StreamId> streams, std::span<const StreamId> fallbacks);
  // `reserve` may be drawn on if that keeps every camera.
  bool follow_plan(Instant now, const Wishes& wishes, Rate room, Rate reserve);
  static std::vector<uint8_t> plan(const Wishes& wishes, Rate room, Rate reserve);

  FlatMap<StreamId, Camera> cameras_;
  Instant shed_at_ = kLongAgo;
};

}  // namespace tidemesh
