#include "control/shedder.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "base/algorithms.h"

namespace tidemesh {
namespace {

// Headers, parity and repair, on top of a camera's own rate.
constexpr double kOverhead = 1.3;
// A downlink with half as much again as the cameras' rates is promised all of them. It is measured a little
// low.
constexpr double kAmple = 1.45;
constexpr Rate kControl = Rate::from_kbps(250);
// For those who talk at one time, however many microphones are on.
constexpr Rate kSpeech = Rate::from_kbps(120);
// The allowance may be overdrawn this much if that keeps every camera. On 3,600 kbit/s, eight just did not
// fit.
constexpr double kSqueeze = 1.08;
constexpr double kBytesRemembered = 400'000;

// What was shed comes back only with this to spare and after this long, so that it does not flap.
constexpr double kReturnMargin = 0.95;
constexpr Duration kReturnDelay = 2s;

}  // namespace

Rate Shedder::Camera::cost(uint8_t layer) const {
  return rate * (kOverhead * bytes[layer] / std::reduce(bytes.begin(), bytes.end()));
}

void Shedder::set_rate(StreamId camera, Rate rate) {
  if (Camera* found = cameras_.find(camera)) found->rate = rate;
}

void Shedder::limit_rate(StreamId camera, Rate ceiling) {
  Rate& rate = cameras_.obtain(camera, camera).rate;
  rate = std::min(rate, ceiling);
}

void Shedder::set_cost(StreamId camera, Rate cost) { set_rate(camera, cost * (1 / kOverhead)); }

void Shedder::on_frame(StreamId stream, uint8_t layer, size_t bytes) {
  Camera* found = cameras_.find(stream);
  if (!found || found->layers < kAllLayers || layer >= kAllLayers) return;
  std::array<double, kAllLayers>& seen = found->bytes;
  for (double& each : seen) each /= 1 + static_cast<double>(bytes) / kBytesRemembered;
  seen[layer] += static_cast<double>(bytes);
}

uint8_t Shedder::layers(StreamId stream) const {
  const Camera* found = cameras_.find(stream);
  return found ? found->layers : kAllLayers;
}

Shedder::Wishes Shedder::list(std::span<const StreamId> streams, std::span<const StreamId> fallbacks) {
  std::vector<Camera*> cameras;
  Rate wanted;
  for (const StreamId stream : streams) {
    if (!is_picture(stream)) continue;
    cameras.push_back(&cameras_.obtain(stream, stream));
    cameras.back()->is_fallback = false;
    wanted = wanted + cameras.back()->rate * kOverhead;
    if (const StreamId small = other_size(stream); contains(fallbacks, small) && !contains(streams, small)) {
      cameras.push_back(&cameras_.obtain(small, small));
      cameras.back()->is_fallback = true;
    }
  }
  if (cameras_.size() > cameras.size())
    cameras_.erase_if([&](const Camera& camera) { return !contains(cameras, &camera); });
  return {std::move(cameras), wanted};
}

bool Shedder::fit(Instant now, std::span<const StreamId> streams, std::optional<ShortDownlink> downlink,
                  double ration, std::span<const StreamId> fallbacks) {
  const Wishes wishes = list(streams, fallbacks);
  const Rate wanted = wishes.cost;
  Rate room = ration < 1 ? wanted * ration : wanted * 2;
  Rate squeezed = room;
  // A full line makes frames late, and what is done about late frames can keep even an ample one full.
  if (downlink && (downlink->stays_full || downlink->capacity < wanted * (kAmple / kOverhead))) {
    room = std::min(room, downlink->allowance - kControl - kSpeech);
    squeezed = std::min(squeezed, downlink->allowance * kSqueeze - kControl - kSpeech);
  }
  return follow_plan(now, wishes, room, squeezed - room);
}

bool Shedder::fit_sparing_first(Instant now, std::span<const StreamId> streams, Rate room,
                                std::span<const StreamId> fallbacks) {
  Wishes wishes = list(streams, fallbacks);
  wishes.spares_first = true;
  return follow_plan(now, wishes, room, {});
}

bool Shedder::follow_plan(Instant now, const Wishes& wishes, Rate room, Rate reserve) {
  const std::vector<Camera*>& cameras = wishes.cameras;
  const std::vector<uint8_t> at_most = plan(wishes, room, reserve);
  const std::vector<uint8_t> at_least = plan(wishes, room * kReturnMargin, reserve);

  const bool may_return = now - shed_at_ >= kReturnDelay;
  bool changed = false;
  for (size_t at = 0; at < cameras.size(); ++at) {
    const uint8_t before = cameras[at]->layers;
    const uint8_t after = std::min(at_most[at], may_return ? std::max(before, at_least[at]) : before);
    if (after < before) shed_at_ = now;
    changed = changed || after != before;
    cameras[at]->layers = after;
  }
  return changed;
}

std::vector<uint8_t> Shedder::plan(const Wishes& wishes, Rate room, Rate reserve) {
  const std::vector<Camera*>& cameras = wishes.cameras;
  Rate excess = wishes.cost - room;
  std::vector<uint8_t> layers(cameras.size(), kAllLayers);
  const auto from_the_end = [&](const auto& give_up) {
    for (size_t at = cameras.size(); at-- > 0 && excess > Rate{};)
      excess = excess - give_up(at, *cameras[at]);
  };
  for (uint8_t layer = kAllLayers - 1; layer > 0; --layer) {
    from_the_end([&](size_t at, const Camera& camera) {
      if (camera.is_fallback || camera.bytes[layer] == 0) return Rate{};
      layers[at] = layer;
      return camera.cost(layer);
    });
  }
  if (excess <= reserve) return layers;
  from_the_end([&](size_t at, const Camera& camera) {
    if (!camera.is_fallback) return Rate{};
    if (at == 1 && wishes.spares_first && cameras[0]->cost(0) <= room) return Rate{};
    layers[at - 1] = 0;
    return cameras[at - 1]->cost(0) - camera.rate * kOverhead;
  });
  if (excess <= reserve) return layers;
  from_the_end([&](size_t at, const Camera& camera) {
    if (std::exchange(layers[at], 0) == 0) return Rate{};
    return camera.is_fallback ? camera.rate * kOverhead : camera.cost(0);
  });
  return layers;
}

}  // namespace tidemesh
