#include "session/guest_chair.h"

#include "node/guests_rig.h"

namespace tidemesh::test {
namespace {

class AGuestWhoChairs : public Guests {
 protected:
  using Request = GuestChair::Request;
  struct Reply {
    std::vector<Bytes> pieces;
    std::optional<std::string> refusal;  // empty if it is done, and nothing until it is over
  };

  AGuestWhoChairs() { run_for(2s); }

  Reply take_reply() {
    Reply reply;
    while (const std::optional<Bytes> answer = desk.poll_answer(now)) {
      const Bytes body{answer->begin() + 5, answer->end()};
      if (GuestChair::Answer{(*answer)[4]} == GuestChair::Answer::piece) {
        reply.pieces.push_back(body);
      } else {
        reply.refusal.emplace(body.begin(), body.end());
      }
    }
    return reply;
  }
  Reply ask(Request kind, ByteView fields) {
    Bytes request{0, 0, 0, 0, static_cast<uint8_t>(kind)};
    Writer{request}.bytes(fields);
    desk.handle(now, deputy.identity.id(), request);
    return take_reply();
  }
  Reply draft(std::string_view action) {
    Bytes fields(sizeof(PeerId) + action.size(), 7);
    std::ranges::copy(action, fields.begin() + sizeof(PeerId));
    return ask(Request::draft, fields);
  }
  Reply sign(const Reply& drafts, const Identity& signer) {
    Bytes signatures;
    for (const Bytes& piece : drafts.pieces) {
      Bytes message;
      Writer{message}.bytes(chair().meeting().log().key());
      Writer{message}.bytes(piece);
      Writer{signatures}.bytes(signer.sign(message));
    }
    return ask(Request::signatures, signatures);
  }

  Guest& deputy = add(1);
  Guest& other = add(2);
  std::optional<Result<std::string>> minutes;
  // NOLINTNEXTLINE(bugprone-unchecked-optional-access): all have started
  GuestChair desk{nodes[1].value().meeting(),
                  [this](const MinutesRequest&) { return [this](Instant) { return minutes; }; }};
};

TEST_F(AGuestWhoChairs, LocksTheDoorWithEverybodyInsideAndHearsOfItOnlyOnceOthersHoldTheOrder) {
  order(Verb::appoint, deputy);
  EXPECT_TRUE(contains(chair().insides().mesh.guests(), deputy.identity.id(), &Member::id));
  EXPECT_EQ(sign(draft(R"({"do":"door","door":"locked"})"), deputy.identity).refusal, std::nullopt);
  for (int second = 0; second < 12; ++second) {
    run_for(1s);
    for (std::optional<Node>& node : nodes) {
      if (node) node->meeting().confirm_saved(node->meeting().take_unsaved().version);
    }
  }
  EXPECT_EQ(take_reply().refusal, "");
  const meeting::Meeting& meeting = chair().meeting();
  EXPECT_EQ(meeting.standing(other.identity.id()), meeting::Standing::admitted);
  for (const std::optional<Node>& node : nodes)
    EXPECT_TRUE(node && meeting.standing(node->id()) == meeting::Standing::admitted);
  EXPECT_EQ(meeting.standing(add(2).identity.id()), meeting::Standing::locked_out);
}

TEST_F(AGuestWhoChairs, HasNoPowerBeforeItsAppointmentOrAfterItsDismissal) {
  const std::string refusal = "only a chair can do that; ask the organiser";
  constexpr std::string_view kMuteAll = R"({"do":"mute","all":true})";
  EXPECT_EQ(draft(kMuteAll).refusal, refusal);
  EXPECT_EQ(ask(Request::attendance, {}).refusal, refusal);
  order(Verb::appoint, deputy);
  EXPECT_EQ(draft(R"({"do":"appoint","who":"x"})").refusal, "only the organiser can do that");
  EXPECT_EQ(draft(R"({"do":"export_key"})").refusal, "that is no order");
  EXPECT_EQ(sign(draft(kMuteAll), other.identity).refusal, "that is not signed by its author");
  const Reply drafted = draft(kMuteAll);
  ASSERT_EQ(drafted.pieces.size(), 1U);
  order(Verb::dismiss, deputy);
  EXPECT_EQ(sign(drafted, deputy.identity).refusal, refusal);
  run_for(1s);
  EXPECT_FALSE(chair().meeting().view(now).all_muted);
}

TEST_F(AGuestWhoChairs, GetsTheMinutesOnlyIfItStillChairsWhenTheyAreMade) {
  constexpr std::string_view kAction = R"({"do":"minutes"})";
  const Bytes action{kAction.begin(), kAction.end()};
  order(Verb::appoint, deputy);
  EXPECT_NE(ask(Request::minutes, ByteView{action}.first(5)).refusal.value_or(""), "");
  EXPECT_EQ(ask(Request::minutes, action).refusal, std::nullopt);
  minutes = std::string(3000, 'x');
  const Reply reply = take_reply();
  EXPECT_EQ(reply.refusal, "");
  EXPECT_EQ(std::ranges::count(reply.pieces | std::views::join, 'x'), 3000);

  minutes.reset();
  EXPECT_EQ(ask(Request::minutes, action).refusal, std::nullopt);
  order(Verb::dismiss, deputy);
  minutes = "secret";
  const Reply late = take_reply();
  EXPECT_EQ(late.refusal, "only a chair can do that; ask the organiser");
  EXPECT_TRUE(late.pieces.empty());
}

}  // namespace
}  // namespace tidemesh::test
