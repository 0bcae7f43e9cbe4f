#include "daemon/node_loop.h"

#include <gtest/gtest.h>

#include <boost/asio/post.hpp>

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

}  // namespace
}  // namespace tidemesh
