#pragma once

#include <optional>

#include "scenario/scenario.h"

namespace tidemesh::lab {

// Where a guest stands in its search for a host.
struct GuestStatus {
  std::optional<PeerIndex> host;  // the first on its line, if that is a site's
  std::optional<PeerIndex> standby;
  Rate need;
  Duration rtt{};
  std::optional<Duration> price;
  size_t lines = 0;
  size_t dials = 0;  // these two since its page was opened
  size_t moves = 0;
};

}  // namespace tidemesh::lab
