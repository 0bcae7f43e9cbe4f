#include "daemon/process.h"

namespace tidemesh {
namespace {

using testing::HasSubstr;
using testing::Not;

// Ada and Ben are in room 1.
class AWorkingGroup : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_EQ(tell(ada, "chair open-rooms 1 --by choice").exit_code, 0);
    for (const RunningNode* node : {&ada, &ben})
      ASSERT_TRUE(eventually([&] { return tell(*node, "room 1").exit_code == 0; }));
  }
  static Outcome tell(const RunningNode& node, const std::string& words) {
    return run(fmt::format("tidemesh {} --state {}", words, node.state()));
  }
  void recall() const {
    ASSERT_EQ(tell(ada, "chair recall").exit_code, 0);
    ASSERT_TRUE(eventually([&] { return tell(ben, "rooms").out.starts_with("No working groups"); }));
  }
  // Of the next few that are filmed, after that action.
  static int count_frames(Camera& camera, Client& viewer, const char* action) {
    EXPECT_TRUE(viewer.ask<api::Done>(api::Act{action}, kPatience));
    const auto read = [&] {
      int frames = 0;
      while (const std::optional<api::Notice> notice = viewer.wait(100ms).value())
        frames += std::holds_alternative<api::Frame>(*notice);
      return frames;
    };
    read();
    for (int frame = 0; frame < 30; ++frame) camera.film();
    return read();
  }

  const ScratchFolder folder;
  RunningNode ada{kHost + kLocal + " --name Ada", folder / "ada"};
  RunningNode ben{"tidemesh join --name Ben " + ada.invitation() + kLocal, folder / "ben"};
};

TEST_F(AWorkingGroup, IsNotPlayedToAClientThatHasLeft) {
  Camera camera{ben};
  Client viewer = ada.connect();
  ASSERT_TRUE(viewer.send(Watch{{camera.id()}}));
  ASSERT_TRUE(camera.is_seen_by(viewer));
  EXPECT_EQ(count_frames(camera, viewer, R"({"do":"leave"})"), 0);
}

TEST_F(AWorkingGroup, IsNotPlayedToASpeechEngineAndTheTranscriptMarksThatTime) {
  ASSERT_EQ(tell(ada, "chair captioner Ada").exit_code, 0);
  Camera camera{ben};
  Client viewer = ada.connect();
  ASSERT_TRUE(viewer.send(Watch{{camera.id()}}));
  ASSERT_TRUE(camera.is_seen_by(viewer));
  EXPECT_EQ(count_frames(camera, viewer, R"({"do":"transcribe"})"), 0);
  recall();
  EXPECT_TRUE(eventually([&] { return tell(ben, "transcript").out.find(" s]") != std::string::npos; }));
}

TEST_F(AWorkingGroup, LeavesNoLineInAPipeForEverybodysCaptions) {
  ASSERT_EQ(tell(ada, "chair captioner Ben").exit_code, 0);
  recall();
  const auto caption = [&](const std::string& input) {
    return fmt::format("({}) | tidemesh caption --state {}", input, ben.state());
  };
  const auto wait_for = [&](const char* file) {
    return fmt::format("until [ -e {} ]; do sleep 0.1; done", folder / file);
  };
  const auto shows = [&](const char* word) {
    return eventually([&] { return tell(ben, "transcript").out.find(word) != std::string::npos; });
  };
  Process typist{caption(fmt::format("echo before; {}; echo beside; {}; echo secret", wait_for("opened"),
                                     wait_for("recalled")))};
  ASSERT_TRUE(shows("before"));
  ASSERT_EQ(tell(ada, "chair open-rooms 1 --by choice").exit_code, 0);
  ASSERT_TRUE(eventually([&] { return !tell(ben, "rooms").out.starts_with("No working groups"); }));
  write_file(folder / "opened", "");
  ASSERT_TRUE(shows("beside"));
  ASSERT_EQ(tell(ben, "room 1").exit_code, 0);
  recall();
  write_file(folder / "recalled", "");
  EXPECT_EQ(typist.wait(), 1);
  EXPECT_THAT(typist.err(), HasSubstr("working group"));
  EXPECT_EQ(run(caption("echo after")).exit_code, 0);
  EXPECT_THAT(tell(ben, "transcript").out, testing::AllOf(HasSubstr("after"), Not(HasSubstr("secret"))));
}

TEST_F(AWorkingGroup, IsWrittenToOnlyByItsNumberAndNeverReplacedByEverybody) {
  EXPECT_THAT(tell(ben, "chat unmeant").err, HasSubstr("chat --room 1"));
  EXPECT_THAT(tell(ben, "chat --room 1 early").out, HasSubstr(" to room 1"));
  recall();
  EXPECT_EQ(tell(ben, "chat --room 1 unmeant").exit_code, 1);
  EXPECT_THAT(tell(ben, "chat unmeant").err, HasSubstr("--room main"));
  EXPECT_EQ(tell(ben, "chat --room main late").exit_code, 0);
  EXPECT_EQ(tell(ben, "chat later").exit_code, 0);
  EXPECT_THAT(tell(ben, "chat").out, Not(HasSubstr("unmeant")));
}

}  // namespace
}  // namespace tidemesh
