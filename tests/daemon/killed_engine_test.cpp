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
    ASSERT_TRUE(eventually([&] { return run("ls " + folder / "node/*.captions").exit_code == 0; }));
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
