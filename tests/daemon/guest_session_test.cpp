#include "daemon/guest_session.h"

#include <gtest/gtest.h>

#include "node/visitor.h"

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

  GuestSession session{node, visitor.id};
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

}  // namespace
}  // namespace tidemesh
