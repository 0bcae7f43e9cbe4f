#include "daemon/guest_tcp.h"

#include <gtest/gtest.h>

#include <boost/asio/write.hpp>
#include <list>

namespace tidemesh {
namespace {

using Tcp = asio::ip::tcp;

TEST(GuestsByTcp, OneThatHasYetToSpeakOutlastsAStrangersConnections) {
  asio::io_context io;
  const auto loopback = [](uint32_t host) { return asio::ip::address_v4{0x7f000000 + host}; };
  // Bound but not listening, so that nobody else is given the port.
  Tcp::socket reserved{io, Tcp::v4()};
  reserved.set_option(Tcp::socket::reuse_address{true});
  reserved.bind({loopback(1), 0});
  const Tcp::endpoint door = reserved.local_endpoint();
  bool heard = false;
  const GuestTcp tcp{io,
                     Address::v4(loopback(1).to_uint(), door.port()),
                     {.on_packet = [&](const Address&, ByteView) { heard = true; },
                      .on_room = [] {},
                      .is_known = [](const Address&) { return false; },
                      .is_proven = [](const Address&) { return false; }}};

  std::list<Tcp::socket> sockets;
  for (int i = 0; i < 300; ++i) {
    sockets.emplace_back(io, Tcp::endpoint{loopback(i == 0 ? 2 : 3), 0}).connect(door);
    io.run_one_for(5s);
    io.poll();
  }
  asio::write(sockets.front(), asio::buffer(Bytes{0, 1, 0}));
  while (!heard && io.run_one_for(5s) > 0) continue;
  EXPECT_TRUE(heard);
}

}  // namespace
}  // namespace tidemesh
