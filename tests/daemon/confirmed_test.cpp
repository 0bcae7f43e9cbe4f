// Whatever a node confirms outlasts that node's disk, or the node says how few have it.

#include <list>
#include <nlohmann/json.hpp>

#include "daemon/process.h"

namespace tidemesh {
namespace {

using Json = nlohmann::json;
using testing::HasSubstr;

// The first chairs, writes the captions and has asked a question. The others' disks are slow.
class Confirmed : public testing::Test {
 protected:
  void gather(size_t members) {
    nodes.emplace_back(kHost + kLocal, folder / "0");
    while (nodes.size() < members) {
      const std::string state = folder / std::to_string(nodes.size());
      nodes.emplace_back(fmt::format("env LD_PRELOAD={} ASAN_OPTIONS=verify_asan_link_order=0 WRITE_MS=300 "
                                     "FAIL_IN={} tidemesh join {}{}",
                                     TIDEMESH_FAILING_DISK, state, nodes.front().invitation(), kLocal),
                         state);
    }
    ASSERT_TRUE(eventually([&] { return nodes.front().status().links == members - 1; }));
    ASSERT_EQ(at_first("tidemesh chair captioner " + nodes.front().status().id.to_string()).exit_code, 0);
    ASSERT_EQ(at_first("tidemesh chair ask Where? North South").exit_code, 0);
    for (const RunningNode& node : nodes)
      ASSERT_TRUE(eventually([&] { return run("tidemesh vote --state " + node.state()).exit_code == 0; }));
  }
  Outcome at_first(const std::string& command) const { return run(command + " --state " + folder / "0"); }
  void expect_on_each_other_disk(const char* shown_by, const char* words) {
    for (const RunningNode& node : nodes) node.signal(SIGKILL);
    nodes.clear();
    std::filesystem::remove_all(folder / "0");
    // One at a time, so that none can fetch it from another.
    for (const char* other : {"1", "2", "3"}) {
      const RunningNode node{"tidemesh join" + kLocal, folder / other};
      const std::string at = " --state " + node.state();
      EXPECT_THAT(run(fmt::format("STATE={2}; tidemesh chair{0} >/dev/null; tidemesh {1}{0}; cat ~/got", at,
                                  shown_by, node.state()))
                      .out,
                  HasSubstr(words));
    }
  }

  ScratchFolder folder;
  std::list<RunningNode> nodes;
};

struct Item {
  const char* name;
  std::string how;  // a command, or an action for the local API
  const char* shown_by;
  const char* words;
};
void PrintTo(const Item& item, std::ostream* out) {  // NOLINT(readability-identifier-naming): GoogleTest's
  *out << item.name;
}

class AConfirmedItem : public Confirmed, public testing::WithParamInterface<Item> {};

TEST_P(AConfirmedItem, IsOnThreeOtherDisks) {
  const Item& item = GetParam();
  ASSERT_NO_FATAL_FAILURE(gather(4));
  if (item.how.starts_with('{')) {
    const Result<api::Done> done = nodes.front().connect().ask<api::Done>(api::Act{item.how}, kPatience);
    ASSERT_TRUE(done && !Json::parse(done->json).contains("copies"));
  } else {
    const Outcome outcome = at_first(item.how);
    ASSERT_EQ(outcome.exit_code, 0);
    ASSERT_EQ(outcome.err, "");
    ASSERT_THAT(outcome.out, testing::Not(HasSubstr("Saved here")));
  }
  expect_on_each_other_disk(item.shown_by, item.words);
}

INSTANTIATE_TEST_SUITE_P(
    Kinds, AConfirmedItem,
    testing::Values(Item{"message", "tidemesh chat Flooded", "chat --saved", "Flooded"},
                    Item{"file", "echo Flooded >~/map; tidemesh file send ~/map",
                         "file get $(ls $STATE/store/*.files | head -c 16) --to ~/got", "Flooded"},
                    Item{"ballot", "tidemesh vote South", "vote --json", "[0,1]"},
                    Item{"caption", "echo Flooded | tidemesh caption", "transcript", "Flooded"},
                    Item{"order", "tidemesh chair title Flooded", "chair show --json", "Flooded"},
                    Item{"lock", "tidemesh chair door locked", "chair show --json", "locked"},
                    Item{"close", "tidemesh chair close-vote", "vote --json", "closed"},
                    Item{"ballot-by-api", R"({"do":"vote","choice":"South"})", "vote --json", "[0,1]"},
                    Item{"caption-by-api", R"({"do":"caption","text":"Flooded"})", "transcript", "Flooded"},
                    Item{"order-by-api", R"({"do":"title","text":"Flooded"})", "chair show --json",
                         "Flooded"},
                    Item{"link-by-api", R"({"do":"new_link","now":true})", "invite 2>&1",
                         "a chair has replaced the link"},
                    Item{"close-by-api", R"({"do":"close_vote"})", "vote --json", "closed"}));

TEST_F(Confirmed, SoIsTheBallotOfACaller) {
  ASSERT_NO_FATAL_FAILURE(gather(4));
  Client bridge = nodes.front().connect();
  api::GuestState caller;
  api::GuestPast past;
  const auto comes_to = [&](const auto& condition) {
    return eventually([&] {
      while (const std::optional<api::Notice> notice = bridge.wait(10ms).value()) {
        if (const auto* state = std::get_if<api::GuestState>(&*notice)) caller = *state;
        if (const auto* news = std::get_if<api::GuestPast>(&*notice)) past = *news;
      }
      return condition();
    });
  };
  bridge.send(api::SetGuest{1, Seed{1}, false, "Caller"});
  ASSERT_TRUE(
      comes_to([&] { return caller.standing == api::GuestStanding::admitted && caller.question != 0; }));
  bridge.send(api::GuestVote{1, caller.question, 2});
  ASSERT_TRUE(comes_to([&] { return caller.counted == 2; }));
  ASSERT_EQ(past.few_copies, 0U);
  expect_on_each_other_disk("vote --json", "[0,1]");
}

TEST_F(Confirmed, ByFewerThanThreeIsSaidToBeSo) {
  ASSERT_NO_FATAL_FAILURE(gather(3));
  const auto expect_copies = [&](int copies, const char* words) {
    for (const char* command :
         {"tidemesh vote South", "echo Hello | tidemesh caption", "tidemesh chair title Storm"}) {
      const Outcome outcome = at_first(command);
      EXPECT_EQ(outcome.exit_code, 0);
      EXPECT_THAT(outcome.out + outcome.err, HasSubstr(words)) << command;
    }
    const Json state = Json::parse(at_first("tidemesh chair show --json").out);
    EXPECT_EQ(state.value("order_copies", -1), copies);
    EXPECT_EQ(state.value("caption_copies", -1), copies);
    EXPECT_EQ(state["votes"][0]["own"].value("copies", -1), copies);
  };
  expect_copies(2, "two other members");
  nodes.pop_back();
  expect_copies(1, "one other member");
  nodes.pop_back();
  expect_copies(0, "o other member");
}

}  // namespace
}  // namespace tidemesh
