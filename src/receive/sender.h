#pragma once

#include <compare>

#include "base/peer.h"

namespace tidemesh {

// Where a symbol came from. A relay says for whom it passes each one on, and one that lies answers for it.
struct Sender {
  Peer peer{};         // the other end of the link
  Peer distributor{};  // the same, unless that is a relay

  bool direct() const { return peer == distributor; }
  auto operator<=>(const Sender&) const = default;
};

}  // namespace tidemesh
