#include "client/client.h"

#include <gmock/gmock.h>
#include <sys/socket.h>

namespace tidemesh {
namespace {

using testing::HasSubstr;

// A client whose node and clock are played by the test.
class ClientTest : public testing::Test {
 protected:
  ClientTest() {
    int ends[2];
    socketpair(AF_UNIX, SOCK_STREAM, 0, ends);
    node = Fd{ends[0]};
    client.emplace(Fd{ends[1]}, [this] { return now; });
  }

  void node_says(const api::Notice& notice) {
    Bytes bytes;
    api::encode(notice, bytes);
    ASSERT_EQ(write(node.get(), bytes.data(), bytes.size()), std::ssize(bytes));
  }

  static api::Frame frame(FrameNumber number, Instant play_by) {
    return {{.stream = StreamId{6}, .number = number, .play_by = play_by, .data = {1, 2, 3}}};
  }

  Instant now{100s};
  Fd node;
  std::optional<Client> client;
};

TEST_F(ClientTest, AFrameThatWaitedInTheLibraryPastItsTimeIsMissedNotPlayed) {
  node_says(frame(7, now + 10ms));
  node_says(frame(8, now + 10ms));
  ASSERT_TRUE(client->pump());

  now += 10ms;
  const auto played = std::get<api::Frame>(client->next().value());
  EXPECT_EQ(played.read_at, now);
  EXPECT_EQ(played.data, (Bytes{1, 2, 3}));

  now += 1us;
  const auto missed = std::get<MissedFrames>(client->next().value());
  EXPECT_EQ(missed.first, 8u);
  EXPECT_EQ(missed.last, 8u);
}

TEST_F(ClientTest, FramesPassedOverByAQuestionAreKeptAndJudgedWhenTaken) {
  node_says(frame(1, now + 10ms));
  node_says(frame(2, now + 50ms));
  node_says(api::InvitationText{"come in"});
  EXPECT_EQ(client->ask<api::InvitationText>(api::GetInvitation{}).value().text, "come in");

  now += 20ms;
  EXPECT_EQ(std::get<MissedFrames>(client->next().value()).first, 1u);
  EXPECT_EQ(std::get<api::Frame>(client->next().value()).number, 2u);
  EXPECT_FALSE(client->next());
}

TEST_F(ClientTest, ARefusedQuestionIsAnError) {
  node_says(api::Refused{api::type_of(api::GetStatus{}), "not now"});
  EXPECT_EQ(client->ask<Status>(api::GetStatus{}).error().message, "not now");
}

TEST_F(ClientTest, AQuestionIsNeverGivenTheAnswerToAnEarlierOne) {
  const api::Act act{"{}"};
  ASSERT_FALSE(client->ask<api::Done>(act, 0s));
  node_says(api::Done{"late"});
  node_says(api::Refused{api::type_of(act), "second"});
  const Result<api::Done> second = client->ask<api::Done>(act);
  ASSERT_FALSE(second);
  EXPECT_EQ(second.error().message, "second");

  // Nor to one that was only sent. Those answers come as notices.
  ASSERT_TRUE(client->send(act));
  node_says(api::Refused{api::type_of(act), "third"});
  node_says(api::Done{"fourth"});
  EXPECT_EQ(client->ask<api::Done>(act).value().json, "fourth");
  EXPECT_EQ(std::get<api::Done>(client->next().value()).json, "late");
  EXPECT_EQ(std::get<api::Refused>(client->next().value()).reason, "third");

  ASSERT_TRUE(client->send(act));
  node_says(api::Done{"fifth"});
  node_says(api::Refused{api::type_of(api::Leave{}), "unsaved"});
  EXPECT_FALSE(client->ask<api::Done>(api::Leave{}));
}

TEST_F(ClientTest, PublishingToAStalledNodeFailsRatherThanBlocksOrGrows) {
  const Bytes data(kMaxFrameBytes);
  int taken = 0;
  while (taken < 100 && client->publish(Track::video, {}, data)) ++taken;
  EXPECT_LT(taken, 100);
  EXPECT_TRUE(client->wants_write());
}

TEST_F(ClientTest, ANodesLastWordsComeBeforeTheNewsThatItIsGone) {
  node_says(TargetRate{Rate::from_kbps(300)});
  node = Fd{};
  EXPECT_TRUE(std::holds_alternative<TargetRate>(client->wait(1s).value().value()));
  EXPECT_THAT(client->wait(1s).error().message, HasSubstr("has stopped"));
}

TEST(Client, SaysWhatToDoWhenNoNodeRuns) {
  EXPECT_THAT(Client::connect("/nonexistent/api.sock").error().message, HasSubstr("tidemesh join"));
}

}  // namespace
}  // namespace tidemesh
