#include "session/guest_session.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "meeting/history_rig.h"
#include "node/guests_rig.h"

namespace tidemesh {
namespace {

TEST(GuestSession, AGuestCannotUseItsHostsNodeNameOrLink) {
  const Seed organiser_key{1};
  const Seed secret = meeting::secret_of(organiser_key);
  Instant now{10s};
  Node node{{.identity = {1},
             .entropy = Seed{2},
             .invitation = {secret},
             .cap = Rate::from_kbps(10'000),
             .meeting = {.organiser_key = organiser_key},
             .most_guests = 1},
            now};
  node.set_name(now, "Ada");
  for (const Instant end = now + 3s; now < end; now += 10ms) node.handle_timeout(now);
  test::Visitor visitor{secret, 1};
  visitor.send(now, visitor.greet(now, node));
  ASSERT_TRUE(node.guests().member(visitor.id));

  Outline outline;
  GuestSession session{node, outline, visitor.id};
  const auto ask = [&](const api::Request& request) {
    Bytes bytes;
    api::encode(request, bytes);
    session.handle(now, bytes);
  };
  ask(api::FollowMeeting{});
  ASSERT_FALSE(session.poll(now).empty());
  ask(api::SetName{"Eve"});
  ask(api::Act{R"({"do": "title", "text": "Mine"})"});
  ask(api::GetInvitation{});
  ask(api::GetAttendance{});
  ask(api::Leave{});
  EXPECT_EQ(session.poll(now), Bytes{});
  EXPECT_EQ(node.insides().mesh.self().name, "Ada");
  EXPECT_TRUE(node.meeting().log().all<meeting::Title>().empty());
}

class AGuestWhoComesToALongChat : public test::Guests {
 protected:
  static constexpr size_t kMessages = 1100;

  void SetUp() override {
    const meeting::Date said = chair().meeting().members_date();
    const Identity authors[] = {Identity{Seed{1, 9}}, Identity{Seed{2, 9}}};
    for (size_t at = 0; at < kMessages; ++at) {
      const meeting::Chat message{1, "", std::string(900, static_cast<char>('a' + at % 26))};
      for (std::optional<Node>& node : nodes) {
        meeting::Meeting& own = node->meeting();
        give(own, meeting::Entry::sign(authors[at % 2], own.log().key(), at + 1, message));
      }
    }
    for (std::optional<Node>& node : nodes) node->meeting().set_date(now, said + age);
    run_for(10s);
    ASSERT_TRUE(nodes[1]->meeting().view(now).chat_complete);
    const guest::GuestId id = add(1).id;
    guest_key = nodes[1]->guests().member(id)->id;
    session.emplace(*nodes[1], outline, id);
    ask(api::FollowMeeting{});
  }

  void ask_for(size_t count) { ask(api::Browse{fmt::format(R"({{"messages": {}}})", count)}); }
  void ask(const api::Request& request) {
    Bytes bytes;
    api::encode(request, bytes);
    session->handle(now, bytes);
  }

  // As the page does.
  void listen(Duration time) {
    for (const Instant end = now + time; now < end; run_for(20ms)) {
      const Bytes news = session->poll(now);
      for (Reader all{news}; !all.empty();) {
        Reader in{all.bytes(all.u32())};
        const uint8_t type = in.u8();
        const uint32_t front = in.u32(), back = in.u32();
        Bytes& last = told[type];
        last.erase(last.begin() + front, last.end() - back);
        last.insert(last.begin() + front, in.rest().begin(), in.rest().end());
        if (type == api::Notice{api::MeetingState{}}.index() + 1) state = nlohmann::json::parse(last);
        if (type == api::Notice{api::Chat{}}.index() + 1) messages += nlohmann::json::parse(last).size();
      }
    }
  }

  meeting::Date age = 0;  // of the chat
  PeerId guest_key;
  Outline outline;
  std::optional<GuestSession> session;
  std::map<uint8_t, Bytes> told;
  nlohmann::json state;
  size_t messages = 0;
};

TEST_F(AGuestWhoComesToALongChat, IsToldOfEachChangeWithinASecondMeanwhile) {
  ask_for(kMessages);
  for (int turn = 0; turn < 20; ++turn) {
    const std::string title = std::to_string(turn);
    ASSERT_TRUE(chair().meeting().act(now, {.verb = test::Verb::title, .text = title}));
    listen(1s);
    ASSERT_EQ(state["title"], title);
  }
}

struct AGuestWhoMissedALongChat : AGuestWhoComesToALongChat {
  AGuestWhoMissedALongChat() { age = meeting::kDay; }
};

TEST_F(AGuestWhoMissedALongChat, IsGivenOnlyTodaysMessagesUntilAChairAdmitsIt) {
  ASSERT_TRUE(chair().meeting().act(now, {.text = "Today"}));
  listen(5s);
  EXPECT_EQ(messages, 1);
  EXPECT_EQ(state["chat_of_own_calls"], true);
  EXPECT_EQ(state["chat_complete"], true);
  EXPECT_EQ(state["chat_trimmed"], false);

  ASSERT_TRUE(chair().meeting().act(now, {test::Verb::admit, guest_key.to_string()}));
  listen(5s);
  EXPECT_GT(messages, Browsing::kUsualMessages);
  EXPECT_EQ(state["chat_of_own_calls"], false);
}

// Without that its host can put any words into any member's mouth.
TEST_F(AGuestWhoComesToALongChat, DISABLED_IsGivenTheSignatureOfEachMessage) {
  listen(5s);
  const Bytes& latest = told.at(api::Notice{api::Chat{}}.index() + 1);
  for (const nlohmann::json& message : nlohmann::json::parse(latest))
    ASSERT_TRUE(message.contains("signature"));
}

TEST_F(AGuestWhoComesToALongChat, IsToldThatItIsCompleteOnlyOnceItHasItAll) {
  ask_for(kMessages);
  for (const Instant end = now + 40s; now < end && state["chat_complete"] != true;) listen(20ms);
  EXPECT_EQ(state["chat_complete"], true);
  EXPECT_EQ(messages, kMessages);
}

TEST_F(AGuestWhoComesToALongChat, IsGivenTheLatestPageAndEachEarlierOneOnce) {
  listen(5s);
  EXPECT_EQ(messages, Browsing::kUsualMessages);
  EXPECT_EQ(state["chat_complete"], true);
  for (const size_t count : {size_t{400}, kMessages}) {
    EXPECT_EQ(state["chat_trimmed"], true);
    ask_for(count);
    for (const Instant end = now + 30s; now < end && messages < count;) listen(1s);
    listen(1s);
    EXPECT_EQ(messages, count);
  }
  EXPECT_EQ(state["chat_trimmed"], false);
}

}  // namespace
}  // namespace tidemesh
