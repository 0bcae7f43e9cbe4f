#pragma once

#include <array>
#include <optional>
#include <span>
#include <vector>

#include "base/flat_map.h"
#include "base/ids.h"
#include "base/rate.h"
#include "estimate/downlink_capacity.h"

namespace tidemesh {

inline constexpr uint8_t kAllLayers = 4;

// Chooses what a receiver does without when not all that its user wants will fit. Speech is always kept.
// Every camera loses its top layers before any is shed whole, each time from the end of the user's list.
class Shedder {
 public:
  // What there is to go on: each camera's rate as its source announces it, and how its frames divide.
  void set_rate(StreamId camera, Rate rate);
  void on_frame(StreamId stream, uint8_t layer, size_t bytes);
  void expect_turn() const { cameras_.prefetch_keys(); }

  // `streams` are all that the user wants, most important first. `ration` is
  // the share that the relays have room for. Returns whether any stream's layers have changed.
  bool fit(Instant now, std::span<const StreamId> streams, std::optional<ShortDownlink> downlink,
           double ration);

  // How many layers to take, from the base up. None: it is shed.
  uint8_t layers(StreamId stream) const;

 private:
  struct Camera {
    explicit Camera(StreamId stream) : id(stream) {}

    StreamId id;
    Rate rate = Rate::from_kbps(400);  // until announced
    std::array<double, kAllLayers> bytes{1};
    uint8_t layers = kAllLayers;

    Rate cost(uint8_t layer) const;
  };

  void keep_only(std::span<const StreamId> streams);
  static std::vector<uint8_t> plan(std::span<Camera* const> cameras, Rate excess, Rate reserve);

  FlatMap<StreamId, Camera> cameras_;
  Instant shed_at_ = kLongAgo;
};

}  // namespace tidemesh
