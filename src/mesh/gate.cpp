#include "mesh/gate.h"

#include "base/algorithms.h"

namespace tidemesh {

bool Gate::review(Peer peer) {
  const bool was_outside = links_.is_outsider(peer);
  const bool outside = !admits(directory_.member(peer).id);
  changes_ += outside || was_outside;
  if (outside == was_outside) return false;
  links_.set_outsider(peer, outside);
  if (outside) outsiders_.push_back(peer);
  if (!outside) std::erase(outsiders_, peer);
  if (!contains(moved_, peer)) moved_.push_back(peer);
  return true;
}

void Gate::forget(Peer peer) {
  changes_ += std::erase(outsiders_, peer);
  std::erase(moved_, peer);
}

void Gate::relist() {
  if (outsiders_.empty()) return;
  const auto keep_admitted = [&](std::span<const Peer> all, std::vector<Peer>& admitted) {
    admitted.assign(all.begin(), all.end());
    std::erase_if(admitted, [&](Peer peer) { return links_.is_outsider(peer); });
  };
  keep_admitted(directory_.members(), members_);
  keep_admitted(links_.up(), linked_);
}

size_t Gate::cameras() const {
  const auto has_camera = [&](Peer peer) { return directory_.member(peer).camera; };
  return directory_.cameras() - static_cast<size_t>(std::ranges::count_if(outsiders_, has_camera));
}

std::optional<MeshEvent> Gate::poll_event() {
  while (const std::optional<MeshEvent> event = directory_.poll_event()) {
    if (event->kind == MeshEvent::Kind::gone || !links_.is_outsider(event->peer)) return event;
  }
  if (moved_.empty()) return std::nullopt;
  const Peer peer = moved_.front();
  moved_.pop_front();
  return MeshEvent{links_.is_outsider(peer) ? MeshEvent::Kind::gone : MeshEvent::Kind::announced, peer};
}

}  // namespace tidemesh
