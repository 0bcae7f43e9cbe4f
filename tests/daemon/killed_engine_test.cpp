#include "daemon/process.h"

namespace tidemesh {
namespace {

using testing::ContainsRegex;

class AnEngine : public testing::Test {
 protected:
  void SetUp() override {
    node.emplace(kHost + kLocal, folder / "node");
    ASSERT_EQ(at_node("chair captioner " + node->status().id.to_string()).exit_code, 0);
    start_engine();
  }
  void start_engine() {
    engine.emplace("exec tidemesh caption --engine true --state " + node->state());
    ASSERT_TRUE(eventually([&] { return engine->out().starts_with("Writing captions"); })) << engine->err();
    ASSERT_EQ(at_node("chair show").exit_code, 0);
  }
  Outcome at_node(const std::string& command) const {
    return run(fmt::format("tidemesh {} --state {}", command, folder / "node"));
  }
  bool transcript_comes_to_have(const char* words) const {
    return eventually([&] { return at_node("transcript").out.find(words) != std::string::npos; });
  }

  const ScratchFolder folder;
  std::optional<RunningNode> node;
  std::optional<Process> engine;
};

TEST_F(AnEngine, ThatIsKilledLeavesAMarkWhichGetsItsLengthFromTheNext) {
  engine->signal(SIGKILL);
  ASSERT_TRUE(transcript_comes_to_have("[…]"));
  EXPECT_EQ(at_node("transcript").exit_code, 1);
  start_engine();
  ASSERT_TRUE(transcript_comes_to_have(" s]"));
  EXPECT_THAT(at_node("transcript").out, ContainsRegex("^[^\n]*\n$"));
}

TEST_F(AnEngine, ThatDiesWithItsNodeIsMarkedByTheNext) {
  node->signal(SIGKILL);
  engine->wait();
  node.emplace(kHost + kLocal, folder / "node");
  start_engine();
  EXPECT_TRUE(transcript_comes_to_have(" s]"));
}

TEST_F(AnEngine, IsMarkedByANodeThatIsStoppedWhileAMicrophoneIsOn) {
  const RunningNode other{"tidemesh join " + node->invitation() + kLocal, folder / "other"};
  ASSERT_TRUE(eventually([&] { return node->status().links == 1; }));
  Client speaker = other.connect();
  ASSERT_TRUE(speaker.send(api::SetMicrophone{true}));
  ASSERT_TRUE(eventually([&] { return !node->status().streams.empty(); }));
  node->signal(SIGTERM);
  node->wait();
  engine->wait();
  node.emplace("tidemesh join " + other.invitation() + kLocal, folder / "node");
  EXPECT_TRUE(transcript_comes_to_have("[…]"));
  EXPECT_EQ(at_node("transcript").exit_code, 1);
}

TEST_F(AnEngine, ThatDiesWithItsNodeIsMarkedThoughAnotherCaptionerIsNamedMeanwhile) {
  const RunningNode other{"tidemesh join " + node->invitation() + kLocal, folder / "other"};
  const std::string id = other.status().id.to_string(), at_other = " --state " + other.state();
  ASSERT_TRUE(eventually([&] { return at_node("chair appoint " + id).exit_code == 0; }));
  node->signal(SIGKILL);
  engine->wait();
  ASSERT_EQ(run("tidemesh chair captioner " + id + at_other).exit_code, 0);
  ASSERT_EQ(run("echo Later | tidemesh caption" + at_other).exit_code, 3);  // the majority has died
  node.emplace("tidemesh join " + other.invitation() + kLocal, folder / "node");
  ASSERT_TRUE(transcript_comes_to_have("Later"));
  EXPECT_NE(at_node("transcript").exit_code, 0);
}

TEST_F(AnEngine, ThatDiesWithItsNodeIsMarkedThoughThatNeverComesBack) {
  const RunningNode other{"tidemesh join " + node->invitation() + kLocal, folder / "other"};
  const std::string transcript = "tidemesh transcript --state " + other.state();
  ASSERT_EQ(run("echo Hello | tidemesh caption --state " + node->state()).exit_code, 0);
  ASSERT_TRUE(eventually([&] { return run(transcript).exit_code == 0; }));
  EXPECT_THAT(run(transcript).out, ContainsRegex("^[^\n]*Hello\n$"));
  node->signal(SIGKILL);
  engine->wait();
  EXPECT_THAT(at_node("transcript").out, ContainsRegex("Hello\n[^\n]*…\\]\n$"));
  EXPECT_TRUE(eventually([&] { return run(transcript).out.find("[…]") != std::string::npos; }));
}

TEST_F(AnEngine, ThatEndsWithTheCallLeavesNoMark) {
  {
    RunningNode other{"tidemesh join " + node->invitation() + kLocal, folder / "other"};
    ASSERT_TRUE(eventually([&] { return node->status().links == 1; }));
    ASSERT_EQ(at_node("leave").exit_code, 0);
    node->wait();
    engine->wait();
  }
  node.emplace(kHost + kLocal, folder / "node");
  for (const char* words : {"Good", "bye"})
    ASSERT_EQ(run(fmt::format("echo {} | tidemesh caption --state {}", words, node->state())).exit_code, 0);
  EXPECT_THAT(at_node("transcript").out, ContainsRegex("^[^\n]*Good\n[^\n]*bye\n$"));
}

TEST_F(AnEngine, NorIfOthersAreThereAfterTheCall) {
  const RunningNode idle{"tidemesh join " + node->invitation() + kLocal, folder / "idle"};
  ASSERT_TRUE(eventually([&] { return node->status().links == 1; }));
  ASSERT_EQ(at_node("leave").exit_code, 0);
  node->wait();
  engine->wait();
  const RunningNode later{"tidemesh join " + idle.invitation() + kLocal, folder / "later"};
  Client speaker = later.connect();
  ASSERT_TRUE(speaker.send(api::SetMicrophone{true}));
  node.emplace("tidemesh join " + idle.invitation() + kLocal, folder / "node");
  ASSERT_TRUE(eventually([&] { return at_node("attendance").exit_code == 0; }));
  for (const char* words : {"Good", "bye"})
    ASSERT_EQ(run(fmt::format("echo {} | tidemesh caption --state {}", words, node->state())).exit_code, 0);
  EXPECT_THAT(at_node("transcript").out, ContainsRegex("^[^\n]*Good\n[^\n]*bye\n$"));
}

TEST_F(AnEngine, ThatIsAskedToStopLeavesNone) {
  for (int count = 0; count < 2; ++count) {
    if (count > 0) start_engine();
    engine->signal(SIGINT);
    EXPECT_EQ(engine->wait(), 0) << engine->err();
  }
  ASSERT_EQ(run("echo Goodbye | tidemesh caption --state " + node->state()).exit_code, 0);
  EXPECT_THAT(at_node("transcript").out, ContainsRegex("^[^\n]*Goodbye\n$"));
}

}  // namespace
}  // namespace tidemesh
