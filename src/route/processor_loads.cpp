#include "route/processor_loads.h"

#include <utility>

namespace tidemesh {
namespace {

// One in so many. In a mild shortage, some have made room before the others hear of it.
constexpr int kFewestSlowed = 8;

// Of those who depend on this node for the stream. Nobody checks how many a subscriber speaks for, so it is
// also no more than most of the subscribers say, and none can slow a camera by itself while it has others.
float median_of(const StreamRoute& stream, const ViewerLoad& own, float ViewerLoad::*figure) {
  // A camera that everybody has shed goes by its own machine.
  if (stream.subscribers.empty()) return own.*figure;
  std::vector<std::pair<float, size_t>> told;
  if (!stream.own()) told.emplace_back(own.*figure, 1);
  for (const Subscriber& subscriber : stream.subscribers)
    told.emplace_back(subscriber.terms.viewers.*figure, subscriber.terms.dependents);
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

void review_processor_loads(Instant now, RouteContext& context) {
  std::vector<uint8_t> steps;
  for (StreamRoute& stream : context.streams) {
    if (track_of(stream.id) != Track::video || stream.following == Rate{}) continue;
    stream.viewers = {median_of(stream, context.own_load, &ViewerLoad::wait_ms),
                      median_of(stream, context.own_load, &ViewerLoad::missed)};
    if (stream.own()) {
      stream.slowdown.update(now, stream.viewers, context.cameras_slowed_by);
      stream.slowed_by = stream.slowdown.steps();
    }
    steps.push_back(stream.slowed_by);
  }
  const auto slowed = std::ranges::count_if(steps, [](uint8_t each) { return each > 0; });
  context.are_cameras_slowed = kFewestSlowed * slowed > std::ssize(steps);
  context.cameras_slowed_by = median(std::move(steps)).value_or(0);
}

}  // namespace tidemesh
