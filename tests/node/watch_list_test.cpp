#include "node/watch_list.h"

#include <gtest/gtest.h>

#include "base/algorithms.h"
#include "mesh/network.h"
#include "node/node.h"

namespace tidemesh::test {
namespace {

TEST(WatchList, ACrowdOfMicrophonesDisplacesNobodyWhoSpeaksNorThoseBeforeOrAfterIt) {
  Network network;
  gather(network, 140, 8, 1s);
  network.run_for(3s);
  WatchList list{*network[0].mesh, [](const Member&, Track) { return true; }, 128};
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

// What a node says of the streams of so many guests, each with its microphone and its camera on.
std::vector<StreamStatus> streams_among(size_t count) {
  const Instant now{1000s};
  Node node{{.identity = {1}, .entropy = Seed{2}}, now};
  std::vector<GuestMember> guests;
  for (uint32_t number = 1; number <= count; ++number) {
    const PeerId id{{static_cast<uint8_t>(number), static_cast<uint8_t>(number >> 8)}};
    guests.push_back({{.id = id, .run = RunTag{number}, .camera = true, .microphone = true}, RunTag{9999}});
  }
  node.insides().mesh.set_guests(guests);
  node.watch(now, {.all_others = true});
  return node.status(now).streams;
}

size_t count_fetched(const std::vector<StreamStatus>& streams, Track track) {
  return std::ranges::count_if(streams, [&](const StreamStatus& each) {
    return each.track == track && each.state != StreamState::shed;
  });
}

TEST(ManyStreams, UpTo256OfEachKindAreFetchedAndTheRestAreListedAsShed) {
  const std::vector<StreamStatus> streams = streams_among(300);
  EXPECT_EQ(streams.size(), 600);
  EXPECT_EQ(count_fetched(streams, Track::speech), 256);
  EXPECT_EQ(count_fetched(streams, Track::video), 256);
}

TEST(ManyStreams, DISABLED_EveryMicrophoneIsHeard) {
  EXPECT_EQ(count_fetched(streams_among(300), Track::speech), 300);
}

}  // namespace
}  // namespace tidemesh::test
