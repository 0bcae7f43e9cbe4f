#pragma once

#include "scenario/cast.h"

namespace tidemesh::lab {

// What a guest who relays offers. With its acknowledgements, that fits a line of 5 Mbit/s.
inline constexpr Rate kRelaysOffer = Rate::from_kbps(4500);

// Takes `GROUP=PART` or `GROUP,GROUP=PART`, and gives those guests that part in their hosts' pods.
Result<> give_pod_parts(const Scenario& scenario, Cast& cast, std::string_view words);

// What it adds to the upload from which guests are served.
inline Rate offer_of(const PeerSpec& peer) { return peer.pod > PodPart::receives ? kRelaysOffer : Rate{}; }

}  // namespace tidemesh::lab
