#include "control/watch_list.h"

#include <gtest/gtest.h>

#include "base/algorithms.h"
#include "mesh/network.h"
#include "node/gathering.h"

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

TEST(ManyStreams, UpTo640MicrophonesAnd256CamerasAreFetchedAndTheRestAreListedAsShed) {
  const std::vector<StreamStatus> streams = streams_among(700);
  EXPECT_EQ(streams.size(), 1400);
  EXPECT_EQ(count_fetched(streams, Track::speech), 640);
  EXPECT_EQ(count_fetched(streams, Track::video), 256);
}

TEST(ManyStreams, EveryMicrophoneIsHeard) {
  EXPECT_EQ(count_fetched(streams_among(300), Track::speech), 300);
}

TEST(ManyStreams, ASilentMicrophoneGivesWayAndIsFetchedOnceItSpeaks) {
  Gathering nodes{2};
  std::vector<GuestMember> crowd;
  for (uint32_t number = 1; number <= 300; ++number) {
    const PeerId id{{static_cast<uint8_t>(number), static_cast<uint8_t>(number >> 8)}};
    crowd.push_back({{.id = id, .run = RunTag{number}, .microphone = true}, RunTag{9999}});
  }
  for (const size_t node : {0, 1}) {
    nodes[node].insides().mesh.set_guests(crowd);
    nodes[node].watch(nodes.now, {.all_others = true});
  }
  const auto as_heard = [&] {
    const std::vector<StreamStatus> streams = nodes[0].status(nodes.now).streams;
    return *std::ranges::find(streams, nodes[1].id(), &StreamStatus::source);
  };
  nodes[1].set_microphone(nodes.now, true);
  nodes.run_for(2s);
  EXPECT_EQ(as_heard().state, StreamState::shed);

  for (int frame = 0; frame < 50; ++frame, nodes.run_for(20ms))
    ASSERT_TRUE(nodes[1].publish(nodes.now, nodes.now, Track::speech, {.key = true}, Bytes(80)));
  EXPECT_GE(as_heard().frames_played, 40u);

  nodes.run_for(22s);
  EXPECT_EQ(as_heard().state, StreamState::shed);
}

}  // namespace
}  // namespace tidemesh::test
