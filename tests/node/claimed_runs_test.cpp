// A run is only a handle, and anybody can claim any. These are what a false claim must not gain.

#include "mesh/parts.h"
#include "node/guests_rig.h"
#include "receive/assembly.h"
#include "route/messages.h"

namespace tidemesh::test {
namespace {

constexpr uint8_t kLiar = 2;

struct ClaimedRuns : Guests {
  explicit ClaimedRuns(bool earned = true) : Guests(earned) {}  // as the program does

  Node& liar() { return *nodes[kLiar]; }
  Mesh& liars_mesh() { return liar().insides().mesh; }

  // The liar says that it has a guest with this key and this run.
  void claim(const Identity& who, RunTag run, bool microphone = false) {
    meeting::Pass pass{who.id(), run, liars_mesh().self().run, ++passes, "Twin"};
    pass.signature = who.sign(pass.signed_part(liar().meeting().log().key(), liar().id()));
    liar().meeting().host(now, {.pass = pass, .microphone = microphone});
    liar().meeting().visits_.guests().make_known(who.id());
    liar().meeting().tell_of_own_guests(now);
  }
  // And that there is a node with this run.
  Announcement twin_node(RunTag run, const Identity& who) {
    Announcement twin{
        .member = {who.id(), run, "Twin", Reach::open}, .version = 1, .stage = Announcement::Stage::present};
    twin.sign(who, liars_mesh().parts_->self.meeting());
    return twin;
  }
  void say(size_t node, const MeshMessage& message) {
    liars_mesh().parts_->links.gossip(liars_mesh().find(nodes[node]->id()).value(), encode(message));
  }
  // It joins afresh, and is told of a node with that run before it can have heard of the guest.
  void join_misled(uint8_t node, RunTag run) {
    start(node);
    Mesh::Parts& parts = *nodes[node]->insides().mesh.parts_;
    parts.directory.learn(now, twin_node(run, made_up));
    parts.propagate(now);
  }
  // Of two keys that are heard of together, the lower has the run.
  static Seed key_below(const PeerId& id) {
    for (uint8_t i = 0;; ++i) {
      if (Identity{Seed{i, 99}}.id() < id) return {i, 99};
    }
  }

  void tell_chair(ByteView record) {
    Datagram out;
    ASSERT_TRUE(liars_mesh().seal(now, liars_mesh().find(chair().id()).value(), record, out));
    flying.push_back({now + 10ms, address_of(kLiar), out});
  }
  // A second of speech. Subscriptions open its route again whenever the chair closes it.
  void speak(const Identity& signer, RunTag run, FrameNumber first) {
    const StreamId stream = stream_of(run, Track::speech);
    FrameSeal seal{kSecret, signer.id(), stream};
    Bytes subscription;
    Writer out{subscription};
    write_message(out, Subscribe{.stream = stream});
    for (FrameNumber number = first; number < first + 50; ++number) {
      const PlainFrame frame{{.key = true}, now, 20ms, Bytes(10, 1)};
      const Bytes sealed = seal.seal(signer, number, frame);
      tell_chair(*Assembly{header_of(stream, number, frame, sealed.size()), sealed}.plain_symbol(0, 0));
      for (int turn = 0; turn < 10; ++turn, run_for(2ms)) tell_chair(subscription);
    }
  }

  bool lists(size_t node, const PeerId& id) {
    return contains(nodes[node]->members(), id, &MemberStatus::id);
  }
  void expect_unharmed(Guest& guest) {
    count();
    for (const size_t node : {0, 1, 3}) EXPECT_TRUE(lists(node, guest.identity.id())) << node;
    EXPECT_EQ(played_bytes[guest.identity.id()], 50 * 200u);
    EXPECT_EQ(guest.frames[Track::speech], 25u);
  }

  const Identity made_up{Seed{1, 98}};
  meeting::Date passes = 0;
};

// Here no host owns its guests' runs, so every claim is as good as theirs, as is that of a liar who has
// earned a run like the host's.
struct EqualClaims : ClaimedRuns {
  EqualClaims() : ClaimedRuns(false) {}
};

struct AnyClaims : ClaimedRuns, testing::WithParamInterface<bool> {
  AnyClaims() : ClaimedRuns(GetParam()) {}
};
INSTANTIATE_TEST_SUITE_P(Earned, AnyClaims, testing::Bool());

TEST_P(AnyClaims, SomebodyWhoIsLockedOutGetsNothingUnderTheRunOfOneWhoIsIn) {
  Guest& eve = guests.emplace_back(kSecret, 0);
  const guest::Arrive arrival = eve.greet(now, *nodes[1]);
  claim(made_up, eve.pass.run);
  run_for(2s);
  ASSERT_TRUE(chair().meeting().act(now, {.verb = Verb::door, .door = meeting::DoorMode::locked}));
  run_for(1s);
  ASSERT_TRUE(lists(1, made_up.id()));

  eve.send(now, arrival);
  nodes[1]->guests().watch(eve.id, {.all_others = true});
  const Member self = nodes[1]->guests().member(eve.id).value();
  EXPECT_FALSE(nodes[1]->meeting().shows_members_to(self));
  run_for(3s);
  EXPECT_TRUE(eve.frames.empty());
}

TEST_F(ClaimedRuns, AGuestsRunDoesNotFollowFromItsHosts) {
  Guest& guest = add(1);
  Random known_to_all{~scramble(static_cast<uint32_t>(guest.pass.host))};
  for (int draw = 0; draw < 1000; ++draw)
    ASSERT_NE(static_cast<uint32_t>(guest.pass.run), 1 + known_to_all.below(INT32_MAX));
}

TEST_F(ClaimedRuns, TheLastHolderOfARunCannotSpeakForTheNextOrSilenceIt) {
  const RunTag run{12345};
  const Identity victim{Seed{2, 98}};
  claim(made_up, run, true);
  run_for(1s);
  speak(made_up, run, 1000);
  ASSERT_GT(played_bytes[made_up.id()], 0u);

  claim(victim, run, true);
  for (const FrameNumber first : {1050, 1100}) speak(made_up, run, first);
  ASSERT_TRUE(lists(0, victim.id()));
  EXPECT_EQ(played_bytes[victim.id()], 0u);

  played_bytes.clear();
  speak(victim, run, 0);
  EXPECT_GE(played_bytes[victim.id()], 45 * 10u);
}

TEST_F(ClaimedRuns, OfTwoFramesThatASourceGivesOneNumberAViewerPlaysOneAndThatWhole) {
  const RunTag run{12345};
  claim(made_up, run, true);
  run_for(1s);
  const StreamId stream = stream_of(run, Track::speech);
  speak(made_up, run, 0);
  run_for(10ms);
  played_bytes.clear();
  FrameSeal seal{kSecret, made_up.id(), stream};
  for (const uint8_t filling : {1, 2}) {
    const PlainFrame frame{{.key = true}, now, 20ms, Bytes(10 * filling, filling)};
    const Bytes sealed = seal.seal(made_up, 50, frame);
    tell_chair(*Assembly{header_of(stream, 50, frame, sealed.size()), sealed}.plain_symbol(0, 0));
  }
  run_for(1s);
  EXPECT_TRUE(played_bytes[made_up.id()] == 10 || played_bytes[made_up.id()] == 20)
      << played_bytes[made_up.id()];
}

TEST_F(ClaimedRuns, AGuestCannotHoldTheRunOfANodeThatWaits) {
  run_for(2s);
  ASSERT_TRUE(chair().meeting().act(now, {Verb::remove, nodes[3]->id().to_string()}));
  run_for(1s);
  claim(made_up, nodes[3]->insides().mesh.self().run);
  run_for(1s);
  EXPECT_FALSE(lists(0, made_up.id()));
}

TEST_F(ClaimedRuns, AMadeUpGuestPutsOutNoRealOne) {
  Guest& guest = add(1, true);
  run_for(2s);
  claim(Identity{key_below(guest.identity.id())}, guest.pass.run);
  run_for(12s);
  expect_unharmed(guest);
  EXPECT_EQ(guest.verdict, Verdict::taken_in);
}

TEST_F(ClaimedRuns, NorDoesAMadeUpNode) {
  Guest& guest = add(1, true);
  run_for(2s);
  Mesh::Parts& parts = *liars_mesh().parts_;
  Announcement twin{.member = {made_up.id(), guest.pass.run, "Twin", Reach::open},
                    .version = 1,
                    .stage = Announcement::Stage::present};
  twin.sign(made_up, parts.self.meeting());
  for (const Peer peer : liars_mesh().linked()) parts.links.gossip(peer, encode(twin));
  run_for(2s);
  expect_unharmed(guest);
}

TEST_F(EqualClaims, AGuestMovesToAnotherRunForANodeThatCameTooLateToKnowWhoseItWas) {
  Guest& guest = add(1, true);
  run_for(2s);
  claim(Identity{key_below(guest.identity.id())}, guest.pass.run);
  run_for(10s);
  start(3);
  run_for(2s);
  ASSERT_EQ(guest.verdict, Verdict::no_room);

  waiting[1].clear();
  arrive(guest, 1);
  run_for(100ms);
  claim(Identity{key_below(guest.identity.id())}, guest.pass.run);
  run_for(2s);
  expect_unharmed(guest);
}

TEST_F(EqualClaims, AGuestAlsoMovesIfTheClaimComesOnlyWithTheNodeThatItMisled) {
  Guest& guest = add(1, true);
  run_for(12s);
  start(3);
  run_for(1s);
  claim(Identity{key_below(guest.identity.id())}, guest.pass.run);
  run_for(2s);
  EXPECT_EQ(guest.verdict, Verdict::no_room);
}

TEST_P(AnyClaims, AGuestDoesNotMoveIfTheOnlyNewcomerIsTheLiar) {
  Guest& guest = add(1, true);
  run_for(12s);
  start(kLiar);
  run_for(2s);
  claim(Identity{key_below(guest.identity.id())}, guest.pass.run);
  run_for(2s);
  EXPECT_EQ(guest.verdict, Verdict::taken_in);
  expect_unharmed(guest);
}

TEST_F(EqualClaims, AGuestMovesIfANewcomerWasToldOfAnotherNodeWithItsRun) {
  Guest& guest = add(1, true);
  run_for(12s);
  join_misled(3, guest.pass.run);
  run_for(3s);
  ASSERT_EQ(guest.verdict, Verdict::no_room);

  waiting[1].clear();
  arrive(guest, 1);
  run_for(2s);
  expect_unharmed(guest);
}

// The others refuse the made-up node, so its directory never matches theirs.
TEST_P(AnyClaims, ANodeThatIsKeptFromAgreeingWithAnybodyStillComesToProtectGuests) {
  claim(Identity{Seed{3, 98}}, RunTag{12345});
  run_for(2s);
  join_misled(3, RunTag{12345});
  run_for(7s);
  Guest& guest = add(1, true);
  run_for(1s);
  say(3, twin_node(guest.pass.run, Identity{Seed{4, 98}}));
  run_for(1s);
  EXPECT_TRUE(lists(3, guest.identity.id()));
}

// The liar gets the newcomer's run from a greeting, and its own claim to a node that has not been greeted
// yet.
TEST_F(ClaimedRuns, ANewcomerIsListedThoughAClaimToItsRunCameFirst) {
  const Peer told = liars_mesh().find(nodes[1]->id()).value();
  start(3);
  liars_mesh().parts_->links.gossip(told, encode(twin_node(nodes[3]->insides().mesh.self().run, made_up)));
  run_for(60s);
  EXPECT_TRUE(lists(1, nodes[3]->id()));
}

// Everybody has had the claim for seconds, in each form that could keep the owner's word from being fetched.
TEST_F(ClaimedRuns, ANewcomerIsSeenAndHeardWhateverWasClaimedOfItsRunBeforehand) {
  enum Form { plain, last_version, left, forged_proof, restless, guest, kForms };
  for (int form = plain; form < kForms; ++form) {
    const PeerId id = nodes[3]->id();
    const RunProof proof = proof_of_next_run(3);
    const Key& meeting = liars_mesh().parts_->self.meeting();
    const RunTag run = run_earned_by(meeting, id, proof).value();
    const Identity twins_key{Seed{static_cast<uint8_t>(form), 97}};
    Announcement twin = twin_node(run, twins_key);
    twin.member.camera = twin.member.microphone = true;
    if (form == last_version) twin.version = kMaxVersion;
    if (form == left) twin.stage = Announcement::Stage::left;
    if (form == forged_proof) twin.version = kEarned | kMaxVersion, twin.proof = proof;
    const auto lie_for = [&](Duration time) {
      for (const Instant end = now + time; now < end; run_for(form == restless ? 10ms : 500ms)) {
        twin.version += form == restless;
        twin.sign(twins_key, meeting);
        if (form == guest) claim(twins_key, run, true);
        for (size_t node = 0; node < 2 && form != guest; ++node) say(node, twin);
      }
    };
    lie_for(2s);
    start(3);
    nodes[3]->set_microphone(now, true);
    lie_for(2s);
    for (const size_t node : {0, 1}) {
      const Member* listed = nodes[node]->insides().mesh.participant(run);
      ASSERT_TRUE(listed && listed->id == id) << form << " at " << node;
      EXPECT_FALSE(lists(node, twins_key.id())) << form << " at " << node;
    }
    played_bytes.clear();
    for (int frame = 0; frame < 50; ++frame, run_for(20ms))
      ASSERT_TRUE(nodes[3]->publish(now, now, Track::speech, {.key = true}, Bytes(10, 1)));
    EXPECT_GE(played_bytes[id], 45 * 10u) << form;
  }
}

// The liar hears of the guest from its host, and its own word gets to another node first.
TEST_F(ClaimedRuns, AGuestIsListedThoughAClaimToItsRunCameFirst) {
  Guest& guest = guests.emplace_back(kSecret, 0);
  const guest::Arrive arrival = guest.greet(now, *nodes[1]);
  say(0, twin_node(guest.pass.run, made_up));
  run_for(20ms);
  guest.send(now, arrival);
  run_for(30s);
  EXPECT_TRUE(lists(0, guest.identity.id()));
}

TEST_F(EqualClaims, AGuestIsListedThoughAnEqualClaimToItsRunCameFirst) {
  Guest& guest = guests.emplace_back(kSecret, 0);
  const guest::Arrive arrival = guest.greet(now, *nodes[1]);
  say(0, twin_node(guest.pass.run, made_up));
  run_for(20ms);
  guest.send(now, arrival);
  guest.host->guests().set_microphone(now, guest.id, true);
  run_for(30s);
  EXPECT_TRUE(lists(0, guest.identity.id()) || guest.verdict == Verdict::no_room);
}

// The attendance gives away a quiet guest's run long before the others keep it for that guest.
TEST_F(EqualClaims, AGuestWhoseRunWasTakenWhileItWasQuietIsHeardWhenItSpeaks) {
  Guest& guest = add(1);
  run_for(12s);
  claim(made_up, guest.pass.run, true);
  run_for(2s);
  guest.sends = true;
  guest.host->guests().set_microphone(now, guest.id, true);
  run_for(500ms);
  ASSERT_EQ(guest.verdict, Verdict::no_room);

  waiting[1].clear();
  arrive(guest, 1);
  run_for(2s);
  expect_unharmed(guest);
}

TEST_F(ClaimedRuns, AGuestIsListedThoughEverybodyHadHeardOfAnotherGuestWithItsRun) {
  Guest& guest = guests.emplace_back(kSecret, 0);
  const guest::Arrive arrival = guest.greet(now, *nodes[1]);
  const Identity twin{key_below(guest.identity.id())};
  claim(twin, guest.pass.run, true);
  run_for(2s);
  ASSERT_TRUE(lists(0, twin.id()));
  guest.send(now, arrival);
  run_for(12s);
  start(3);
  run_for(3s);
  EXPECT_EQ(guest.verdict, Verdict::taken_in);
  for (const size_t node : {0, 1, 3}) {
    EXPECT_TRUE(lists(node, guest.identity.id())) << node;
    EXPECT_FALSE(lists(node, twin.id())) << node;
  }
}

TEST_F(ClaimedRuns, ANewcomerThatWasToldOfANodeWithAGuestsRunPutsThatRight) {
  Guest& guest = add(1, true);
  run_for(12s);
  join_misled(3, guest.pass.run);
  run_for(3s);
  EXPECT_EQ(guest.verdict, Verdict::taken_in);
  expect_unharmed(guest);
}

TEST_F(ClaimedRuns, AHostGivesNoRunTwiceInHundredsOfArrivals) {
  Guest& guest = add(1);
  std::set<RunTag> runs{guest.pass.run};
  for (int arrival = 0; arrival < 300; ++arrival) {
    nodes[1]->guests().disconnect(now, guest.id);
    arrive(guest, 1);
    ASSERT_TRUE(runs.insert(guest.pass.run).second) << arrival;
  }
}

}  // namespace
}  // namespace tidemesh::test
