#include "node/guests_rig.h"

namespace tidemesh::test {
namespace {

using meeting::DoorMode;
using meeting::Standing;

class GuestsAtTheDoor : public Guests {
 protected:
  void give(const meeting::Action& action) {
    const auto done = chair().meeting().act(now, action);
    ASSERT_TRUE(done) << done.error().message;
    run_for(1s);
  }
  void admit(const PeerId& id, int days = 30) {
    give({.verb = Verb::admit, .who = id.to_string(), .text = "Known", .days = days});
  }
  void fill(size_t host) {
    while (nodes[host]->guests().count() < meeting::kMostGuestsOfOneHost) add(host);
  }
  Guest& newcomer() { return guests.emplace_back(kSecret, guests.size()); }
  void set_dates(meeting::Date date) {
    for (auto& node : nodes) node->meeting().set_date(now, date);
  }
};

TEST_F(GuestsAtTheDoor, WhoAreLockedOutGiveTheirPlacesToThoseWhoAreAdmittedAndToNobodyElse) {
  const Guest& inside = add(1);
  run_for(3s);
  give({.verb = Verb::door, .door = DoorMode::locked});
  fill(1);
  run_for(100ms);  // for their greetings to leave
  EXPECT_EQ(add(1).verdict, Verdict::no_room);
  Guest& vouched = newcomer();
  admit(vouched.identity.id());
  arrive(vouched, 1);
  run_for(2s);
  count();
  EXPECT_EQ(vouched.frames[Track::speech], 25);
  EXPECT_EQ(inside.frames.at(Track::speech), 25);
  EXPECT_EQ(nodes[1]->guests().count(), meeting::kMostGuestsOfOneHost);
}

TEST_F(GuestsAtTheDoor, WhoHaveTheOldLinkGiveAPlaceToOneWithTheNew) {
  give({.verb = Verb::new_link});
  fill(1);
  Guest& invited = newcomer();
  const guest::Arrive arrival = invited.greet(now, *nodes[1]);
  invited.send(now,
               invited.entry(now, meeting::make_ticket(*chair().meeting().ticket(), invited.identity.id())));
  invited.send(now, arrival);
  run_for(1s);
  EXPECT_EQ(invited.verdict, Verdict::taken_in);
}

TEST_F(GuestsAtTheDoor, OneWhoseAdmissionRunsOutSoonLacksTheKey) {
  const Guest& inside = add(1);
  run_for(3s);
  give({.verb = Verb::door, .door = DoorMode::locked});
  admit(add(2).identity.id(), 1);
  run_for(17s);
  const KeyNumber known = inside.key_needed;
  set_dates(2 * meeting::kDay);
  run_for(8s);
  EXPECT_GT(inside.key_needed, known);
  EXPECT_EQ(guests.back().key_given, known);
}

// The last node has a telephone bridge. Its user leaves, and then the door is locked.
class ANodeWithCallers : public GuestsAtTheDoor {
 protected:
  void SetUp() override {
    host().stay_for_callers(now);
    add(3);
    run_for(3s);
    host().set_joined(now, false);
    run_for(2s);
    give({.verb = Verb::door, .door = DoorMode::locked});
    run_for(15s);
  }
  meeting::Meeting& host() { return nodes[3]->meeting(); }
};

TEST_F(ANodeWithCallers, KeepsThemInTheCall) {
  count();
  EXPECT_EQ(guests[0].frames[Track::speech], 25);
  EXPECT_NE(chair().meeting().roster().find(guests[0].identity.id()), nullptr);
}

TEST_F(ANodeWithCallers, KeepsItsUserOutUntilAChairAdmitsThem) {
  host().set_joined(now, true);
  EXPECT_EQ(host().view(now).standing, Standing::locked_out);
  EXPECT_FALSE(host().act(now, {.verb = Verb::say, .text = "I am back"}));

  admit(nodes[3]->id());
  run_for(2s);
  EXPECT_TRUE(host().is_joined());
}

TEST_F(ANodeWithCallers, LetsItsUserBackOnceTheDoorIsOpen) {
  give({.verb = Verb::door, .door = DoorMode::open});
  host().set_joined(now, true);
  EXPECT_TRUE(host().act(now, {.verb = Verb::say, .text = "I am back"}));
}

TEST_F(ANodeWithCallers, ShowsItsUserInTheWaitingRoom) {
  give({.verb = Verb::door, .door = DoorMode::open});
  give({.verb = Verb::door, .door = DoorMode::waiting_room});
  host().set_joined(now, true);
  run_for(2s);
  EXPECT_EQ(chair().meeting().view(now).waiting.size(), 1);
  EXPECT_EQ(host().view(now).standing, Standing::waiting);
  count();
  EXPECT_EQ(guests[0].frames[Track::speech], 25);

  give({.verb = Verb::admit, .all = true});
  EXPECT_TRUE(chair().meeting().view(now).waiting.empty());
  EXPECT_NE(chair().meeting().roster().find(nodes[3]->id()), nullptr);
  EXPECT_TRUE(host().act(now, {.verb = Verb::say, .text = "I am back"}));
}

TEST_F(ANodeWithCallers, ShowsItsUserThereOnlyWhileTheyAskToJoin) {
  const auto waiting_after = [&](bool joined) {
    host().set_joined(now, joined);
    run_for(2s);
    return chair().meeting().view(now).waiting.size();
  };
  EXPECT_EQ(waiting_after(true), 0) << "the door is locked";
  give({.verb = Verb::door, .door = DoorMode::waiting_room});
  EXPECT_EQ(waiting_after(true), 1);
  EXPECT_EQ(waiting_after(false), 0);
}

// The relay was admitted for a day, and comes a week later. Nobody else has a node.
class ALapsedRelay : public GuestsAtTheDoor {
 protected:
  void SetUp() override {
    order(Verb::appoint, deputy);
    nodes[1]->meeting().set_joined(now, false);
    run_for(2s);
    admit(nodes[1]->id(), 1);
    admit(member.identity.id());
    give({.verb = Verb::door, .door = DoorMode::waiting_room});
  }
  void come_back() {
    const Bytes disk = relay().take_unsaved(true).records;
    for (auto& node : nodes) node.reset();
    nodes[1].emplace(
        NodeConfig{.identity = {1, 1},
                   .entropy = Seed{9},
                   .invitation = {kSecret, 150ms, {address_of(2)}},
                   .name = "Relay",
                   .cap = Rate::from_kbps(20'000),
                   .meeting = {.date = 7 * meeting::kDay, .saved = disk, .joined = false, .is_relay = true},
                   .most_guests = SIZE_MAX},
        now);
    flying.clear();
    start(0);  // which it cannot find
    run_for(4s);
    for (Guest* each : {&deputy, &member}) arrive(*each, 1);
    run_for(1s);
  }
  meeting::Meeting& relay() { return nodes[1]->meeting(); }
  meeting::View view_of(const Guest& guest) {
    const Member seated = nodes[1]->guests().member(guest.id).value();
    return relay().view(now, &seated);
  }
  Result<> give_as_guest(const meeting::Action& action) {
    return relay().draft_for(now, deputy.identity.id(), action, {}).and_then([&](auto orders) {
      for (meeting::Entry& each : orders)
        each = meeting::Entry::sign(deputy.identity, relay().log().key(), each.stamp, each.body, each.basis);
      return relay().give_guests_orders(now, orders);
    });
  }

  Guest& deputy = newcomer();
  Guest& member = newcomer();
};

TEST_F(ALapsedRelay, ServesNobodyUntilAGuestWhoChairsAdmitsIt) {
  come_back();
  ASSERT_EQ(deputy.verdict, Verdict::taken_in);
  EXPECT_EQ(relay().standing(now), Standing::waiting);
  EXPECT_EQ(view_of(member).standing, Standing::waiting);
  EXPECT_EQ(view_of(deputy).people.size(), 1);
  EXPECT_FALSE(give_as_guest({.verb = Verb::new_link, .at_once = true}));

  ASSERT_TRUE(give_as_guest({Verb::admit, view_of(deputy).waiting.at(0).id.to_string()}));
  run_for(3s);
  EXPECT_TRUE(relay().serves_guests());
  EXPECT_EQ(view_of(member).standing, Standing::admitted);
  EXPECT_EQ(view_of(member).people.size(), 2);
}

TEST_F(ALapsedRelay, ThatWasRemovedSeatsNobody) {
  give({Verb::remove, nodes[1]->id().to_string()});
  run_for(5s);
  come_back();
  EXPECT_EQ(deputy.verdict, Verdict::no_room);
}

// These two are open: see journal/bug-gates-left-open.md. No order will check at that host.
class AHostThatMissedARemoval : public GuestsAtTheDoor {
 protected:
  void miss_removal_of(const PeerId& id) {
    // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast)
    const_cast<Key&>(nodes[1]->meeting().log().key()) = {};
    give({Verb::remove, id.to_string()});
  }
};

TEST_F(AHostThatMissedARemoval, DISABLED_PassesOnNothingOfAGuestUnderTheOldKey) {
  const Guest& speaker = add(1, true);
  const Guest& outcast = add(1);
  run_for(3s);
  miss_removal_of(outcast.identity.id());
  const size_t before = outcast.heard.at(speaker.identity.id());
  run_for(2s);
  EXPECT_EQ(outcast.heard.at(speaker.identity.id()), before);
}

TEST_F(AHostThatMissedARemoval, DISABLED_OfItselfTakesInNoGuest) {
  miss_removal_of(nodes[1]->id());
  const Guest& guest = add(1, true);
  run_for(2s);
  EXPECT_NE(guest.verdict, Verdict::taken_in);
}

}  // namespace
}  // namespace tidemesh::test
