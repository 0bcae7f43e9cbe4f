#include <nlohmann/json.hpp>

#include "daemon/namespaces.h"
#include "wire/invitation.h"

namespace tidemesh {
namespace {

using Json = nlohmann::json;
using testing::HasSubstr;

Outcome tell(const RunningNode& node, const std::string& words) {
  return run(fmt::format("tidemesh {} --state {}", words, node.state()));
}

testing::AssertionResult obeys(const RunningNode& node, const std::string& words) {
  const Outcome outcome = tell(node, words);
  return outcome.exit_code == 0 ? testing::AssertionSuccess() : testing::AssertionFailure() << outcome.err;
}

std::string word_from(const RunningNode& node, const std::string& words) {
  const std::string out = tell(node, words).out;
  return out.substr(0, out.find('\n'));
}

Json state_of(const RunningNode& node) {
  return Json::parse(node.connect().ask<api::MeetingState>(api::FollowMeeting{}, kPatience).value().json);
}

bool comes_to(const RunningNode& node, const char* key, const Json& value) {
  return eventually([&] { return state_of(node)[key] == value; });
}

// As `node` sees `who`; null while it does not.
Json person(const RunningNode& node, const RunningNode& who) {
  const Json state = state_of(node);
  for (const Json& each : state["people"]) {
    if (each["id"] == who.status().id.to_string()) return each;
  }
  return {};
}

Json ids(std::initializer_list<const RunningNode*> nodes) {
  Json list = Json::array();
  for (const RunningNode* node : nodes) list.push_back(node->status().id.to_string());
  return list;
}

void stop(RunningNode& node, int signal) {
  node.signal(signal);
  node.wait();
}

// It will come back at another port, so it must know where the others are.
bool has_stored_doors(const RunningNode& node) {
  return eventually([&] {
    const Result<Invitation> stored = Invitation::parse(read_file(node.state() + "/store/meeting"));
    return stored && stored->doors.size() >= 2;
  });
}

class ChairingTest : public testing::Test {
 protected:
  RunningNode join(const std::string& name, const std::string& by) const {
    return {fmt::format("tidemesh join {} --name {}{}", by, name, kLocal), folder / name};
  }
  void SetUp() override {
    for (const RunningNode* node : {&ada, &bo, &cy}) {
      ASSERT_TRUE(node->comes_to_know(3));
      ASSERT_TRUE(comes_to(*node, "standing", "admitted"));
    }
  }

  ScratchFolder folder;
  RunningNode ada{kHost + " --name Ada --title Storm" + kLocal, folder / "Ada"};
  std::string link = ada.invitation();
  RunningNode bo = join("Bo", link);
  RunningNode cy = join("Cy", link);
};

TEST_F(ChairingTest, WhatIsBadOrNotAllowedGetsOneLineAndChangesNothing) {
  for (const char* part : {"chat_complete", "attendance_complete"}) ASSERT_TRUE(comes_to(ada, part, true));
  ASSERT_TRUE(eventually([&] { return state_of(ada)["keepers"].size() == 3; }));
  const Json before = state_of(ada);
  for (const auto& [node, words, answer] :
       {std::tuple{&bo, "chair mute Cy", "only a chair"},
        {&bo, "chair appoint Bo", "only the organiser"},
        {&bo, "chair export-key", "does not hold"},
        {&ada, "chair mute Zed", "nobody in this meeting is called 'Zed'"},
        {&ada, "chair mute", "say who"},
        {&ada, "chair forget-key", "export the key first"},
        {&ada, "chair mute Bo --all", "not both"},
        {&ada, "chair remove Ada", "is a chair"},
        {&ada, "chair places 0", "1 to 256"},
        {&ada, "chair door ajar", "tidemesh chair door --help"},
        {&ada, "chair admit --all", "nobody is waiting"},
        {&ada, "chair admit Bo --days 999", "1 to 366"},
        {&ada, "chair import-key", "not an organiser's key"},
        {&ada, "chat ' '", "empty"},
        {&ada, "chat $'\\e[2J'", "control characters"},
        {&ada, "chat $(printf %1001s | tr ' ' x)", "1000 bytes"}}) {
    const Outcome outcome = tell(*node, words);
    EXPECT_NE(outcome.exit_code, 0) << words;
    EXPECT_THAT(outcome.err, HasSubstr(answer));
    EXPECT_EQ(std::ranges::count(outcome.err, '\n'), 1) << outcome.err;
  }
  Client client = ada.connect();
  for (const char* json :
       {"", "[]", R"({"do":7})", R"({"do":"spotlight","whom":"Bo"})", R"({"do":"hand","on":1})"})
    EXPECT_FALSE(client.ask<api::Done>(api::Act{json}, kPatience)) << json;
  EXPECT_EQ(state_of(ada), before);
}

TEST_F(ChairingTest, ANodeThatReachesNobodySaysThatItsAnswersAreIncomplete) {
  ASSERT_TRUE(obeys(ada, "chat hello"));
  for (const RunningNode* node : {&ada, &bo, &cy}) node->signal(SIGSTOP);
  const RunningNode di = join("Di", link);
  Process chat{"tidemesh chat --state " + di.state()},
      attendance{"tidemesh attendance --state " + di.state()};
  for (Process* command : {&chat, &attendance}) {
    EXPECT_EQ(command->wait(), 1);
    EXPECT_THAT(command->err(), HasSubstr("incomplete"));
  }

  for (const RunningNode* node : {&ada, &bo, &cy}) node->signal(SIGCONT);
  for (const auto& [words, wanted] : {std::pair{"chat", "hello"}, {"attendance", "Cy"}}) {
    Outcome outcome{};
    ASSERT_TRUE(eventually([&] { return (outcome = tell(di, words)).exit_code == 0; }));
    EXPECT_THAT(outcome.out, HasSubstr(wanted));
  }
}

TEST_F(ChairingTest, EverybodySeesMutesHandsTheSpotlightAndWhoRecords) {
  ASSERT_TRUE(obeys(ada, "chair mute --all"));
  ASSERT_TRUE(obeys(ada, "chair unmute cy"));
  ASSERT_TRUE(obeys(ada, "chair spotlight Cy"));
  ASSERT_TRUE(comes_to(bo, "spotlight", ids({&cy})[0]));
  EXPECT_TRUE(
      eventually([&] { return person(bo, bo).contains("muted") && !person(bo, cy).contains("muted"); }));
  EXPECT_FALSE(person(bo, ada).contains("muted"));
  Client speaker = bo.connect();
  speaker.send(api::SetMicrophone{true});
  const auto spoken =
      speaker.ask<api::Published>(api::Publish{Track::speech, {}, api_now(), Bytes(40)}, kPatience);
  EXPECT_THAT(spoken.error().message, HasSubstr("muted"));

  ASSERT_TRUE(obeys(cy, "hand"));
  ASSERT_TRUE(comes_to(bo, "hands", ids({&cy})));
  ASSERT_TRUE(obeys(bo, "hand"));
  ASSERT_TRUE(comes_to(ada, "hands", ids({&cy, &bo})));
  ASSERT_TRUE(obeys(ada, "chair lower-hand Cy"));
  EXPECT_TRUE(comes_to(cy, "hands", ids({&bo})));
  EXPECT_THAT(tell(ada, "chair").out, HasSubstr("Hands (1)"));

  {
    Client recorder = cy.connect();
    ASSERT_TRUE(recorder.ask<api::Done>(api::Act{R"({"do":"record"})"}, kPatience));
    EXPECT_TRUE(comes_to(bo, "recording", ids({&cy})));
  }
  EXPECT_TRUE(comes_to(bo, "recording", ids({})));
}

TEST_F(ChairingTest, ACameraWaitsInLineUntilAChairGivesItAPlace) {
  ASSERT_TRUE(obeys(ada, "chair places 1"));
  Client viewer = ada.connect();
  viewer.send(Watch{.all_others = true});
  Camera first{bo};
  ASSERT_TRUE(first.is_seen_by(viewer));
  ASSERT_TRUE(eventually([&] { return state_of(cy)["places"] == 1 && person(cy, bo).contains("camera"); }));
  Camera second{cy};
  ASSERT_TRUE(comes_to(ada, "line", ids({&cy})));
  EXPECT_EQ(cy.status().target, Rate{});

  ASSERT_TRUE(obeys(ada, "chair camera Cy presenter"));
  EXPECT_TRUE(second.is_seen_by(viewer));
  EXPECT_TRUE(comes_to(bo, "line", ids({&bo})));
}

TEST_F(ChairingTest, SomebodyWhoWaitsIsToldNothingUntilAChairVouchesForThem) {
  ASSERT_TRUE(obeys(bo, "chat for insiders"));
  ASSERT_TRUE(obeys(ada, "chair door waiting-room"));
  const RunningNode di = join("Di", link);
  ASSERT_TRUE(comes_to(di, "standing", "waiting"));
  ASSERT_TRUE(eventually([&] { return state_of(cy)["waiting"].size() == 1; }));
  EXPECT_EQ(tell(di, "chat").out, "");
  EXPECT_THAT(tell(di, "chat hello").err, HasSubstr("waiting room"));
  EXPECT_THAT(tell(di, "status").out, HasSubstr("You are   waiting"));
  EXPECT_EQ(ada.status().members, 3u);

  ASSERT_TRUE(obeys(ada, "chair admit Di --name 'Di (water)'"));
  EXPECT_TRUE(eventually([&] { return person(bo, di)["name"] == "Di (water)"; }));
  EXPECT_TRUE(person(bo, di).contains("vouched"));
  EXPECT_TRUE(eventually([&] { return tell(di, "chat").out.find("Bo: for insiders") != std::string::npos; }));
  Client viewer = di.connect();
  viewer.send(Watch{.all_others = true});
  EXPECT_TRUE(Camera{cy}.is_seen_by(viewer));
}

TEST_F(ChairingTest, ALockedMeetingLetsBackOnlyThoseWhoWereIn) {
  ASSERT_TRUE(obeys(ada, "chair door locked"));
  stop(bo, SIGKILL);
  const RunningNode again{"tidemesh join " + link + kLocal, bo.state()};
  EXPECT_TRUE(eventually([&] { return person(again, cy)["name"] == "Cy"; }));
  EXPECT_EQ(again.status().name, "Bo");
  EXPECT_TRUE(comes_to(join("Di", link), "standing", "locked_out"));
}

TEST_F(ChairingTest, ANewLinkStopsSomebodyWhoWasRemovedAndStrandsNobodyElse) {
  ASSERT_TRUE(eventually([&] { return tell(ada, "attendance").out.find("Cy") != std::string::npos; }));
  stop(cy, SIGTERM);
  ASSERT_TRUE(obeys(ada, "chair remove Bo"));
  EXPECT_TRUE(comes_to(bo, "standing", "removed"));
  const std::string new_link = word_from(ada, "chair new-link");

  const RunningNode disguised = join("Bob", link);
  EXPECT_TRUE(comes_to(disguised, "standing", "waiting"));
  const RunningNode di = join("Di", new_link);
  const RunningNode back{"tidemesh join " + link + kLocal, cy.state()};
  EXPECT_TRUE(comes_to(back, "standing", "admitted"));  // until then it cannot tell who is in
  EXPECT_TRUE(eventually([&] { return person(back, di)["name"] == "Di"; }));
  EXPECT_EQ(state_of(back)["people"].size(), 3u) << state_of(back)["people"];
  EXPECT_THAT(tell(back, "invite").err, HasSubstr("replaced the link"));
  Client viewer = back.connect();
  viewer.send(Watch{.all_others = true});
  EXPECT_TRUE(Camera{di}.is_seen_by(viewer));
}

TEST_F(ChairingTest, TheOrganisersKeyCanBeHandedOverAndADismissalLetsNobodyBackIn) {
  ASSERT_TRUE(obeys(ada, "chair remove Cy"));
  ASSERT_TRUE(eventually([&] { return state_of(bo)["removed"].size() == 1; }));
  write_file(folder / "key", tell(ada, "chair export-key").out);
  ASSERT_TRUE(obeys(bo, "chair import-key <" + folder / "key"));
  ASSERT_TRUE(obeys(ada, "chair forget-key"));
  ASSERT_TRUE(obeys(bo, "chair dismiss Ada"));
  ASSERT_TRUE(comes_to(ada, "chair", false));
  EXPECT_THAT(tell(ada, "chair mute Bo").err, HasSubstr("only a chair"));
  EXPECT_TRUE(eventually([&] { return state_of(ada)["removed"].size() == 1; }));
  EXPECT_TRUE(comes_to(ada, "title", "Storm"));

  stop(bo, SIGTERM);
  EXPECT_TRUE(comes_to(RunningNode{"tidemesh join" + kLocal, bo.state()}, "organiser", true));
}

TEST_F(ChairingTest, AMessageThatWasSentOutlivesItsSenderTwoOthersAndACrashOfTheLast) {
  EXPECT_THAT(tell(bo, "chat early").out, HasSubstr("delivered"));
  RunningNode di = join("Di", link);
  ASSERT_TRUE(bo.comes_to_know(4));
  ASSERT_EQ(tell(bo, "chat the bridge is down").out, "sent\n");
  for (RunningNode* node : {&di, &ada, &bo, &cy}) stop(*node, SIGKILL);

  const RunningNode last{"tidemesh join" + kLocal, di.state()};
  EXPECT_THAT(tell(last, "chat").out, HasSubstr("Bo: the bridge is down"));
}

TEST_F(ChairingTest, AttendanceListsEveryVisitAndIsSafeInASpreadsheet) {
  const RunningNode sly{"tidemesh join " + link + " --name '=1+\"1'" + kLocal, folder / "sly"};
  stop(bo, SIGTERM);
  const auto fits = testing::AllOf(
      testing::StartsWith("name,id,vouched,arrived,left,end,admitted\n\"Ada\","),
      testing::ContainsRegex("\"Bo\",[0-9a-f]{64},no,20[-0-9T:]+Z,20[-0-9T:]+Z,left,yes\n"),
      testing::ContainsRegex("\"Cy\",[0-9a-f]{64},no,20[-0-9T:]+Z,,,yes\n"), HasSubstr(R"("'=1+""1")"));
  EXPECT_TRUE(eventually([&] { return testing::Value(tell(cy, "attendance").out, fits); }))
      << tell(cy, "attendance").out;
}

TEST_F(ChairingTest, AHostWhoComesBackGivesOutNoLinkThatWasReplacedMeanwhile) {
  ASSERT_TRUE(obeys(ada, "chair appoint Bo"));
  ASSERT_TRUE(eventually([&] { return person(bo, bo).contains("chair"); }));
  ASSERT_TRUE(has_stored_doors(ada));
  stop(ada, SIGINT);
  ASSERT_TRUE(obeys(bo, "chair new-link --now"));
  for (const RunningNode* node : {&bo, &cy}) node->signal(SIGSTOP);
  const RunningNode back{"tidemesh host" + kLocal, ada.state()};
  Client client = back.connect();
  client.send(api::GetInvitation{});
  const bool is_waiting = state_of(back)["standing"] == "catching_up";
  const std::string printed = back.out();
  // On a busy machine it may already have given up looking for the others.
  const bool still_waits = state_of(back)["standing"] == "catching_up";
  for (const RunningNode* node : {&bo, &cy}) node->signal(SIGCONT);
  if (is_waiting && still_waits) {
    EXPECT_THAT(printed, testing::Not(HasSubstr("tidemesh join")));
  }
  EXPECT_TRUE(eventually([&] { return testing::Value(back.out() + back.err(), HasSubstr("has replaced")); }));
  if (!testing::Value(back.out(), HasSubstr("as far as this node knows"))) {
    EXPECT_FALSE(client.ask<api::InvitationText>(api::GetInvitation{}, kPatience));
  }
}

TEST_F(ChairingTest, AChairWhoComesBackIsShownTodaysHands) {
  ASSERT_TRUE(obeys(bo, "hand"));
  ASSERT_TRUE(comes_to(ada, "hands", ids({&bo})));
  ASSERT_TRUE(has_stored_doors(ada));
  stop(ada, SIGINT);
  ASSERT_TRUE(obeys(bo, "hand --down"));
  ASSERT_TRUE(obeys(cy, "hand"));
  ASSERT_TRUE(comes_to(bo, "hands", ids({&cy})));
  const RunningNode back{"tidemesh host" + kLocal, ada.state()};
  ASSERT_TRUE(back.comes_to_know(3));
  const Json shown = Json::parse(word_from(back, "chair show --json"));
  EXPECT_FALSE(shown.contains("people_partial"));
  EXPECT_EQ(shown["hands"], ids({&cy}));
}

TEST_F(ChairingTest, JoiningAgainByAnOlderLinkDoesNotLoseTheNewest) {
  ASSERT_TRUE(obeys(ada, "chair appoint Bo"));
  const std::string second = word_from(ada, "chair new-link");
  ASSERT_TRUE(eventually([&] { return tell(bo, "invite").exit_code == 1; }));
  const std::optional<Seed> newest = Invitation::parse(word_from(bo, "chair new-link")).value().ticket;
  stop(bo, SIGKILL);
  for (const std::string& by : {second, std::string{}}) {
    const RunningNode back = join("Bo", by);
    ASSERT_TRUE(comes_to(back, "standing", "admitted"));
    EXPECT_EQ(Invitation::parse(word_from(back, "invite")).value().ticket, newest);
  }
}

TEST_F(ChairingTest, AMemberWhoIsFirstInByANewerLinkDoesNotGiveOutItsOldOne) {
  const std::string second = word_from(ada, "chair new-link");
  ASSERT_TRUE(eventually([&] { return tell(bo, "invite").exit_code == 1; }));
  stop(bo, SIGINT);
  {
    RunningNode back = join("Bo", second);
    ASSERT_TRUE(eventually([&] { return tell(back, "invite").exit_code == 0; }));
    stop(back, SIGINT);
  }
  const std::string third = word_from(ada, "chair new-link");
  for (RunningNode* node : {&ada, &cy}) stop(*node, SIGINT);
  const RunningNode early = join("Bo", third);
  ASSERT_TRUE(comes_to(early, "standing", "admitted"));
  EXPECT_EQ(tell(early, "invite").exit_code, 1);
}

TEST_F(ChairingTest, NorIsItsMakerRefusedTheNewestForBeingFirstInByAnOlderOne) {
  const std::string second = word_from(ada, "chair new-link");
  const std::optional<Seed> newest = Invitation::parse(word_from(ada, "chair new-link")).value().ticket;
  for (RunningNode* node : {&ada, &bo, &cy}) stop(*node, SIGINT);
  const RunningNode early = join("Ada", second);
  ASSERT_TRUE(comes_to(early, "standing", "admitted"));
  EXPECT_EQ(Invitation::parse(early.invitation()).value().ticket, newest);
}

TEST_F(ChairingTest, TheTitleThatChoosesAMeetingDoesNotUndoAnotherChairsOrder) {
  ASSERT_TRUE(obeys(ada, "chair appoint Bo"));
  ASSERT_TRUE(eventually([&] { return person(bo, bo).contains("chair"); }));
  ASSERT_TRUE(has_stored_doors(ada));
  stop(ada, SIGINT);
  ASSERT_TRUE(obeys(bo, "chair title Flood"));
  ASSERT_EQ(run("rm " + ada.state() + "/store/meeting-*.log").exit_code, 0);
  const RunningNode back{"tidemesh host --title Storm" + kLocal, ada.state()};
  EXPECT_TRUE(comes_to(back, "title", "Flood"));
}

TEST_F(ChairingTest, ATitleThatWasConfirmedChoosesTheMeetingAfterACrash) {
  ASSERT_TRUE(obeys(ada, "chair title Flood"));
  stop(ada, SIGKILL);
  EXPECT_THAT(tell(ada, "meetings").out, HasSubstr("Flood"));
}

TEST(StandingMeeting, HostGoesBackToItUnlessAskedForANewOne) {
  const ScratchFolder folder;
  const auto secret_after = [&](const std::string& flags) {
    const RunningNode host{kHost + flags + kLocal, folder / "host"};
    EXPECT_TRUE(eventually([&] { return tell(host, "meetings").out.find("no title") == std::string::npos; }));
    return Invitation::parse(host.invitation())->secret;
  };
  const Seed first = secret_after(" --title Daily");
  EXPECT_EQ(secret_after(""), first);
  const Seed second = secret_after(" --new --title Weekly");
  EXPECT_NE(second, first);
  EXPECT_EQ(secret_after(""), second);
  EXPECT_EQ(secret_after(" --title Daily"), first);
  EXPECT_EQ(run("tidemesh meetings --state " + folder / "host").out,
            "Daily  (hosted here)\nWeekly  (hosted here)\n");
  EXPECT_THAT(run(kHost + " --title Dialy --state " + folder / "host" + kLocal).err, HasSubstr("add --new"));
}

TEST_F(ChairingTest, AMemberWhoIsFirstInCanInvite) {
  for (RunningNode* node : {&ada, &bo, &cy}) stop(*node, SIGINT);
  const RunningNode early{"tidemesh join" + kLocal, bo.state()};
  ASSERT_TRUE(comes_to(early, "standing", "admitted"));
  EXPECT_TRUE(join("Di", early.invitation()).comes_to_know(2));
}

TEST_F(ChairingTest, NoNameLooksLikeAVouchedOne) {
  const RunningNode stranger = join("Mal", link);
  Client client = stranger.connect();
  client.send(api::SetName{"Ada                       chair"});
  ASSERT_TRUE(client.ask<api::ClockReading>(api::GetClock{}, kPatience));
  const std::string id = stranger.status().id.to_string().substr(0, 8);
  EXPECT_TRUE(eventually(
      [&] { return testing::Value(tell(bo, "chair").out, testing::ContainsRegex(id + "  - +Ada +chair")); }));
}

TEST(StandingMeeting, ACapThatAClientHasSetOutlastsACrashUnlessAFlagGivesAnother) {
  const ScratchFolder folder;
  const std::string command = kHost + " --listen 127.0.0.1:0 --no-port-mapping --no-page";
  const auto cap_with = [&](const std::string& flags) {
    return RunningNode{command + flags, folder / "host"}.status().cap;
  };
  const auto set_and_crash = [&](std::optional<Rate> cap, const std::string& saved) {
    RunningNode host{command, folder / "host"};
    Client client = host.connect();
    client.send(api::SetCap{cap});
    EXPECT_TRUE(eventually([&] { return read_file(folder / "host/store/cap") == saved; }));
    stop(host, SIGKILL);
  };
  EXPECT_EQ(cap_with(" --cap-kbps 9000"), Rate::from_kbps(9000));
  EXPECT_EQ(cap_with(""), std::nullopt);
  set_and_crash(Rate::from_kbps(500), "500\n");
  EXPECT_EQ(cap_with(""), Rate::from_kbps(500));
  EXPECT_EQ(cap_with(" --cap-kbps 9000"), Rate::from_kbps(9000));
  set_and_crash(std::nullopt, "\n");
  EXPECT_EQ(cap_with(""), std::nullopt);
}

TEST(StandingMeeting, HostGoesBackToItWithoutItsKey) {
  const ScratchFolder folder;
  const auto secret_after = [&](const std::string& flags) {
    const RunningNode host{kHost + flags + kLocal, folder / "host"};
    EXPECT_TRUE(eventually([&] { return tell(host, "meetings").out.find("no title") == std::string::npos; }));
    return Invitation::parse(host.invitation())->secret;
  };
  const Seed first = secret_after(" --title Daily");
  ASSERT_EQ(run("rm " + folder / "host/store/meeting-*.key").exit_code, 0);
  EXPECT_EQ(secret_after(""), first);
  ASSERT_EQ(run("rm " + folder / "host/store/meeting-*.hosted").exit_code, 0);
  EXPECT_EQ(secret_after(" --title Daily"), first);
}

TEST_F(ChairingTest, AMessageKeepsItsWordsWhateverTheyLookLike) {
  for (const auto& [words, text] :
       {std::pair{"'[Goma] beds: 1,200 [confirmed]'", "[Goma] beds: 1,200 [confirmed]"},
        {"'[]'", "[]"},
        {"traffic ++ '[a,b]' ++", "traffic ++ [a,b] ++"},
        {"please leave status", "please leave status"},
        {"-- -5 --state '[a,b]'", "-5 --state [a,b]"}}) {
    ASSERT_EQ(run(fmt::format("tidemesh chat --state {} {}", bo.state(), words)).exit_code, 0) << words;
    EXPECT_THAT(tell(bo, "chat").out, testing::EndsWith(fmt::format(" {}\n", text)));
  }
}

TEST(StandingMeeting, ALinkWithANameWorksAfterEverybodyHasStoppedAndMoved) {
  if (const Result<> entered = enter_own_namespaces(); !entered) GTEST_SKIP() << entered.error().message;
  const ScratchFolder folder;
  write_file(folder / "hosts", "127.0.1.1 call.test\n");
  ASSERT_EQ(run("mount --bind " + folder / "hosts" + " /etc/hosts").exit_code, 0);
  const auto at = [](const char* ip) {
    return fmt::format(" --listen {}:7400 --no-port-mapping --no-page", ip);
  };
  std::string link;
  {
    const RunningNode host{kHost + " --door call.test:7400" + at("127.0.1.1"), folder / "host"};
    link = host.invitation();
    const RunningNode guest{"tidemesh join " + link + at("127.0.1.2"), folder / "guest"};
    ASSERT_TRUE(guest.comes_to_know(2));
    ASSERT_TRUE(obeys(guest, "chat see you tomorrow"));
  }
  // The guest is early, and looks the name up before it has moved.
  const RunningNode guest{"tidemesh join" + at("127.0.2.2"), folder / "guest"};
  const RunningNode host{"tidemesh host" + at("127.0.2.1"), folder / "host"};
  write_file(folder / "hosts", "127.0.2.1 call.test\n");
  const RunningNode newcomer{"tidemesh join " + link + at("127.0.2.3"), folder / "newcomer"};
  EXPECT_TRUE(guest.comes_to_know(3));
  EXPECT_TRUE(
      eventually([&] { return tell(newcomer, "chat").out.find("see you tomorrow") != std::string::npos; }));
}

}  // namespace
}  // namespace tidemesh
