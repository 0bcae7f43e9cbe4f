#include "guest/referrals.h"

namespace tidemesh::guest {
namespace {

// No host could be enough nearer than this to be worth a move.
constexpr Duration kNearEnough = 20ms;
// A guest who is further misses far cameras, so its search does not slow down.
constexpr Duration kFar = 45ms;
constexpr Duration kLongestSearchGap = 10s;
// All its viewers pay for its distance, and there are few such guests.
constexpr Duration kSearchGapOfACamera = 700ms;
// A large meeting has hundreds of places. A guest is shown one for each of these that it might gain, and
// further ones only now and then.
constexpr Duration kGainForEachPlace = 2ms;
constexpr Duration kCamerasGainForEachPlace = 1ms;
constexpr Duration kIdleSearchGap = 60s;
constexpr Duration kLongestAskingGap = 60s;

}  // namespace

std::vector<Door> Referrals::poll_nearer(Instant now, const Mesh& mesh, Random& random, Duration rtt,
                                         bool open_only, bool has_camera) {
  // A door that was named may not have answered, and the whole meeting would now pay for that.
  if (has_camera && !std::exchange(has_searched_for_camera_, true)) {
    named_.clear();
    search_at_ = now;
  }
  if (rtt < kNearEnough || now < search_at_) return {};
  std::vector<Door> doors = draw_doors_around(mesh, random, rtt, open_only, named_);
  if (!doors.empty() && rtt < kFar) search_gap_ = std::min(search_gap_ * 3 / 2, kLongestSearchGap);
  if (has_camera) search_gap_ = std::min(search_gap_, kSearchGapOfACamera);
  const bool has_seen_enough =
      std::ssize(named_) > (rtt - kNearEnough) / (has_camera ? kCamerasGainForEachPlace : kGainForEachPlace);
  search_at_ = now + (has_seen_enough ? kIdleSearchGap : search_gap_);
  return doors;
}

void Referrals::note_asked(Instant now) {
  asked_at_ = now;
  asking_gap_ = std::min(asking_gap_ * 2, kLongestAskingGap);
}

}  // namespace tidemesh::guest
