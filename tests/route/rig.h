#pragma once

#include <gtest/gtest.h>

#include "mesh/network.h"
#include "route/context.h"

namespace tidemesh::test {

// Host 0 of a small meeting, whose links are real, and whose routes and records are the test's to make up.
struct Rig : testing::Test {
  explicit Rig(const HostSpec& host_2 = {}) {
    for (size_t host = 0; host < 6; ++host) network.add(host == 2 ? host_2 : HostSpec{});
    network[0].wants = {1, 2, 3, 4, 5};
    network.run_for(5s);
    context.emplace(*network[0].mesh, network[0].counters, tuning, 150ms, Random{1});
  }

  Instant now() const { return network.clock(0); }
  Peer peer(size_t host) const { return network.peer(0, host).value(); }
  RunTag run(size_t host) { return network[host].mesh->self().run; }
  StreamRoute& route(size_t source, Track track) {
    const StreamId id = stream_of(run(source), track);
    return context->streams.obtain(id, id, network.peer(0, source));
  }
  bool has_withheld(size_t host) const {
    return context->peer_health().has(peer(host), PeerMark::withholder);
  }

  Network network;
  Tuning tuning;
  std::optional<RouteContext> context;
};

}  // namespace tidemesh::test
