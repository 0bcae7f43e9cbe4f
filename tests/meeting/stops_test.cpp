#include "meeting/stops.h"

#include "meeting/room.h"

namespace tidemesh::meeting {
namespace {

// The orders are about Bo.
class Stops : public Room {
 protected:
  using Devices = std::set<std::string>;

  Stops() { gather(ada, bo, cy, di); }
  // Those that its page would turn off, for the stops that are new since the last call.
  Devices stopped() {
    Devices devices;
    for (const Stop& stop : bo.run->meeting.view(now).stops) {
      if (!seen_.insert(stop.id).second) continue;
      if (stop.microphone) devices.insert("microphone");
      if (stop.camera) devices.insert("camera");
    }
    return devices;
  }
  Action on_bo(Verb verb, Place place = Place::line) const {
    return {.verb = verb, .who = bo.id.to_string(), .place = place};
  }
  static Action on_all(Verb verb) { return {.verb = verb, .all = true}; }
  Devices stopped_after_a_cut(const std::vector<Action>& actions) {
    bo.side = cy.side = 1;
    for (const Action& action : actions) order(ada, action);
    pass(4s);
    bo.side = cy.side = 0;
    pass(30s);
    expect_same_orders(ada, bo, cy, di);
    return stopped();
  }

  const Devices microphone{"microphone"};
  const Devices camera{"camera"};

 private:
  std::set<EntryId> seen_;
};

TEST_F(Stops, OneThatWasLiftedDuringACutIsToldAllTheSame) {
  EXPECT_EQ(stopped_after_a_cut({on_bo(Verb::mute), on_bo(Verb::unmute), on_bo(Verb::unmute)}), microphone);
  EXPECT_EQ(stopped_after_a_cut({on_bo(Verb::mute), on_all(Verb::unmute)}), microphone);
  EXPECT_EQ(stopped_after_a_cut({on_all(Verb::mute), on_all(Verb::unmute)}), microphone);
  EXPECT_EQ(stopped_after_a_cut({on_all(Verb::mute), on_bo(Verb::unmute)}), microphone);
  EXPECT_EQ(stopped_after_a_cut({on_bo(Verb::camera, Place::barred), on_bo(Verb::camera, Place::presenter)}),
            camera);
}

TEST_F(Stops, AlsoIfASpotlightLiftedIt) {
  EXPECT_EQ(stopped_after_a_cut({on_bo(Verb::camera, Place::barred), on_bo(Verb::spotlight)}), camera);
}

TEST_F(Stops, OrAnAppointment) {
  EXPECT_EQ(stopped_after_a_cut({on_all(Verb::mute), on_bo(Verb::appoint)}), microphone);
}

TEST_F(Stops, OrAnAdmission) {
  Action admit = on_bo(Verb::admit);
  admit.text = "Bo";
  EXPECT_EQ(stopped_after_a_cut({on_bo(Verb::remove), admit}), (Devices{"camera", "microphone"}));
}

TEST_F(Stops, AlsoIfTheDeputyWhoGaveItHasBeenDismissedSince) {
  order(ada, Verb::appoint, di);
  bo.side = cy.side = 1;
  order(di, Verb::mute, bo);
  order(di, on_bo(Verb::camera, Place::barred));
  EXPECT_EQ(
      stopped_after_a_cut({on_bo(Verb::unmute), on_bo(Verb::camera), {Verb::dismiss, di.id.to_string()}}),
      (Devices{"camera", "microphone"}));
  EXPECT_FALSE(bo.run->meeting.view(now).people.front().muted);
}

TEST_F(Stops, AVoidOneDoesNotHideAnEarlierOne) {
  order(ada, Verb::appoint, di);
  bo.side = cy.side = 1;
  order(ada, Verb::mute, bo);
  order(ada, Verb::unmute, bo);
  di.side = 2;
  order(di, Verb::mute, bo);
  order(ada, Verb::dismiss, di);
  di.side = 0;
  push(ada, *ada.log().orders().chairs().entries_about(di.id).back());
  for (int steps = 0; steps < 100 && di.log().is_chair(di.id); ++steps) pass(step);
  stop(ada);
  bo.side = cy.side = 0;
  pass(30s);
  EXPECT_EQ(stopped(), microphone);
}

TEST_F(Stops, ADismissedDeputyCannotMakeOneUp) {
  order(ada, Verb::appoint, di);
  order(ada, Verb::unmute, bo);
  order(ada, Verb::dismiss, di);
  push(di, ordered_by(di, Mute{bo.id, true}));
  pass(1s);
  EXPECT_EQ(stopped(), Devices{});
}

// Di is appointed and stops Bo during a cut. The order that lifts that outruns the appointment.
class StopsOfANewDeputy : public Stops {
 protected:
  void outrun_the_appointment_at(const Laptop& at) {
    const Subject subject{kTopic<Mute>, bo.id};
    bo.side = cy.side = 1;
    order(ada, Verb::appoint, di);
    order(di, Verb::mute, bo);
    const Pushed lifted{*ada.log().find(subject)};
    order(ada, Verb::unmute, bo);
    Bytes letter = encode(Pushed{*ada.log().find(subject)});
    Writer{letter}.bytes(encode(lifted));
    Mesh& bearer = (&at == &bo ? cy : bo).run->mesh;
    for (const Peer peer : bearer.linked()) bearer.post(peer, letter);
    pass(1s);
    EXPECT_EQ(stopped(), Devices{});
    bo.side = cy.side = 0;
    pass(30s);
  }
};

TEST_F(StopsOfANewDeputy, AreToldOnceTheAppointmentHasCome) {
  outrun_the_appointment_at(bo);
  EXPECT_EQ(stopped(), microphone);
}

TEST_F(StopsOfANewDeputy, AlsoIfAnotherMemberPassesTheOrderOn) {
  outrun_the_appointment_at(cy);
  EXPECT_EQ(stopped(), microphone);
}

TEST_F(Stops, MutingAllStopsADismissedChairUnlessItWasUnmutedByName) {
  for (const bool by_name : {false, true}) {
    order(ada, Verb::appoint, bo);
    order(ada, on_all(Verb::mute));
    if (by_name) order(ada, Verb::unmute, bo);
    order(ada, Verb::dismiss, bo);
    const View view = bo.run->meeting.view(now);
    EXPECT_EQ(view.people.front().muted, !by_name);
    EXPECT_EQ(stopped(), by_name ? Devices{} : microphone);
  }
}

TEST_F(Stops, NorOneWhoWasUnmutedByNameAndIsAppointedAgain) {
  order(ada, Verb::appoint, bo);
  order(ada, on_all(Verb::mute));
  for (const Verb verb : {Verb::unmute, Verb::dismiss, Verb::appoint}) order(ada, verb, bo);
  EXPECT_EQ(stopped(), Devices{});
}

TEST_F(Stops, NorAChairWhoImportsTheKey) {
  order(ada, Verb::appoint, bo);
  order(ada, on_all(Verb::mute));
  ASSERT_EQ(stopped(), Devices{});
  ASSERT_TRUE(bo.run->meeting.import_organiser_key(now, kOrganiserKey));
  pass(1s);
  EXPECT_EQ(stopped(), Devices{});
}

TEST_F(Stops, ButOneWhoWasNoChairThenIsStoppedThoughTheLatestOrdersAreAlike) {
  EXPECT_EQ(stopped_after_a_cut({on_all(Verb::mute), on_bo(Verb::unmute), on_bo(Verb::appoint),
                                 on_bo(Verb::dismiss), on_bo(Verb::appoint)}),
            microphone);
}

TEST_F(Stops, ADismissalPutsAnOldMutingOfAllInForceAgain) {
  order(ada, on_all(Verb::mute));
  order(ada, Verb::appoint, bo);
  ASSERT_EQ(stopped(), microphone);
  EXPECT_EQ(stopped_after_a_cut({on_bo(Verb::dismiss), on_all(Verb::unmute)}), microphone);
}

TEST_F(Stops, AMutingOfAllThatOutrunsADismissalIsToldAtOnce) {
  order(ada, Verb::appoint, bo);
  bo.side = cy.side = 1;
  order(ada, Verb::dismiss, bo);
  order(ada, on_all(Verb::mute));
  const Entry muting = *ada.log().find({kTopic<Mute>, kEverybody});
  order(ada, on_all(Verb::unmute));
  push(cy, muting);
  push(cy, *ada.log().find({kTopic<Mute>, kEverybody}));
  pass(200ms);
  EXPECT_EQ(stopped(), microphone);
  EXPECT_EQ(stopped_after_a_cut({}), Devices{});
}

// Each order costs some of the work that a node will do for one member, and that runs out within a letter.
TEST_F(Stops, NoneIsDroppedAmongMoreOrdersThanANodeTakesAtOnce) {
  for (Laptop* each : {&ada, &bo, &cy, &di}) each->run->mesh.set_strength(now, Rate::from_kbps(1'000'000));
  Bytes junk;
  Entry forged = signed_by(ada, today() + 1000, Title{"x"});
  forged.signature = {};
  for (int count = 0; count < 9; ++count) Writer{junk}.bytes(encode(Pushed{forged}));
  const Peer to_bo = cy.run->mesh.find(bo.id).value();
  bo.side = cy.side = 1;
  order(ada, Verb::mute, bo);
  const Entry stop = *ada.log().find({kTopic<Mute>, bo.id});
  order(ada, Verb::unmute, bo);
  const Entry lifting = *ada.log().find(stop.subject());
  Bytes letter = encode(Pushed{lifting});
  Writer{letter}.bytes(encode(Pushed{stop}));
  step = 1ms;
  pass(2s, [&] { cy.run->mesh.post(to_bo, junk); });
  for (int count = 0; count < 100 && !bo.log().find(stop.subject()); ++count) {
    cy.run->mesh.post(to_bo, count == 0 ? junk : letter);
    pass(step);
  }
  ASSERT_TRUE(bo.log().find(stop.subject()));
  EXPECT_EQ(stopped_after_a_cut({}), microphone);
}

TEST_F(Stops, AMutingOfAllIsToldThoughAnotherHasPassedTheNewChairBy) {
  EXPECT_EQ(stopped_after_a_cut({on_all(Verb::mute), on_bo(Verb::appoint), on_all(Verb::mute)}), microphone);
}

TEST_F(Stops, ADeputyIsStoppedOnlyByName) {
  order(ada, Verb::appoint, bo);
  EXPECT_EQ(stopped_after_a_cut({on_all(Verb::mute), on_all(Verb::unmute)}), Devices{});
  EXPECT_EQ(stopped_after_a_cut({on_bo(Verb::mute), on_all(Verb::unmute)}), microphone);
  order(ada, Verb::dismiss, bo);
  EXPECT_EQ(stopped(), Devices{});
}

TEST_F(Stops, NoneIsMissedIfTheChairRelentsJustAsTheCutHeals) {
  for (const Duration cut : {1s, 2s, 4s, 12s}) {
    for (Duration after = 0s; after < 1s; after += 20ms) {
      bo.side = cy.side = 1;
      order(ada, Verb::mute, bo);
      pass(cut);
      bo.side = cy.side = 0;
      pass(after);
      ASSERT_TRUE(act(ada, on_bo(Verb::unmute)));
      pass(10s);
      ASSERT_EQ(stopped(), microphone) << to_ms(after) << " ms after a cut of " << to_ms(cut);
    }
  }
}

TEST_F(Stops, NorIfThoseWhoHeldItHaveRestarted) {
  bo.side = cy.side = 1;
  order(ada, Verb::mute, bo);
  for (Laptop* each : {&ada, &di}) Writer{each->disk}.bytes(each->run->meeting.take_unsaved().records);
  order(ada, Verb::unmute, bo);
  std::ignore =
      di.run->meeting.take_unsaved();  // so that it is no longer news when the file is written afresh
  di.disk = di.run->meeting.take_unsaved(true).records;
  stop(ada);
  stop(di);
  gather(di);
  bo.side = cy.side = 0;
  pass(30s);
  EXPECT_EQ(stopped(), microphone);
}

// Di never held it, and is the only one left to tell of it.
TEST_F(Stops, NorIfOneWhoOnlyHeardOfItHasRestarted) {
  bo.side = cy.side = 1;
  di.side = 2;
  order(ada, Verb::mute, bo);
  order(ada, Verb::unmute, bo);
  di.side = 0;
  pass(10s);
  stop(ada);
  stop(di);
  gather(di);
  bo.side = cy.side = 0;
  pass(30s);
  EXPECT_EQ(stopped(), microphone);
}

TEST_F(Stops, AnOrderThatLiftsNothingNewStopsNothingWhateverTheClocksSay) {
  order(ada, Verb::mute, bo);
  order(ada, on_bo(Verb::camera, Place::barred));
  EXPECT_EQ(stopped().size(), 2u);
  for (const Date behind_ms : {Date{0}, Date{3000}, kHour}) {
    ada.run->meeting.set_date(now, today() - behind_ms);
    EXPECT_EQ(stopped_after_a_cut({on_bo(Verb::camera, Place::presenter), on_bo(Verb::unmute),
                                   on_all(Verb::unmute), on_bo(Verb::spotlight)}),
              Devices{});
  }
}

TEST_F(Stops, NobodyButAChairCanMakeOneUp) {
  order(ada, Verb::unmute, bo);
  Entry forged = signed_by(cy, today() - 1000, Mute{bo.id, true});
  for (const PeerId& author : {cy.id, ada.id}) {
    forged.author = author;
    push(cy, forged);
    pass(1s);
    EXPECT_EQ(stopped(), Devices{});
  }
}

TEST_F(Stops, OneIsToldThoughAChairWhoHadNotHeardOfItLiftsIt) {
  order(ada, Verb::appoint, di);
  bo.side = cy.side = 1;
  di.side = 2;
  order(ada, Verb::mute, bo);
  order(di, Verb::unmute, bo);
  di.side = 0;
  pass(10s);
  EXPECT_EQ(stopped_after_a_cut({on_bo(Verb::unmute)}), microphone);
}

TEST_F(Stops, SoIsAnOldBarThatCameBackWhenTheSpotlightLeft) {
  order(ada, on_bo(Verb::camera, Place::barred));
  order(ada, on_bo(Verb::spotlight));
  ASSERT_EQ(stopped(), camera);
  EXPECT_EQ(stopped_after_a_cut({{Verb::spotlight}, on_bo(Verb::camera)}), camera);
}

}  // namespace
}  // namespace tidemesh::meeting
