#include "daemon/process.h"

namespace tidemesh {
namespace {

using testing::HasSubstr;
using testing::Not;

// Ben's node stays for a caller, and so goes on saving the record. He has left, and Ada has locked the door.
class TheUserOfABridge : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(eventually([&] { return tell(ada, "chair captioner Ada").exit_code == 0; }));
    say("Good morning");
    ASSERT_TRUE(comes_to_show(ben, "transcript", "Good morning"));
    bridge.send(api::SetGuest{1, Seed{1}, false, "Caller"});
    bridge.send(api::Act{R"({"do":"leave"})"});
    ASSERT_TRUE(comes_to_show(ada, "chair show", "Caller"));
    ASSERT_EQ(tell(ada, "chair door locked").exit_code, 0);
    ASSERT_TRUE(comes_to_show(ben, "attendance", "the meeting is locked"));
    say("In confidence");
  }

  static Outcome tell(const RunningNode& node, const std::string& words) {
    return run(fmt::format("tidemesh {} --state {}", words, node.state()));
  }
  static bool comes_to_show(const RunningNode& node, const std::string& words, const char* text) {
    return eventually([&] {
      const Outcome outcome = tell(node, words);
      return (outcome.out + outcome.err).find(text) != std::string::npos;
    });
  }
  // It returns once Ben's node has saved that.
  void say(const char* text) const {
    ASSERT_EQ(tell(ada, fmt::format("chat '{}'", text)).exit_code, 0);
    ASSERT_EQ(run(fmt::format("echo {} | tidemesh caption --state {}", text, ada.state())).exit_code, 0);
  }
  void expect_only_the_beginning() const {
    for (const char* words : {"chat --saved", "chat --saved --json", "transcript", "transcript --all"}) {
      const Outcome outcome = tell(ben, words);
      EXPECT_THAT(outcome.out, HasSubstr("Good morning")) << words;
      EXPECT_THAT(outcome.out, Not(HasSubstr("In confidence"))) << words;
      EXPECT_THAT(outcome.err, HasSubstr("the door has closed")) << words;
      EXPECT_EQ(outcome.exit_code, 1) << words;
    }
  }

  const ScratchFolder folder;
  RunningNode ada{kHost + kLocal + " --name Ada", folder / "ada"};
  RunningNode ben{"tidemesh join --name Ben " + ada.invitation() + kLocal, folder / "ben"};
  Client bridge = ben.connect();
};

TEST_F(TheUserOfABridge, ReadsOnlyWhatCameBeforeHeLeftAlsoOnceTheNodeIsStopped) {
  expect_only_the_beginning();
  ben.signal(SIGINT);
  ben.wait();
  expect_only_the_beginning();
}

TEST_F(TheUserOfABridge, GetsNoMoreByStartingTheNodeAgainUntilHeIsAdmitted) {
  ben.signal(SIGINT);
  ben.wait();
  const RunningNode again{"tidemesh join" + kLocal, ben.state()};
  ASSERT_TRUE(comes_to_show(again, "chair show", "locked"));
  for (const char* words : {"chat", "vote", "file list"}) {
    const Outcome outcome = tell(again, words);
    EXPECT_THAT(outcome.out, Not(HasSubstr("In confidence"))) << words;
    EXPECT_EQ(outcome.exit_code, 1) << words;
  }
  expect_only_the_beginning();
  ASSERT_EQ(tell(ada, "chair admit " + again.status().id.to_string()).exit_code, 0);
  EXPECT_TRUE(comes_to_show(again, "chat", "In confidence"));
}

TEST_F(TheUserOfABridge, ReadsAllOnceHeIsAdmitted) {
  ASSERT_EQ(tell(ada, "chair admit " + ben.status().id.to_string()).exit_code, 0);
  for (const char* words : {"chat --saved", "transcript"})
    EXPECT_TRUE(comes_to_show(ben, words, "In confidence")) << words;
  EXPECT_EQ(tell(ben, "chat --saved").exit_code, 0);
}

TEST_F(TheUserOfABridge, OrTheDoorIsOpened) {
  ASSERT_EQ(tell(ada, "chair door open").exit_code, 0);
  EXPECT_TRUE(comes_to_show(ben, "chat --saved", "In confidence"));
}

TEST_F(TheUserOfABridge, IsShownThatHeIsKeptOutAndNobodyElse) {
  const Outcome outcome = tell(ben, "chair show");
  EXPECT_EQ(outcome.exit_code, 0) << outcome.err;
  EXPECT_THAT(outcome.out, HasSubstr("locked out"));
  EXPECT_THAT(tell(ben, "chair show --json").out, Not(testing::AnyOf(HasSubstr("Ada"), HasSubstr("Caller"))));
}

}  // namespace
}  // namespace tidemesh
