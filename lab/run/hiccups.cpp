#include "run/hiccups.h"

namespace tidemesh::lab {
namespace {

constexpr uint64_t kHiccupDraws = 0x686963;

}  // namespace

Hiccups::Hiccups(const Scenario& scenario, const Cast& cast, std::span<const PeerIndex> peers)
    : cast_(cast), random_(scenario.seed ^ kHiccupDraws) {
  for (const PeerIndex peer : peers) {
    if (cast.peers[peer].hiccup > 0s) plan_next(peer, 0s);
  }
}

void Hiccups::tend(Duration now, const std::function<void(PeerIndex, bool)>& set_frozen) {
  while (next_at() <= now) {
    const auto [at, peer, stops] = agenda_.extract(agenda_.begin()).value();
    set_frozen(peer, stops);
    if (stops) {
      agenda_.insert({now + from_ms(random_.unit() * to_ms(cast_.peers[peer].hiccup)), peer, false});
    } else {
      plan_next(peer, now);
    }
  }
}

void Hiccups::plan_next(PeerIndex peer, Duration now) {
  agenda_.insert({now + from_seconds(random_.between(0, 2)), peer, true});
}

}  // namespace tidemesh::lab
