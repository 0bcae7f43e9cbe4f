#pragma once

#include <vector>

#include "base/flat_map.h"
#include "route/context.h"

namespace tidemesh::flow {

// What a gateway's flow holds, and whom it suits: the streams that many of its viewers have in common, and
// the viewers who take nearly all of those. All other pairs of stream and subscriber are spread symbol by
// symbol.
struct Lineup {
  struct Viewer {
    Peer peer;
    Duration slack;  // the least of its streams': see Subscriber::slack
  };

  std::vector<StreamId> streams;  // sorted
  std::vector<Viewer> viewers;    // sorted by peer
  Rate rate;                      // of the streams together
  Rate following;                 // by its typical camera
};

// Empty if no flow would be fat enough to gain by. It keeps to `before` unless another is clearly better.
Lineup choose_lineup(const FlatMap<StreamId, StreamRoute>& routes, const Lineup& before);

}  // namespace tidemesh::flow
