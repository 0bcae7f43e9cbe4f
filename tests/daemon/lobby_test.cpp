// A program that runs is no person who has joined.

#include "daemon/process.h"

namespace tidemesh {
namespace {

using testing::HasSubstr;

class InTheLobby : public testing::Test {
 protected:
  static Outcome tell(const RunningNode& node, const std::string& words) {
    return run(fmt::format("tidemesh {} --state {}", words, node.state()));
  }
  static bool comes_to_show(const RunningNode& node, const std::string& words, const std::string& text) {
    return eventually([&] {
      const Outcome outcome = tell(node, words);
      return (outcome.out + outcome.err).find(text) != std::string::npos;
    });
  }
  // With a page, as by the line that Invite gives. It returns once that node has been served.
  void start_eve(const std::string& flags) {
    eve.emplace("tidemesh join " + ada.invitation() + " --listen 127.0.0.1:0 --no-port-mapping" + flags,
                folder / "eve");
    page.emplace(eve->connect());
    ASSERT_EQ(tell(ada, "chat Welcome").exit_code, 0);
    ASSERT_TRUE(comes_to_show(*eve, "chat --saved", "Welcome"));
    ASSERT_TRUE(page->ask<api::Done>(api::Act{R"({"do":"present","on":false})"}, kPatience));
    ASSERT_TRUE(comes_to_show(ada, "chair show", "Present (1)"));
  }
  void order(const std::string& words) const {
    ASSERT_TRUE(eventually([&] { return tell(ada, "chair " + words).exit_code == 0; }));
  }
  void expect_to_be_kept_out(const std::string& why) {
    page->send(api::Act{R"({"do":"join"})"});
    ASSERT_TRUE(comes_to_show(*eve, "chair show", why));
    EXPECT_EQ(tell(*eve, "chat Hello").exit_code, 1);
    order("admit " + eve->status().id.to_string());
    EXPECT_TRUE(eventually([&] { return tell(*eve, "chat Hello").exit_code == 0; }));
  }

  const ScratchFolder folder;
  RunningNode ada{kHost + kLocal + " --name Ada", folder / "ada"};
  std::optional<RunningNode> eve;
  std::optional<Client> page;
};

TEST_F(InTheLobby, SomebodyPassesNoLaterLock) {
  start_eve("");
  order("door locked");
  expect_to_be_kept_out("locked out");
}

TEST_F(InTheLobby, SomebodyPassesNoLaterWaitingRoom) {
  start_eve("");
  order("door waiting-room");
  expect_to_be_kept_out("You are   waiting");
}

TEST_F(InTheLobby, SomebodyPassesNoLaterLink) {
  start_eve("");
  order("new-link");
  expect_to_be_kept_out("You are   waiting");
}

TEST_F(InTheLobby, SomebodyWhoGaveANameOnTheCommandLinePassesNoLaterLock) {
  start_eve(" --name Eve");
  order("door locked");
  expect_to_be_kept_out("locked out");
}

TEST_F(InTheLobby, TheUserOfARelayPassesNoLaterLockThoughTheRelayStaysIn) {
  start_eve(" --relay");
  order("door locked");
  ASSERT_EQ(tell(ada, "chat Locked").exit_code, 0);
  ASSERT_TRUE(comes_to_show(*eve, "chat --saved", "Locked"));
  expect_to_be_kept_out("locked out");
}

TEST_F(InTheLobby, SomebodyWhoHasJoinedStaysInThroughALock) {
  start_eve("");
  page->send(api::Act{R"({"do":"join"})"});
  ASSERT_EQ(tell(*eve, "chat Here").exit_code, 0);
  order("door locked");
  ASSERT_TRUE(comes_to_show(*eve, "chair show", "locked"));
  EXPECT_EQ(tell(*eve, "chat 'Still here'").exit_code, 0);
  EXPECT_THAT(tell(ada, "chat").out, HasSubstr("Still here"));
}

}  // namespace
}  // namespace tidemesh
