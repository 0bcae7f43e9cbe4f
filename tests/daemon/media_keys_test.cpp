#include <fmt/format.h>

#include <thread>

#include "daemon/process.h"

namespace tidemesh {
namespace {

TEST(MediaKeys, RealViewersAndNewcomersMissNothingWhileAChairShutsPeopleOut) {
  const ScratchFolder folder;
  const RunningNode ada{kHost + " --name Ada" + kLocal, folder / "Ada"};
  const auto join = [&](const std::string& name) {
    return RunningNode{fmt::format("tidemesh join {} --name {}{}", ada.invitation(), name, kLocal),
                       folder / name};
  };
  const auto order = [&](const std::string& words) {
    const Outcome outcome = run(fmt::format("tidemesh chair {} --state {}", words, ada.state()));
    EXPECT_EQ(outcome.exit_code, 0) << outcome.err;
  };
  const RunningNode bo = join("Bo");
  const RunningNode cy = join("Cy");
  const RunningNode mal = join("Mal");
  ASSERT_TRUE(ada.comes_to_know(4));
  Client viewer = cy.connect();
  viewer.send(Watch{.all_others = true});
  Camera camera{bo};
  ASSERT_TRUE(camera.is_seen_by(viewer));

  for (const char* words : {"remove Mal", "door locked", "door open"}) {
    const std::jthread chair{order, words};
    EXPECT_TRUE(camera.is_seen_by(viewer, 40)) << words;
  }
  const Status status = cy.status();
  ASSERT_THAT(status.streams, testing::SizeIs(1));
  EXPECT_EQ(status.streams.front().frames_missed, 0);

  const RunningNode di = join("Di");
  Client newcomer = di.connect();
  newcomer.send(Watch{.all_others = true});
  EXPECT_TRUE(camera.is_seen_by(newcomer));
}

}  // namespace
}  // namespace tidemesh
