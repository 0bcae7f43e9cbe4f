#include "route/router.h"

#include "route/rig.h"

namespace tidemesh::test {
namespace {

// One member subscribes at host 0 to every track of 200 others.
struct AGreedySubscriber : Rig {
  void subscribe_to_all(bool announced) {
    std::vector<GuestMember> guests;
    for (uint32_t each = 1; each <= 200; ++each) {
      guests.push_back(
          {{.run = RunTag{each}, .camera = announced, .microphone = announced, .thumbnail = announced},
           run(1)});
    }
    network[0].mesh->set_guests(guests);
    for (const GuestMember& guest : guests) {
      for (const Track track : kTracks)
        router.handle_message(now(), peer(2), Subscribe{.stream = stream_of(guest.run, track)});
    }
  }

  Router router{*network[0].mesh, network[0].counters, tuning, 150ms, 1, now()};
};

TEST_F(AGreedySubscriber, LeavesRoomForWhatTheUserWatches) {
  subscribe_to_all(true);
  const std::array wanted{stream_of(run(3), Track::video)};
  router.set_watched(wanted);
  EXPECT_TRUE(router.route(wanted[0]));
}

TEST_F(AGreedySubscriber, CannotKeepOthersFromRealStreamsByAskingForWhatNobodySends) {
  network[3].mesh->set_tracks(network.clock(3), true, false);
  network.run_for(1s);
  subscribe_to_all(false);
  const StreamId camera = stream_of(run(3), Track::video);
  router.handle_message(now(), peer(4), Subscribe{.stream = camera});
  EXPECT_TRUE(router.route(camera));
}

}  // namespace
}  // namespace tidemesh::test
