#include "node/watch_list.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/algorithms.h"

namespace tidemesh {
namespace {

constexpr size_t kMaxMicrophones = 128;
constexpr size_t kMaxCameras = 256;

}  // namespace

void WatchList::set(Watch watch) {
  stale_ = stale_ || watch != watch_;
  watch_ = std::move(watch);
}

void WatchList::handle(const MeshEvent& event) {
  const auto known = std::ranges::find(sources_, event.peer);
  const bool sends = event.kind == MeshEvent::Kind::announced &&
                     (mesh_.member(event.peer).camera || mesh_.member(event.peer).microphone);
  stale_ = stale_ || sends || known != sources_.end();
  if (sends && known == sources_.end()) sources_.push_back(event.peer);
  if (!sends && known != sources_.end()) sources_.erase(known);
}

std::optional<std::vector<StreamId>> WatchList::refresh() {
  if (!std::exchange(stale_, false)) return std::nullopt;
  std::vector<StreamId> streams;
  // Should there be too many microphones, those turned on last are the likeliest to be spoken into.
  for (const Peer source : sources_ | std::views::reverse) {
    if (streams.size() == kMaxMicrophones) break;
    const Member& member = mesh_.member(source);
    if (member.microphone) streams.push_back(stream_of(member.run, Track::speech));
  }

  std::vector<std::pair<size_t, StreamId>> cameras;
  for (const Peer source : sources_) {
    const Member& member = mesh_.member(source);
    const size_t place = std::ranges::find(watch_.cameras, member.id) - watch_.cameras.begin();
    const bool wanted = place < watch_.cameras.size() || watch_.all_others;
    if (member.camera && wanted) cameras.emplace_back(place, stream_of(member.run, Track::video));
  }
  std::ranges::sort(cameras);
  cameras.resize(std::min(cameras.size(), kMaxCameras));
  for (const auto& [place, stream] : cameras) streams.push_back(stream);

  std::vector<StreamId> dropped = std::exchange(streams_, std::move(streams));
  std::erase_if(dropped, [&](StreamId stream) { return contains(streams_, stream); });
  return dropped;
}

}  // namespace tidemesh
