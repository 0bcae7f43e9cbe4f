#include "route/processor_loads.h"

#include <utility>

namespace tidemesh {
namespace {

// Of those who depend on this node for the stream. Nobody checks how many a subscriber speaks for, so it is
// also no more than most of the subscribers say, and none can slow a camera by itself while it has others.
float median_strain(const StreamRoute& stream, float own) {
  // A camera that everybody has shed goes by its own machine.
  if (stream.subscribers.empty()) return own;
  std::vector<std::pair<float, size_t>> told;
  if (!stream.own()) told.emplace_back(own, 1);
  for (const Subscriber& subscriber : stream.subscribers)
    told.emplace_back(subscriber.terms.strain, subscriber.terms.dependents);
  std::ranges::sort(told);
  size_t viewers = 0;
  for (const auto& each : told) viewers += each.second;
  size_t passed = 0;
  const auto middle = std::ranges::find_if(told, [&](const auto& each) {
    passed += each.second;
    return 2 * passed >= viewers;
  });
  return std::min(middle->first, told[(told.size() - 1) / 2].first);
}

}  // namespace

void review_processor_loads(RouteContext& context) {
  // Those who have shed a camera do not subscribe to it, so their neighbours speak for them.
  const auto own =
      static_cast<float>(std::max(context.health().strain(), context.peer_health().usual_strain()));
  std::vector<uint8_t> steps;
  for (StreamRoute& stream : context.streams) {
    if (track_of(stream.id) != Track::video || stream.following == Rate{}) continue;
    stream.viewers_strain = median_strain(stream, own);
    if (stream.own()) stream.slowed_by = Slowdown::steps_for(stream.viewers_strain, stream.slowed_by);
    steps.push_back(stream.slowed_by);
  }
  if (const std::optional<uint8_t> usual = median(std::move(steps)))
    context.governor().health().set_cameras_slowed(static_cast<double>(*usual) / Slowdown::kMostSteps);
}

}  // namespace tidemesh
