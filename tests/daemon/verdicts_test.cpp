#include <nlohmann/json.hpp>

#include "daemon/process.h"
#include "minutes/minutes.h"

// The commands that print the record exit 0 only if it is whole, 3 if no majority of the keepers is here, and
// otherwise 1.
namespace tidemesh {
namespace {

using testing::HasSubstr;

constexpr std::array kQuestions{"chat",       "attendance", "vote",   "chair ballots",
                                "transcript", "file list",  "minutes"};
constexpr ptrdiff_t kMessages = 12;

// Amara organises, and Ben captions.
class TheRecord : public testing::Test {
 protected:
  void SetUp() override {
    start_amara();
    link = amara->invitation();
    start_ben();
    ASSERT_TRUE(eventually([&] { return tell("amara", "chair captioner Ben").exit_code == 0; }));
    ASSERT_EQ(tell("amara", "chair ask 'Move the depot?'").exit_code, 0);
    ASSERT_TRUE(eventually([&] { return tell("ben", "vote no").exit_code == 0; }));
    ASSERT_EQ(run("echo 'The bridge is open.' | tidemesh caption --state " + folder / "ben").exit_code, 0);
    for (ptrdiff_t number = 0; number < kMessages; ++number)
      ASSERT_EQ(tell("ben", fmt::format("chat {}{}", number, std::string(800, 'x'))).exit_code, 0);
    expect_whole_soon("amara");
  }

  void start_amara() { amara.emplace(kHost + kLocal + " --name Amara", folder / "amara"); }
  void start_ben() { ben.emplace("tidemesh join " + link + kLocal + " --name Ben", folder / "ben"); }
  // Ben and Cy are then a majority.
  void start_cy() {
    cy.emplace("tidemesh join " + link + kLocal + " --name Cy", folder / "cy");
    ASSERT_TRUE(eventually([&] {
      return nlohmann::json::parse(tell("amara", "chair show --json").out)["keepers"].size() == 3;
    }));
  }
  static void leave(std::optional<RunningNode>& node) {
    node->signal(SIGINT);
    node->wait();
    node.reset();
  }
  Outcome tell(const std::string& name, const std::string& words) const {
    return run(fmt::format("tidemesh {} --state {}", words, folder / name));
  }
  void expect_all(const std::string& name, int exit_code, const std::string& why) const {
    for (const char* question : kQuestions) {
      const Outcome outcome = tell(name, question);
      EXPECT_EQ(outcome.exit_code, exit_code) << question << ": " << outcome.err;
      EXPECT_THAT(outcome.err, HasSubstr(why)) << question;
    }
  }
  // It is never called whole with a message missing.
  void expect_whole_soon(const std::string& name) const {
    for (const std::string question : kQuestions) {
      Outcome outcome{};
      EXPECT_TRUE(eventually([&] { return (outcome = tell(name, question)).exit_code == 0; })) << outcome.err;
      EXPECT_TRUE(outcome.err.empty() || !ben) << question << ": " << outcome.err;
      EXPECT_TRUE(question != "chat" || std::ranges::count(outcome.out, '\n') == kMessages) << outcome.out;
    }
  }
  void in_amaras_store(const std::string& command) const {
    ASSERT_EQ(run(fmt::format("cd {}/store && {}", folder / "amara", command)).exit_code, 0);
  }
  void spoil_sector() const {
    in_amaras_store("dd if=/dev/zero of=$(echo *.history) bs=4096 seek=1 count=1 conv=notrunc");
  }

  const ScratchFolder folder;
  std::string link;
  std::optional<RunningNode> amara;
  std::optional<RunningNode> ben;
  std::optional<RunningNode> cy;
};

TEST_F(TheRecord, IsWholeAtTheLastToStay) {
  leave(ben);
  expect_whole_soon("amara");
}

TEST_F(TheRecord, IsAllInTheMinutesButForWhatAChairHasHidden) {
  ASSERT_EQ(tell("amara", "chat '<b>Thanks</b>'").exit_code, 0);
  const Outcome all = tell("amara", "minutes");
  for (const char* part : {"<b>Whole.</b>", "People: 2.", "Move the depot?", "<b>1</b> · <bdi>No", "11xxx",
                           "&#60;b&#62;Thanks", "The bridge is open."})
    EXPECT_THAT(all.out, HasSubstr(part));
  EXPECT_EQ(tell("amara", "minutes --day yesterday").exit_code, 2);
  EXPECT_THAT(tell("amara", "minutes --day 2001-01-01").err, HasSubstr("no call on 2001-01-01"));

  ASSERT_EQ(tell("amara", "chair remove Ben --hide").exit_code, 0);
  const Result<api::Done> done =
      amara->connect().ask_while_alive<api::Done>(api::Act{R"({"do":"minutes","language":"es"})"});
  const std::string rest = nlohmann::json::parse(done.value().json)["html"];
  EXPECT_THAT(rest, testing::AllOf(HasSubstr("Asistencia"), HasSubstr("Thanks")));
  EXPECT_THAT(rest, testing::Not(testing::AnyOf(HasSubstr("xxx"), HasSubstr("The bridge is open."))));
}

TEST_F(TheRecord, SaysWhyTheMinutesOfSomebodyWhoIsOutAreIncomplete) {
  ASSERT_EQ(tell("amara", "chair remove Ben").exit_code, 0);
  ASSERT_TRUE(eventually([&] { return tell("ben", "chat").exit_code != 0; }));
  const Outcome outcome = tell("ben", "minutes");
  EXPECT_EQ(outcome.exit_code, 1);
  EXPECT_THAT(outcome.err, HasSubstr("is not in the meeting"));
}

TEST_F(TheRecord, HasNoChatOfTheHostsRoomInAGuestsMinutes) {
  for (const char* words : {"chair open-rooms 1 --by hand", "room 1", "chat --room 1 'The well is dry.'"})
    ASSERT_EQ(tell("amara", words).exit_code, 0);
  const auto html_for = [&](minutes::For whom) -> std::string {
    return minutes::take(folder / "amara/api.sock", "", "en", whom).value()["html"];
  };
  EXPECT_THAT(html_for(minutes::For::own_user), HasSubstr("The well is dry."));
  EXPECT_THAT(html_for(minutes::For::guest),
              testing::AllOf(HasSubstr("11xxx"), testing::Not(HasSubstr("The well is dry."))));
}

TEST_F(TheRecord, NamesWhoMustComeAtOneWhoLeftEarlyAndIsBackAlone) {
  start_cy();
  leave(amara);
  ASSERT_EQ(tell("ben", "vote yes").exit_code, 0);
  leave(ben);
  leave(cy);
  EXPECT_EQ(tell("amara", "transcript").exit_code, 3);
  start_amara();
  expect_all("amara", 3, "must come");
  EXPECT_THAT(tell("amara", "chair show").err, testing::AllOf(HasSubstr("Ben"), HasSubstr("Cy")));
  EXPECT_THAT(tell("amara", "vote").out, HasSubstr("Move the depot?"));
  EXPECT_THAT(tell("amara", "chair close-vote").err, HasSubstr("must come"));
}

TEST_F(TheRecord, ShowsAVoteAsPendingUntilTheOrganiserCarriesOn) {
  start_cy();
  EXPECT_THAT(tell("amara", "chair carry-on").err, HasSubstr("no need"));
  EXPECT_THAT(tell("ben", "chair carry-on").err, HasSubstr("only the organiser"));
  leave(amara);
  leave(ben);
  leave(cy);
  start_amara();
  expect_all("amara", 3, "must come");
  const Outcome voted = tell("amara", "vote yes");
  EXPECT_EQ(voted.exit_code, 3);
  EXPECT_THAT(voted.err, HasSubstr("pending"));
  EXPECT_THAT(tell("amara", "vote").out, HasSubstr("your vote: pending"));
  ASSERT_EQ(tell("amara", "chair carry-on").exit_code, 0);
  expect_all("amara", 0, "carried on without");
  EXPECT_THAT(tell("amara", "vote").out, HasSubstr("your vote: saved"));
  EXPECT_THAT(tell("amara", "chair show").out, HasSubstr("carried on"));
}

TEST_F(TheRecord, IsWholeAgainOnceAnOrganiserWithADamagedLogCarriesOnAlone) {
  leave(ben);
  leave(amara);
  in_amaras_store(
      "f=$(echo *.log); printf damage | dd of=$f bs=1 seek=$(($(stat -c %s $f) - 40)) conv=notrunc");
  start_amara();
  ASSERT_TRUE(eventually([&] { return tell("amara", "chair title Alone").exit_code == 0; }));
  ASSERT_EQ(tell("amara", "chat").exit_code, 1);
  const Outcome outcome = tell("amara", "chair carry-on");
  EXPECT_EQ(outcome.exit_code, 0) << outcome.err;
  EXPECT_EQ(tell("amara", "chat").exit_code, 0);
}

TEST_F(TheRecord, FailsACaptionOnlyIfItIsStillPendingWhenTheInputEnds) {
  leave(amara);
  const Outcome pending = run("echo Alone | tidemesh caption --state " + folder / "ben");
  EXPECT_EQ(pending.exit_code, 3);
  EXPECT_THAT(pending.err, HasSubstr("pending"));

  Process typist{
      fmt::format("(echo Early; until [ -e {} ]; do sleep 0.1; done) | tidemesh caption --state {}",
                  folder / "end", folder / "ben")};
  ASSERT_TRUE(eventually([&] { return typist.out().find("Pending") != std::string::npos; }));
  start_amara();
  ASSERT_TRUE(eventually([&] { return tell("ben", "chat Back").exit_code == 0; }));
  write_file(folder / "end", "");
  EXPECT_EQ(typist.wait(), 0) << typist.err();
  EXPECT_THAT(tell("amara", "transcript --all").out, testing::AllOf(HasSubstr("Alone"), HasSubstr("Early")));
}

TEST_F(TheRecord, IsWholeAtAChairWhoseOnlyMemberHasClosedTheLid) {
  ben->signal(SIGSTOP);
  expect_all("amara", 0, "");
  EXPECT_EQ(tell("amara", "chair show").exit_code, 0);
  ben->signal(SIGCONT);
}

TEST_F(TheRecord, OfPeopleNamesAMajorityThatFellSilentUntilItIsBack) {
  amara->signal(SIGSTOP);
  Outcome outcome{};
  EXPECT_TRUE(eventually([&] { return (outcome = tell("ben", "chair show")).exit_code == 3; }));
  EXPECT_THAT(outcome.err, HasSubstr("going on with Amara"));
  EXPECT_THAT(outcome.out, HasSubstr("Ben"));
  amara->signal(SIGCONT);
  EXPECT_TRUE(eventually([&] { return (outcome = tell("ben", "chair show")).exit_code == 0; }));
  EXPECT_THAT(outcome.out, HasSubstr("Amara"));
}

TEST_F(TheRecord, SaysUpToWhenItIsWholeOnceTheKeepersHaveGone) {
  leave(amara);
  for (int start = 0; start < 2; ++start, leave(ben), start_ben()) {
    const Outcome outcome = tell("ben", "attendance");
    EXPECT_EQ(outcome.exit_code, 0);
    EXPECT_THAT(outcome.err, HasSubstr("is whole up to"));
  }
}

TEST_F(TheRecord, GivesAFileByNameWithItsVerdictAndByIdWithNone) {
  ASSERT_EQ(run(fmt::format("echo North >{}", folder / "map")).exit_code, 0);
  ASSERT_EQ(tell("amara", "file send " + folder / "map").exit_code, 0);
  EXPECT_EQ(tell("amara", "file get map --to " + folder / "whole").exit_code, 0);
  start_cy();
  leave(amara);
  for (const auto* node : {&ben, &cy}) (*node)->signal(SIGKILL);
  start_amara();
  const Outcome outcome = tell("amara", "file get map --to " + folder / "by-name");
  EXPECT_EQ(outcome.exit_code, 3);
  EXPECT_THAT(outcome.err, testing::AllOf(HasSubstr("must come"), HasSubstr("is saved")));
  EXPECT_EQ(read_file(folder / "by-name"), "North\n");
  const std::string id = outcome.err.substr(outcome.err.find(" is saved") - 8, 8);
  EXPECT_EQ(tell("amara", fmt::format("file get {} --to {}", id, folder / "by-id")).exit_code, 0);
}

TEST_F(TheRecord, OfVotesIsWholeThoughOneHasStoodOpenWithNobodyIn) {
  start_cy();
  std::optional<RunningNode> di{std::in_place, "tidemesh join " + link + kLocal + " --name Di",
                                folder / "di"};
  for (const char* name : {"cy", "di"})
    ASSERT_TRUE(eventually([&] { return tell(name, "vote yes").exit_code == 0; }));
  for (std::optional<RunningNode>* node : {&di, &cy, &ben, &amara}) leave(*node);
  start_amara();
  link = amara->invitation();
  start_ben();
  ASSERT_TRUE(eventually([&] { return tell("ben", "chat").exit_code == 0; }));
  const Outcome asked = tell("amara", "chair ask 'Lunch at noon?'");
  ASSERT_EQ(asked.exit_code, 0);
  const std::string id = asked.out.substr(0, 8);
  Outcome outcome{};
  EXPECT_TRUE(eventually([&] { return (outcome = tell("amara", "vote --question " + id)).exit_code == 0; }));
  EXPECT_THAT(outcome.out, testing::AllOf(HasSubstr("Lunch"), testing::Not(HasSubstr("depot"))));
  EXPECT_EQ(tell("amara", "chair ballots " + id).exit_code, 0);
  EXPECT_EQ(tell("amara", "chair close-vote " + id).exit_code, 0);
  outcome = tell("amara", "vote");
  EXPECT_EQ(outcome.exit_code, 0) << outcome.err;
  EXPECT_THAT(outcome.out, testing::Not(HasSubstr("Out of reach")));
}

TEST_F(TheRecord, OfCaptionsIsNotWholeAtOneWhoLeftWhileNobodyWasCaptioner) {
  start_cy();
  ASSERT_EQ(tell("amara", "chair captioner").exit_code, 0);
  leave(amara);
  const Outcome outcome = tell("amara", "transcript");
  EXPECT_EQ(outcome.exit_code, 3) << outcome.err;
  EXPECT_THAT(outcome.out, HasSubstr("The bridge is open."));
}

TEST_F(TheRecord, OfCaptionsIsNotWholeAtOneWhoStayedLastAndIsNowKeptOut) {
  const std::string id = ben->status().id.to_string();
  leave(amara);
  leave(ben);
  EXPECT_EQ(tell("ben", "transcript").exit_code, 0);
  start_amara();
  link = amara->invitation();
  ASSERT_EQ(tell("amara", "chair remove " + id).exit_code, 0);
  start_ben();
  ASSERT_TRUE(eventually([&] {
    return tell("ben", "chair show --json").out.find(R"("standing":"removed")") != std::string::npos;
  }));
  const Outcome outcome = tell("ben", "transcript");
  EXPECT_EQ(outcome.exit_code, 3) << outcome.err;
  EXPECT_THAT(outcome.out, HasSubstr("The bridge is open."));
}

TEST_F(TheRecord, IsPartialFromADamagedFolderUntilItIsRefilled) {
  leave(ben);
  leave(amara);
  spoil_sector();
  EXPECT_EQ(tell("amara", "chat --saved").exit_code, 1);
  start_amara();
  ASSERT_TRUE(
      eventually([&] { return tell("amara", "chair show").out.find("admitted") != std::string::npos; }));
  expect_all("amara", 1, "damaged");

  link = amara->invitation();
  start_ben();
  expect_whole_soon("amara");
  leave(amara);
  EXPECT_EQ(tell("amara", "chat --saved").exit_code, 0);
}

TEST_F(TheRecord, AndFromOneWhoseHistoryCannotBeRead) {
  leave(ben);
  leave(amara);
  in_amaras_store("name=$(echo *.history) && rm $name && mkdir $name");
  start_amara();
  expect_all("amara", 1, "unreadable");
}

TEST_F(TheRecord, IsFetchedAgainIfASectorGoesBadInACall) {
  leave(amara);
  start_amara();
  ASSERT_TRUE(eventually([&] { return tell("amara", "vote").exit_code == 0; }));
  spoil_sector();
  expect_whole_soon("amara");
}

TEST_F(TheRecord, LosesNothingByATornLog) {
  leave(ben);
  leave(amara);
  in_amaras_store("truncate -s -5 *.log");
  const Outcome outcome = tell("amara", "transcript");
  EXPECT_EQ(outcome.exit_code, 0) << outcome.err;
  EXPECT_THAT(outcome.out, HasSubstr("The bridge is open."));
}

}  // namespace
}  // namespace tidemesh
