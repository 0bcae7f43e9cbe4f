#include "node/watch_list.h"

#include <gtest/gtest.h>

#include "base/algorithms.h"
#include "mesh/network.h"

namespace tidemesh::test {
namespace {

TEST(WatchList, ACrowdOfMicrophonesDisplacesNobodyWhoSpeaksNorThoseBeforeOrAfterIt) {
  Network network;
  gather(network, 140, 8, 1s);
  network.run_for(3s);
  WatchList list{*network[0].mesh};
  const auto speech = [&](size_t host) { return stream_of(network[host].mesh->self().run, Track::speech); };
  const auto turn_on = [&](size_t first, size_t last) {
    for (size_t host = first; host <= last; ++host)
      network[host].mesh->set_tracks(network.clock(host), false, true);
    network.run_for(1s);
    for (size_t host = first; host <= last; ++host)
      list.handle({MeshEvent::Kind::announced, *network.peer(0, host)});
    list.refresh();
  };

  turn_on(1, 70);
  list.note_played(network.clock(0), speech(70));
  turn_on(71, 139);
  EXPECT_EQ(list.streams().size(), 128u);
  for (const size_t host : {1, 70, 139}) EXPECT_TRUE(contains(list.streams(), speech(host))) << host;
}

}  // namespace
}  // namespace tidemesh::test
