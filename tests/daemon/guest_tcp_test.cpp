#include "daemon/guest_tcp.h"

#include <gtest/gtest.h>

#include <boost/asio/write.hpp>
#include <list>

#include "base/crowding.h"

namespace tidemesh {
namespace {

using Tcp = asio::ip::tcp;

constexpr uint32_t kGuest = 0x1002;  // 127.0.16.2

// The stranger takes turns with so many neighbouring addresses.
bool guest_outlasts_stranger_with(uint32_t addresses) {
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
  for (uint32_t i = 0; i < 300; ++i) {
    sockets.emplace_back(io, Tcp::endpoint{loopback(i == 0 ? kGuest : 3 + i % addresses), 0}).connect(door);
    io.run_one_for(5s);
    io.poll();
  }
  asio::write(sockets.front(), asio::buffer(Bytes{0, 1, 0}));
  while (!heard && io.run_one_for(5s) > 0) continue;
  return heard;
}

TEST(GuestsByTcp, OneThatHasYetToSpeakOutlastsAStrangersConnections) {
  EXPECT_TRUE(guest_outlasts_stranger_with(1));
}

TEST(GuestsByTcp, ThoughTheStrangerHasAnAddressForEach) { EXPECT_TRUE(guest_outlasts_stranger_with(300)); }

TEST(GuestsByTcp, AStreamOutlastsEmptyPacketsAndCarriesTheLongest) {
  asio::io_context io;
  Tcp::socket reserved{io, Tcp::v4()};
  reserved.set_option(Tcp::socket::reuse_address{true});
  reserved.bind({asio::ip::address_v4::loopback(), 0});
  std::vector<size_t> sizes;
  const GuestTcp tcp{io,
                     Address::v4(INADDR_LOOPBACK, reserved.local_endpoint().port()),
                     {.on_packet = [&](const Address&, ByteView packet) { sizes.push_back(packet.size()); },
                      .on_room = [] {},
                      .is_known = [](const Address&) { return true; },
                      .is_proven = [](const Address&) { return true; }}};
  Bytes stream{0, 0, 0xff, 0xff};
  stream.resize(stream.size() + 0xffff);
  Writer{stream}.bytes(Bytes{0, 0, 0, 1, 7});
  Tcp::socket guest{io};
  guest.connect(reserved.local_endpoint());
  asio::async_write(guest, asio::buffer(stream), [](ErrorCode, size_t) {});
  while (sizes.size() < 2 && io.run_one_for(5s) > 0) continue;
  EXPECT_EQ(sizes, (std::vector<size_t>{0xffff, 1}));
}

TEST(GuestsByTcp, AStreamOfNothingButEmptyPacketsIsClosed) {
  asio::io_context io;
  Tcp::socket reserved{io, Tcp::v4()};
  reserved.set_option(Tcp::socket::reuse_address{true});
  reserved.bind({asio::ip::address_v4::loopback(), 0});
  const GuestTcp tcp{io, Address::v4(INADDR_LOOPBACK, reserved.local_endpoint().port()), {}};
  Tcp::socket stranger{io};
  stranger.connect(reserved.local_endpoint());
  asio::write(stranger, asio::buffer(Bytes(1000)));
  bool is_closed = false;
  stranger.async_wait(Tcp::socket::wait_read, [&](ErrorCode) { is_closed = true; });
  while (!is_closed && io.run_one_for(5s) > 0) continue;
  EXPECT_TRUE(is_closed);
}

TEST(GuestsByTcp, AHomesManyNetworksOfIpv6AreMoreCrowdedThanAnOfficeNextDoor) {
  Crowding crowding;
  Address home = Address::parse("[2001:db8:0:100::1]:1").value();
  for (; home.ip[7] < 250; ++home.ip[7]) crowding.add(home);
  --home.ip[7];
  Address office = Address::parse("[2001:db8:0:200::1]:1").value();
  for (; office.port < 6; ++office.port) crowding.add(office);
  EXPECT_GT(crowding.around(home), crowding.around(office));
}

}  // namespace
}  // namespace tidemesh
