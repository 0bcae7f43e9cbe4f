#include "guest/seat.h"

#include "base/algorithms.h"

namespace tidemesh::guest {
namespace {

// More than streams' rates sway. A host's share grows so as the crowd that a failure brought it moves on.
constexpr double kPlainGrowth = 1.25;
constexpr double kPlainRoom = 1.5;

}  // namespace

void Seat::refresh(const CostOf& cost_of) {
  list_.refresh();
  need_ = speech_ = {};
  for (const StreamId stream : list_.streams()) {
    const Rate cost = cost_of(stream);
    need_ = need_ + cost;
    if (!is_picture(stream)) speech_ = speech_ + cost;
  }
}

std::optional<StreamId> Seat::fallback_for(StreamId stream) const {
  if (track_of(stream) != Track::video || !list_.takes_thumbnails()) return std::nullopt;
  return mesh_.participant(run_of(stream))->thumbnail ? std::optional{other_size(stream)} : std::nullopt;
}

bool Seat::may_shrink(StreamId video) const {
  return track_of(video) == Track::video && contains(wishes(), video) && fallback_for(video);
}

std::vector<StreamId> Seat::fit(Instant now, Rate allowed, const CostOf& cost_of, const IsShrunk& is_shrunk) {
  std::vector<StreamId> wishes = list_.streams();
  for (StreamId& wish : wishes) {
    if (track_of(wish) == Track::video && is_shrunk(wish)) wish = fallback_for(wish).value_or(wish);
  }
  const auto first = std::ranges::find_if(wishes, is_picture);
  if (const auto large = std::ranges::find(wishes, Track::video, track_of); large != wishes.end())
    std::rotate(first, large, large + 1);

  const bool has_grown = allowed > least_allowed_ * kPlainGrowth;
  if (has_grown || allowed > need_ * kPlainRoom) shedder_.allow_return();
  if (has_grown || allowed < least_allowed_) least_allowed_ = allowed;

  const Rate room = allowed - speech_;
  std::vector<StreamId> fallbacks;
  for (const StreamId wish : wishes) {
    shedder_.set_cost(wish, cost_of(wish));
    const std::optional<StreamId> small = fallback_for(wish);
    if (!small) continue;
    shedder_.set_cost(*small, cost_of(*small));
    fallbacks.push_back(*small);
  }
  shedder_.fit_sparing_first(now, wishes, room, fallbacks);

  std::vector<StreamId> streams;
  held_back_ = list_.left_out();
  for (const StreamId wish : wishes) {
    const StreamId stream = shedder_.layers(wish) > 0 ? wish : fallback_for(wish).value_or(wish);
    (shedder_.layers(stream) > 0 ? streams : held_back_).push_back(stream);
  }
  return streams;
}

}  // namespace tidemesh::guest
