#include "daemon/node_loop.h"

#include <gtest/gtest.h>

#include <boost/asio/post.hpp>

#include "daemon/api/api_session.h"
#include "daemon/meeting_choice.h"
#include "platform/clock.h"

namespace tidemesh {
namespace {

// A connection that has more to read whenever it has been read, as that of a client or of a guest can.
TEST(NodeLoop, TakesItsTurnsThoughAConnectionNeverPauses) {
  asio::io_context io;
  NodeLoop loop{io,
                UdpSocket::open(Address::parse("127.0.0.1:0").value()).value(),
                {.identity = {1}, .entropy = Seed{2}},
                2ms};
  const Instant give_up_at = host_now() + 20s;
  const std::function<void()> read = [&] {
    loop.turn_soon();
    if (host_now() < give_up_at) asio::post(io, read);
  };
  int turns = 0;
  loop.run([&](Instant) {
    if (++turns == 1) read();
    if (turns == 10) loop.leave();
  });
  EXPECT_LT(host_now(), give_up_at);
}

// Its machine has slept for an hour since it read the date, and only the wall clock shows that.
class JustWoken : public testing::Test {
 protected:
  // A reading is dropped if the core was taken away in the middle of it.
  static constexpr int kTries = 5;
  bool knows_the_date() { return loop.node().meeting().next_stamp(host_now()) >= woke_at; }

  const meeting::Date woke_at = wall_clock();
  asio::io_context io;
  NodeLoop loop{io,
                UdpSocket::open(Address::parse("127.0.0.1:0").value()).value(),
                {.identity = {1}, .entropy = Seed{2}, .meeting = {.date = woke_at - meeting::kHour}},
                2ms};
};

TEST_F(JustWoken, ANodeReadsTheDateInItsNextTurn) {
  int turns = 0;
  loop.run([&](Instant) {
    if (++turns == kTries) loop.leave();
  });
  EXPECT_TRUE(knows_the_date());
}

TEST_F(JustWoken, AndBeforeARequestThatComesSooner) {
  ApiSession session{loop.hub(), [] {}};
  Bytes requests;
  api::encode(api::Hello{}, requests);
  for (int tries = 0; tries < kTries; ++tries)
    api::encode(api::Act{R"({"do":"say","text":"Hello"})"}, requests);
  session.feed(requests);
  EXPECT_TRUE(knows_the_date());
}

// Frames and invitations wait for that.
TEST_F(JustWoken, AndBeforeItSaysWhetherItHasCaughtUp) {
  for (int tries = 0; tries < kTries; ++tries) std::ignore = loop.hub().check_caught_up();
  EXPECT_TRUE(knows_the_date());
}

}  // namespace
}  // namespace tidemesh
