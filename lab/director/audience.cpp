#include "director/audience.h"

#include <algorithm>
#include <utility>

#include "base/algorithms.h"

namespace tidemesh::lab {

Audience::Audience(const Cast& cast, uint64_t seed) : cast_(cast), random_(scramble(seed)) {
  for (PeerIndex peer = 0; peer < cast.peers.size(); ++peer) viewers_.push_back({Random{seed + peer}});
}

void Audience::set_present(PeerIndex peer, bool present) {
  viewers_[peer].present = present;
  viewers_[peer].changed = true;
}

void Audience::set_camera(PeerIndex source, bool on) {
  for (PeerIndex peer = 0; peer < viewers_.size(); ++peer)
    viewers_[peer].changed |= cast_.peers[peer].large.has_value();
  if (on) {
    cameras_on_.push_back(source);
    return;
  }
  std::erase(cameras_on_, source);
  for (Viewer& viewer : viewers_) viewer.changed |= std::erase(viewer.cameras, source) > 0;
}

void Audience::rewatch(PeerIndex peer) {
  Viewer& viewer = viewers_[peer];
  if (!viewer.present || viewer.cameras.empty()) return;
  const auto other = draw_camera(peer, cameras_on_, viewer.cameras);
  if (!other) return;
  viewer.cameras[viewer.random.below(viewer.cameras.size())] = *other;
  viewer.changed = true;
}

void Audience::move_spotlight() {
  std::vector<PeerIndex> others = cameras_on_;
  if (!spotlights_.empty()) std::erase(others, spotlights_.front());
  if (others.empty()) return;
  const PeerIndex next = others[random_.below(others.size())];
  std::erase(spotlights_, next);
  spotlights_.insert(spotlights_.begin(), next);
  for (PeerIndex peer = 0; peer < viewers_.size(); ++peer)
    viewers_[peer].changed |= cast_.peers[peer].large > 0u;
}

void Audience::settle(std::vector<Cue>& cues) {
  for (PeerIndex peer = 0; peer < viewers_.size(); ++peer) {
    Viewer& viewer = viewers_[peer];
    if (!viewer.present) continue;
    const std::optional<uint32_t> wanted = cast_.peers[peer].watch;
    while (viewer.cameras.size() < wanted.value_or(0)) {
      const auto camera = draw_camera(peer, cameras_on_, viewer.cameras);
      if (!camera) break;
      viewer.cameras.push_back(*camera);
      viewer.changed = true;
    }
    if (!std::exchange(viewer.changed, false)) continue;
    cues.push_back(
        {peer, cast_.peers[peer].large ? arrange_tiles(peer) : cue::Watching{!wanted, viewer.cameras}});
  }
}

cue::Watching Audience::arrange_tiles(PeerIndex peer) {
  Viewer& viewer = viewers_[peer];
  const uint32_t large = *cast_.peers[peer].large;
  std::vector<PeerIndex> watched = cast_.peers[peer].watch ? viewer.cameras : cameras_on_;
  std::erase(watched, peer);
  std::erase_if(viewer.pins, [&](PeerIndex pin) { return !contains(watched, pin); });
  while (viewer.pins.size() < std::min<size_t>(cast_.peers[peer].pins, watched.size()))
    viewer.pins.push_back(*draw_camera(peer, watched, viewer.pins));

  cue::Watching watching{.tiles = true};
  const auto show = [&](PeerIndex source) {
    if (!contains(watched, source) || contains(watching.cameras, source)) return;
    if (watching.cameras.size() >= large && cast_.cameras[*cast_.peers[source].camera].thumbnail > Rate{})
      watching.small.push_back(source);
    watching.cameras.push_back(source);
  };
  std::ranges::for_each(viewer.pins, show);
  std::ranges::for_each(spotlights_, show);
  std::ranges::for_each(watched, show);
  return watching;
}

std::optional<PeerIndex> Audience::draw_camera(PeerIndex peer, const std::vector<PeerIndex>& among,
                                               const std::vector<PeerIndex>& but) {
  Viewer& viewer = viewers_[peer];
  std::optional<PeerIndex> chosen;
  double total = 0;
  for (const PeerIndex source : among) {
    if (source == peer || contains(but, source)) continue;
    const double weight = 1.0 / (cast_.cameras[*cast_.peers[source].camera].rank + 1);
    total += weight;
    if (viewer.random.chance(weight / total)) chosen = source;
  }
  return chosen;
}

}  // namespace tidemesh::lab
