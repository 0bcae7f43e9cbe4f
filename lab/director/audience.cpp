#include "director/audience.h"

#include <algorithm>
#include <utility>

namespace tidemesh::lab {

Audience::Audience(const Cast& cast, uint64_t seed) : cast_(cast) {
  for (PeerIndex peer = 0; peer < cast.peers.size(); ++peer) viewers_.push_back({Random{seed + peer}});
}

void Audience::set_present(PeerIndex peer, bool present) {
  viewers_[peer].present = present;
  viewers_[peer].changed = true;
}

void Audience::set_camera(PeerIndex source, bool on) {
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
  const auto other = draw_camera(peer);
  if (!other) return;
  viewer.cameras[viewer.random.below(viewer.cameras.size())] = *other;
  viewer.changed = true;
}

void Audience::settle(std::vector<Cue>& cues) {
  for (PeerIndex peer = 0; peer < viewers_.size(); ++peer) {
    Viewer& viewer = viewers_[peer];
    if (!viewer.present) continue;
    const std::optional<uint32_t> wanted = cast_.peers[peer].watch;
    while (viewer.cameras.size() < wanted.value_or(0)) {
      const auto camera = draw_camera(peer);
      if (!camera) break;
      viewer.cameras.push_back(*camera);
      viewer.changed = true;
    }
    if (std::exchange(viewer.changed, false)) cues.push_back({peer, cue::Watching{!wanted, viewer.cameras}});
  }
}

std::optional<PeerIndex> Audience::draw_camera(PeerIndex peer) {
  Viewer& viewer = viewers_[peer];
  std::optional<PeerIndex> chosen;
  double total = 0;
  for (const PeerIndex source : cameras_on_) {
    if (source == peer || std::ranges::find(viewer.cameras, source) != viewer.cameras.end()) continue;
    const double weight = 1.0 / (cast_.cameras[*cast_.peers[source].camera].rank + 1);
    total += weight;
    if (viewer.random.chance(weight / total)) chosen = source;
  }
  return chosen;
}

}  // namespace tidemesh::lab
