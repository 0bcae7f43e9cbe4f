#pragma once

#include <functional>
#include <set>

#include "fleet/fleet.h"

namespace tidemesh::lab {

// Takes the core from each node that has `hiccup_ms`, about once a second.
class Hiccups {
 public:
  Hiccups(const Scenario& scenario, const Cast& cast, std::span<const PeerIndex> peers);

  Duration next_at() const { return agenda_.empty() ? Duration::max() : agenda_.begin()->at; }
  // Stops and continues those whose time has come.
  void tend(Duration now, const std::function<void(PeerIndex, bool)>& set_frozen);

 private:
  struct Entry {
    Duration at;
    PeerIndex peer;
    bool stops;
    auto operator<=>(const Entry&) const = default;
  };

  void plan_next(PeerIndex peer, Duration now);

  const Cast& cast_;
  Random random_;
  std::set<Entry> agenda_;
};

}  // namespace tidemesh::lab
