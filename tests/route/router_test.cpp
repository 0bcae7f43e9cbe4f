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

TEST_F(AGreedySubscriber, NorByAskingForAllThatItHasAnnounced) {
  network[3].mesh->set_tracks(network.clock(3), true, false);
  network.run_for(1s);
  subscribe_to_all(true);
  const StreamId camera = stream_of(run(3), Track::video);
  router.handle_message(now(), peer(4), Subscribe{.stream = camera});
  subscribe_to_all(true);
  EXPECT_TRUE(router.route(camera));
  EXPECT_LE(router.routes().size(), 512u);
}

TEST_F(AGreedySubscriber, CrowdsNoStreamThatOthersTakeOutOfTheAdvert) {
  network[3].mesh->set_tracks(network.clock(3), true, false);
  network.run_for(1s);
  const StreamId camera = stream_of(run(3), Track::video);
  std::vector<GuestMember> guests;
  for (uint32_t each = 1; each <= 200; ++each)
    guests.push_back({{.run = RunTag{each}, .camera = true}, run(1)});
  network[0].mesh->set_guests(guests);
  const auto serve = [&](StreamId id, size_t host) {
    router.handle_message(now(), peer(host), Subscribe{.stream = id});
    router.route(id)->upstream = Upstream{.peer = peer(1), .trunk = true, .live_since = now()};
  };
  for (const GuestMember& guest : guests) serve(stream_of(guest.run, Track::video), 2);
  serve(camera, 4);

  std::optional<Advert> heard;
  for (int turn = 0; turn < 30 && !heard; ++turn, network.run_for(20ms)) {
    router.handle_timeout(now(), {.capacity = Rate::from_kbps(1'000'000)});
    for (const Letter& letter : router.outbox()) {
      if (!std::holds_alternative<Advert>(letter.message)) continue;
      Bytes record;
      Writer out{record};
      write_message(out, letter.message);
      Reader in{record};
      heard = std::get<Advert>(read_message(in).value());
    }
  }
  ASSERT_TRUE(heard);
  EXPECT_GT(heard->streams.size(), 80u);
  EXPECT_TRUE(contains(heard->streams, camera, &Advert::Entry::stream));
}

}  // namespace
}  // namespace tidemesh::test
