#pragma once

#include "base/time.h"

namespace tidemesh {

// Whether a source whose nearest peer is that far, there and back, is promised no frame even on an even path.
// It may just as well have one slow way, so its frames take the proof. Charging every source like that broke
// promise 3 for two people 70 ms apart. See journal/bug-remote-viewer-late.md.
constexpr bool is_remote(Duration nearest_rtt, Duration deadline) {
  return nearest_rtt != Duration::max() && nearest_rtt > deadline * 5 / 4;
}

}  // namespace tidemesh
