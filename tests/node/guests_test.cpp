#include "node/guests_rig.h"

namespace tidemesh::test {
namespace {

// Each time, the host goes through every stream of every guest.
TEST_F(Guests, AFloodOfWatchesMakesItsHostWorkOutWhatToSendOnlyAFewTimes) {
  const Guest& guest = add(1);
  run_for(1s);
  guest::Guests& host = nodes[1]->guests();
  const auto times_after = [&](auto act) {
    int times = 0;
    for (guest::GuestId each = 1000; each < 1100; ++each) {
      host.refresh(now);
      act(each);
      times += host.next_wake() == kLongAgo;
    }
    return times;
  };
  EXPECT_EQ(times_after([&](guest::GuestId stranger) {
              host.connect(stranger, {});
              host.watch(stranger, {});
              host.disconnect(now, stranger);
            }),
            0);
  EXPECT_LT(times_after([&](guest::GuestId turn) { host.watch(guest.id, {.all_others = turn % 2 == 0}); }),
            10);
}

TEST_F(Guests, SeeMembersAndEachOtherAtOneHostOrTwo) {
  add(1, true);
  Guest& beside = add(1);
  Guest& elsewhere = add(2);
  run_for(2s);
  count();
  EXPECT_EQ(played[Track::video], 25u);
  EXPECT_EQ(played[Track::speech], 25u);
  for (Guest* guest : {&beside, &elsewhere}) {
    EXPECT_EQ(guest->frames[Track::video], 50u);
    EXPECT_EQ(guest->frames[Track::speech], 50u);
  }
  EXPECT_EQ(chair().members().size(), nodes.size() + guests.size());
}

TEST_F(Guests, OneWhoFallsSilentWithItsMicrophoneOnIsUnknownToARecorder) {
  chair().keep_speech(now, true);
  nodes[1]->keep_speech(now, true);
  const auto unknown = [&] {
    const Instant end = now;
    run_for(500ms);
    for (Guest& each : guests) each.send(now, guest::Ping{});
    run_for(2500ms);
    return chair().unknown_speech(now, end);
  };
  const Guest& listener = add(1);
  Guest &speaker = add(1, true), &leaver = add(1, true), &mover = add(1, true);
  run_for(2s);
  const guest::GuestId first_line = mover.id;
  leaver.send(now, guest::Depart{});
  arrive(mover, 2);
  run_for(1500ms);
  for (const guest::GuestId id : {listener.id, leaver.id, first_line}) nodes[1]->guests().disconnect(now, id);
  run_for(2s);
  EXPECT_EQ(unknown().size(), 0u);

  nodes[1]->guests().disconnect(now, speaker.id);
  run_for(2s);
  const std::vector<UnknownSpan> spans = unknown();
  ASSERT_EQ(spans.size(), 1u);
  EXPECT_FALSE(spans[0].is_alone || spans[0].is_awaited);
  EXPECT_EQ(nodes[1]->unknown_speech(now).size(), 1u);
}

TEST_F(Guests, LastWordsThatAShortCutHasCostAreReportedThoughTheSpeakerLeavesWithinIt) {
  Guest& speaker = add(1, true);
  run_for(3s);
  missed.clear();
  const auto run_cut_off = [&](Duration time) {
    for (const Instant end = now + time; now < end; run_for(1ms))
      std::erase_if(flying, [](const Flying& each) { return each.datagram.to == address_of(0); });
  };
  run_cut_off(20 * kFrameGap);
  speaker.sends = false;
  speaker.send(now, guest::Leave{});
  run_cut_off(200ms);
  run_for(10s);
  EXPECT_GE(missed[Track::speech], 20u);
  EXPECT_LE(missed[Track::speech], 21u);
}

TEST_F(Guests, SeeAndAreSeenASecondAfterTheyTurnToAnotherHost) {
  Guest& guest = add(1, true);
  run_for(2s);
  nodes[1].reset();
  guest.host = nullptr;
  run_for(700ms);
  arrive(guest, 2);
  run_for(1s);
  count();
  EXPECT_EQ(played[Track::video], 25u);
  EXPECT_EQ(guest.frames[Track::video], 25u);
  EXPECT_EQ(std::ranges::count(chair().members(), guest.identity.id(), &MemberStatus::id), 1);
}

TEST_F(Guests, AreSentOnAtOnceByAHostThatLeavesOrIsRemoved) {
  add(1);
  add(2);
  nodes[1]->leave(now);
  ASSERT_TRUE(chair().meeting().act(now, {Verb::remove, nodes[2]->id().to_string()}));
  run_for(500ms);
  for (const Guest& guest : guests) EXPECT_EQ(guest.verdict, Verdict::no_room);
}

TEST_F(Guests, AreToldWhomANodeHasLostThoughItHadNoGuestAtTheTime) {
  for (const size_t node : {1, 2}) nodes[node].reset();
  run_for(3s);
  Guest& guest = add(3);
  guest.send(now, guest::Ping{});
  run_for(10ms);
  EXPECT_EQ(guest.company.reached, 6);  // itself, and a chair that counts fivefold
}

TEST_F(Guests, TheLastOfTooManySignalsHolds) {
  using meeting::Signal;
  Guest& guest = add(1);
  run_for(1s);
  for (int turn = 0; turn < 100; ++turn)
    guest.send(now, guest.entry(now, Signal{Signal::Kind::hand, guest.pass.run, true}));
  guest.send(now, guest.entry(now, Signal{Signal::Kind::hand, guest.pass.run, false}));
  run_for(2s);
  EXPECT_TRUE(chair().meeting().view(now).hands.empty());
}

TEST_F(Guests, WhatIsTurnedOffOnBeingRemovedIsOffOnBeingLetBackIn) {
  using meeting::Signal;
  Guest& guest = add(1);
  const auto share = [&](bool on) {
    guest.send(now, guest.entry(now, Signal{Signal::Kind::screen, guest.pass.run, on}));
    run_for(1s);
  };
  const auto is_sharing = [&] {
    const meeting::View view = chair().meeting().view(now);
    const auto person = std::ranges::find(view.people, guest.identity.id(), &meeting::Person::id);
    EXPECT_NE(person, view.people.end());
    return person != view.people.end() && person->has(Signal::Kind::screen);
  };
  share(true);
  ASSERT_TRUE(is_sharing());
  order(Verb::remove, guest);
  share(false);
  order(Verb::admit, guest);
  EXPECT_FALSE(is_sharing());
}

// The page signs a raised hand again at each new host, with the next stamp.
TEST_F(Guests, AHandThatWasLoweredStaysDownWhenItIsRestatedAfterAFastClock) {
  using meeting::Signal;
  Guest& guest = add(1);
  run_for(1s);
  const auto raise = [&](meeting::Stamp stamp) {
    guest.send(now, guest::Submit{meeting::Entry::sign(guest.identity, chair().meeting().log().key(), stamp,
                                                       Signal{Signal::Kind::hand, guest.pass.run, true})});
    run_for(1s);
    return !chair().meeting().view(now).hands.empty();
  };
  meeting::Stamp stamp = guest.host->meeting().next_stamp(now) + 3'600'000;
  ASSERT_TRUE(raise(stamp));
  order(Verb::lower_hand, guest);
  for (int move = 0; move < 20; ++move) ASSERT_FALSE(raise(++stamp)) << move;
  EXPECT_TRUE(raise(guest.host->meeting().next_stamp(now)));
}

TEST_F(Guests, GetTheCameraPlaceOfAMemberThatHasCrashed) {
  nodes[3]->set_camera(now, kCamera);
  ASSERT_TRUE(chair().meeting().act(now, {.verb = Verb::places, .count = 2}));
  run_for(1s);
  const Guest& guest = add(1, true);
  run_for(1s);
  guest.send(now, guest.entry(now, meeting::Signal{meeting::Signal::Kind::camera, guest.pass.run, true}));
  run_for(2s);
  ASSERT_EQ(guest.target, Rate{});
  nodes[3].reset();
  run_for(30s);
  EXPECT_GT(guest.target, Rate{});
  run_for(60s);
  EXPECT_GT(guest.target, Rate{});
}

// Its first pass has a high number, and the second host hears of that too late, as across a cut.
class AGuestWithALaterPass : public Guests {
 protected:
  void expect_to_be_sent_on_and_then_taken_in(bool has_left_first) {
    const meeting::Stay first = guest.pass.since = nodes[1]->meeting().next_stamp(now) + 3'600'000;
    arrive(guest, 1);
    if (has_left_first) guest.send(now, guest::Depart{});
    guest.pass.since = nodes[2]->meeting().next_stamp(now);
    arrive(guest, 2);
    run_for(2s);
    ASSERT_EQ(guest.verdict, Verdict::no_room);
    // A page numbers its own passes, so no host can make it sign one that it cannot outdo.
    guest.pass.since = first + 1;
    arrive(guest, 3);
    ASSERT_EQ(guest.verdict, Verdict::taken_in);
    run_for(2s);
    // The last verdict may be its first host's, to a connection that it has left.
    EXPECT_TRUE(nodes[3]->guests().is_here(guest.id));
  }

  Guest& guest = guests.emplace_back(kSecret, 0);
};

TEST_F(AGuestWithALaterPass, IsSentOnIfThatPageHasGone) {
  expect_to_be_sent_on_and_then_taken_in(true);
  count();
  EXPECT_EQ(guest.frames[Track::video], 25u);
}

TEST_F(AGuestWithALaterPass, AlsoIfItStillWaitsAtTheDoor) {
  ASSERT_TRUE(chair().meeting().act(now, {.verb = Verb::door, .door = meeting::DoorMode::waiting_room}));
  run_for(1s);
  expect_to_be_sent_on_and_then_taken_in(true);
}

TEST_F(AGuestWithALaterPass, AlsoIfItsFirstHostSaysThatItIsStillThere) {
  expect_to_be_sent_on_and_then_taken_in(false);
}

TEST_F(Guests, PassesThatNoPageWouldSignMoveNobodysStamps) {
  Guest& guest = guests.emplace_back(kSecret, 0);
  guest.pass.since = 2 * meeting::kLatestDate - 2;
  arrive(guest, 1);
  run_for(1s);
  EXPECT_LT(nodes[2]->meeting().next_stamp(now), meeting::kLatestDate);
}

TEST_F(Guests, NorDoThoseOfSomebodyWhoIsLockedOut) {
  ASSERT_TRUE(chair().meeting().act(now, {.verb = Verb::door, .door = meeting::DoorMode::locked}));
  run_for(1s);
  Guest& guest = guests.emplace_back(kSecret, 0);
  guest.pass.since = meeting::kLatestDate;
  arrive(guest, 1);
  run_for(1s);
  for (const size_t host : {1, 2}) EXPECT_LT(nodes[host]->meeting().next_stamp(now), meeting::kLatestDate);
}

TEST_F(Guests, CannotIgnoreAChair) {
  Guest& guest = add(1, true);
  run_for(2s);
  order(Verb::mute, guest);
  count();
  EXPECT_EQ(played[Track::speech], 0u);
  EXPECT_EQ(played[Track::video], 25u);

  order(Verb::remove, guest);
  arrive(guest, 2);
  guest.send(now, guest.entry(now, meeting::Post{.text = "let me back"}));
  run_for(1s);
  count();
  EXPECT_TRUE(played.empty());
  EXPECT_TRUE(guest.frames.empty());
  EXPECT_EQ(guest.receipts, std::vector<std::string>{"a chair has removed you from this meeting"});
  const Member self = nodes[2]->guests().member(guest.id).value();
  EXPECT_FALSE(nodes[2]->meeting().shows_members_to(self));
  EXPECT_EQ(nodes[2]->meeting().view(now, &self).people.size(), 1u);
}

TEST_F(Guests, WriteOnOnceAMessageThatWasRefusedHasComeByAnotherHost) {
  Guest& guest = add(1);
  run_for(2s);
  const auto message = [&](uint64_t number) {
    return guest.entry(now, meeting::Post{.run = RunTag{5}, .number = number, .text = "Hello"});
  };
  const auto first = message(0);
  // These use up its allowance.
  for (int each = 0; each < 100; ++each) guest.send(now, guest.entry(now, meeting::Ballot{}));
  guest.send(now, first);
  run_for(1s);
  ASSERT_EQ(guest.receipts, std::vector<std::string>{"you are sending too fast; wait a moment"});
  ASSERT_TRUE(nodes[2]->meeting().submit(now, first.entry));
  run_for(1s);
  guest.send(now, message(1));
  run_for(1s);
  EXPECT_TRUE(std::ranges::all_of(guest.receipts | std::views::drop(1), &std::string::empty));
  EXPECT_EQ(nodes[1]->meeting().history().transcript().messages_by(guest.identity.id()).size(), 2U);
}

TEST_F(Guests, GetNothingForgedLateOrRepeatedPlayed) {
  Guest& guest = add(1, true);
  Guest& witness = add(1);
  run_for(2s);
  guest.sends = false;
  run_for(200ms);
  played.clear();
  witness.frames.clear();
  guest::Publish altered = guest.frame(now, Track::speech, guest.number, Bytes(200, 1));
  altered.sealed[20] ^= 1;
  Guest impostor{kSecret, 99};
  impostor.pass = guest.pass;
  for (const guest::Publish& frame : {altered, impostor.frame(now, Track::speech, guest.number, {2}),
                                      guest.frame(now - 151ms, Track::speech, guest.number, {2}),
                                      guest.frame(now + 1ms, Track::speech, guest.number, {2}),
                                      guest.frame(now, Track::speech, guest.number - 1, {2})})
    guest.send(now, frame);
  run_for(200ms);
  EXPECT_TRUE(played.empty());
  EXPECT_EQ(witness.frames[Track::speech], 5u);  // the chair's
}

TEST_F(Guests, SlowTheirCamerasToFitTheirOwnUplinks) {
  Guest& guest = add(1);
  nodes[1]->guests().set_camera(now, guest.id, kCamera);
  // As a browser does, the line drops what would wait for longer than the deadline.
  const Rate line = Rate::from_kbps(250);
  std::deque<std::pair<Instant, guest::Publish>> queue;
  const auto send_for = [&](Duration time) {
    played.clear();
    for (const Instant end = now + time; now < end; run_for(1ms)) {
      for (; !queue.empty() && queue.front().first <= now; queue.pop_front())
        guest.send(now, queue.front().second);
      const double bytes = guest.target.bytes_in(kFrameGap);
      if (now.time_since_epoch() % kFrameGap != 0s || bytes == 0) continue;
      const Instant starts = queue.empty() ? now : queue.back().first;
      const guest::Publish frame =
          guest.frame(now, Track::video, guest.number++, Bytes(static_cast<size_t>(bytes), 1));
      if (starts < now + 150ms) queue.emplace_back(starts + line.time_for(bytes), frame);
    }
  };
  send_for(5s);
  send_for(20s);
  EXPECT_GE(played[Track::video], 0.98 * 500);
  EXPECT_GT(guest.target, line * 0.5);
}

TEST_F(Guests, SendOnlyThumbnailsWhileNobodyWatchesThemLarge) {
  Guest& guest = add(1, true);
  nodes[1]->guests().set_thumbnail(now, guest.id, kUsualThumbnailRate);
  run_for(8s);
  EXPECT_FALSE(guest.is_thumbnail_only);
  const auto is_thumbnail_only_once = [&](Node& viewer, Watch watch, Duration wait) {
    viewer.watch(now, std::move(watch));
    run_for(wait);
    return guest.is_thumbnail_only;
  };
  const Watch large{.cameras = {guest.identity.id()}};
  EXPECT_TRUE(is_thumbnail_only_once(chair(), {}, 8s));
  EXPECT_FALSE(is_thumbnail_only_once(chair(), large, 500ms));
  EXPECT_TRUE(is_thumbnail_only_once(chair(), {}, 8s));
  guest.sends = false;  // the rig lets no host play
  EXPECT_FALSE(is_thumbnail_only_once(*nodes[1], large, 500ms));
  EXPECT_TRUE(is_thumbnail_only_once(*nodes[1], {}, 8s));
  const Guest& neighbour = add(1);
  nodes[1]->guests().watch(neighbour.id, large);
  run_for(1s);
  EXPECT_FALSE(guest.is_thumbnail_only);
}

TEST_F(Guests, CannotComeInOnAnothersPass) {
  Guest& guest = guests.emplace_back(kSecret, 0);
  guest::Arrive relayed = guest.greet(now, *nodes[1]);
  relayed.proof = guest.identity.sign(guest::proof_of_arrival(Key{9}, guest.pass.run));
  guest.send(now, relayed);
  EXPECT_EQ(nodes[1]->guests().count(), 0u);
}

TEST_F(Guests, AreToldWhenThereIsNoRoomAndSoIsTheChair) {
  nodes[1]->set_cap(now, Rate::from_kbps(1100));
  for (bool taken_in = true; taken_in && guests.size() < 9;
       taken_in = guests.back().verdict == Verdict::taken_in) {
    add(1);
    run_for(100ms);
  }
  run_for(2s);
  count();
  EXPECT_EQ(guests.size(), 4u);
  EXPECT_EQ(guests.back().verdict, Verdict::no_room);
  EXPECT_EQ(guests.front().frames[Track::speech], 25u);
  EXPECT_EQ(guests.front().frames[Track::thumbnail], 25u);
  EXPECT_EQ(chair().meeting().view(now).no_room.size(), 1u);

  arrive(guests.back(), 2);
  run_for(1s);
  EXPECT_TRUE(chair().meeting().view(now).no_room.empty());
}

TEST_F(Guests, OneWhoLosesARaceForTheLastSeatIsNamedToTheChairOnlyIfItStays) {
  nodes[1]->set_cap(now, Rate::from_kbps(1100));
  Guest& loser = guests.emplace_back(kSecret, 0);
  const auto arrival = loser.greet(now, *nodes[1]);
  loser.send(now, guest::Ping{});
  run_for(1ms);
  for (int i = 0; i < 3; ++i) {
    add(1);
    run_for(100ms);
  }
  loser.send(now, arrival);
  run_for(3s);
  EXPECT_EQ(loser.verdict, Verdict::no_room);
  EXPECT_TRUE(chair().meeting().view(now).no_room.empty());

  loser.send(now, guest::Ping{});
  run_for(1s);
  EXPECT_EQ(chair().meeting().view(now).no_room.size(), 1u);
}

TEST_F(Guests, AreSeenAndHeardThoughTheirHostHasNoRoomForTheirPictures) {
  nodes[1]->set_cap(now, Rate::from_kbps(1500));
  for (int i = 0; i < 3; ++i) add(1);
  Guest& speaker = add(1, true);
  run_for(3s);
  count();
  EXPECT_EQ(speaker.frames[Track::video], 0u);
  EXPECT_EQ(played[Track::video], 25u);
  EXPECT_EQ(played[Track::speech], 25u);
}

TEST_F(Guests, FallBackToThumbnailsWhenTheirHostsCapIsLowered) {
  for (int i = 0; i < 6; ++i) add(1);
  run_for(2s);
  const Rate cap = Rate::from_kbps(1500);
  nodes[1]->set_cap(now, cap);
  for (int second = 0; second < 6; ++second) {
    count();
    if (second > 0) {
      EXPECT_LE(sent_bytes[1], cap.bytes_in(1s));
    }
  }
  for (Guest& guest : guests) {
    EXPECT_EQ(guest.frames[Track::speech], 25u);
    EXPECT_EQ(guest.frames[Track::video] + guest.frames[Track::thumbnail], 25u);
  }
}

TEST_F(Guests, HaveTheirCeilingsToldOnceAScreenHasRaisedThem) {
  const Guest& guest = add(1);
  for (const uint32_t kbps : {800U, 400U}) {
    nodes[1]->guests().set_camera(now, guest.id, RateRange{Rate::from_kbps(100), Rate::from_kbps(kbps)});
    run_for(3s);
    ASSERT_EQ(chair().mesh().guests().size(), 1U);
    EXPECT_EQ(chair().mesh().guests()[0].ceiling, Rate::from_kbps(kbps));
  }
}

TEST_F(Guests, AreHeldToThreeMegabitsHoweverOftenTheyTurnTheirCamerasOffAndOn) {
  constexpr RateRange kLargest{Rate::from_kbps(100), Rate::from_kbps(3000)};
  Guest& guest = add(1);
  nodes[1]->guests().set_camera(now, guest.id, kLargest);
  run_for(2s);
  const auto send_for = [&](Duration time) {
    played_bytes.clear();
    for (const Instant end = now + time; now < end; run_for(kFrameGap)) {
      // These use up the allowance by which the meeting would be told.
      for (int i = 0; i < 45; ++i) guest.send(now, guest::hello_for(kSecret, guest.connection));
      nodes[1]->guests().set_camera(now, guest.id, std::nullopt);
      nodes[1]->guests().set_camera(now, guest.id, kLargest);
      guest.send(now, guest.frame(now, Track::video, guest.number++, Bytes(45'000, 1)));
    }
    return Rate::of(static_cast<double>(played_bytes[guest.identity.id()]), time).kbps();
  };
  send_for(3s);
  const double kbps = send_for(5s);
  EXPECT_GT(kbps, 2400);
  EXPECT_LT(kbps, 3090);
}

TEST_F(Guests, AreToldWhereTheMembersAreOnlyIfTheyMayComeIn) {
  const auto set_door = [&](meeting::DoorMode mode) {
    ASSERT_TRUE(chair().meeting().act(now, {.verb = Verb::door, .door = mode}));
    run_for(1s);
  };
  Guest& regular = add(1);
  EXPECT_FALSE(regular.doors.empty());
  run_for(2s);

  set_door(meeting::DoorMode::waiting_room);
  Guest& waits = add(1);
  Guest& at_a_full_node = add(0);
  run_for(1s);
  EXPECT_TRUE(waits.doors.empty());
  EXPECT_FALSE(at_a_full_node.doors.empty());
  order(Verb::admit, waits);
  EXPECT_FALSE(waits.doors.empty());

  set_door(meeting::DoorMode::locked);
  for (const size_t host : {0, 1}) {
    Guest& stranger = add(host);
    run_for(1s);
    EXPECT_TRUE(stranger.doors.empty()) << host;
  }
  arrive(waits, 0);
  run_for(200ms);
  EXPECT_FALSE(waits.doors.empty());
}

// What a host would leave out for that guest, were there so many more like that one, once it has measured
// them.
std::vector<std::pair<PeerId, Track>> shed_among_a_crowd(Instant now, const Visitor& guest, uint32_t count,
                                                         Member each) {
  Mesh& mesh = guest.host->insides().mesh;
  std::vector<GuestMember> crowd;
  for (uint32_t number = 1; number <= count; ++number) {
    each.id = PeerId{{static_cast<uint8_t>(number), static_cast<uint8_t>(number >> 8)}};
    each.run = RunTag{number};
    crowd.push_back({each, RunTag{9999}});
  }
  std::ranges::copy(mesh.guests(), std::back_inserter(crowd));
  mesh.set_guests(crowd);
  guest.host->guests().invalidate();
  for (Duration waited{}; waited < 2s; waited += 100ms) {
    guest.host->guests().handle_timeout(now + waited);
    guest.host->guests().refresh(now + waited);
  }
  return guest.host->guests().shed_for(guest.id);
}

TEST_F(Guests, AreToldOfTheCamerasThatAreLeftOut) {
  const Guest& guest = add(1);
  run_for(2s);
  const auto shed = shed_among_a_crowd(now, guest, 258, {.camera = true});
  EXPECT_GE(shed.size(), 3u);
  EXPECT_EQ(std::ranges::count(shed, Track::speech, &std::pair<PeerId, Track>::second), 0);
}

}  // namespace
}  // namespace tidemesh::test
