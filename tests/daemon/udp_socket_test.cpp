#include "platform/udp_socket.h"

#include <netinet/in.h>

#include "daemon/interfaces.h"
#include "daemon/namespaces.h"
#include "platform/linux/arrival_clock.h"
#include "platform/sockets.h"

namespace tidemesh {
namespace {

Address at(std::string_view text) { return Address::parse(text).value(); }

TEST(ArrivalClock, ADatagramThatWaitedThroughAPauseKeepsItsArrivalTime) {
  ArrivalClock clock;
  clock.after_read(1000s, Instant{5s}, true);
  clock.after_read(1010s, Instant{15s}, true);
  EXPECT_EQ(clock.arrival(1001s), Instant{6s});
}

TEST(ArrivalClock, ASteppedWallClockNeverMakesAnArrivalEarly) {
  for (const Duration step : {-1h + 0us, -5ms + 0us, 5ms + 0us, 1h + 0us}) {
    ArrivalClock clock;
    clock.after_read(1000s, Instant{5s}, true);
    // Stamped at 6 s, before the step, and more than one read can take.
    clock.after_read(1002s + step, Instant{7s}, false);
    EXPECT_GE(clock.arrival(1001s), Instant{6s});
    clock.after_read(1002s + step, Instant{7s}, true);
    EXPECT_GE(clock.arrival(1001s), Instant{6s});
    EXPECT_LE(clock.arrival(1001s), Instant{7s});

    clock.after_read(1004s + step, Instant{9s}, true);
    EXPECT_EQ(clock.arrival(1003s + step), Instant{8s});
  }
}

TEST(ArrivalClock, ASlewedWallClockMakesAnArrivalLateByNoMoreThanItHasGained) {
  for (const Duration gained : {-5ms, 5ms}) {
    ArrivalClock clock;
    clock.after_read(1000s, Instant{5s}, true);
    clock.after_read(1010s + gained, Instant{15s}, true, gained);
    EXPECT_GE(clock.arrival(1001s + gained / 10), Instant{6s});
    EXPECT_LE(clock.arrival(1001s + gained / 10), Instant{6s + 5ms});
  }
}

TEST(UdpSocket, CanSendFromAnotherPortAtItsOwnAddress) {
  UdpSocket sender = UdpSocket::open(at("127.0.0.2:0")).value();
  UdpSocket receiver = UdpSocket::open(at("127.0.0.1:0")).value();
  sender.send_from_fresh_port({.to = receiver.bound(), .size = 3, .bytes = {}});
  std::array awaited{Awaited{receiver.fd()}};
  wait_for(awaited, 10s);
  const std::span<const UdpSocket::Arrival> arrivals = receiver.receive();
  ASSERT_EQ(arrivals.size(), 1u);
  EXPECT_EQ(arrivals[0].from.ip, sender.bound().ip);
  EXPECT_NE(arrivals[0].from.port, sender.bound().port);
}

TEST(UdpSocket, AnUnreachablePeerCostsTheRestOfABatchNothing) {
  UdpSocket sender = UdpSocket::open(at("127.0.0.1:0")).value();
  UdpSocket receiver = UdpSocket::open(at("127.0.0.1:0")).value();
  const Instant before = host_now();
  sender.send(std::vector<Datagram>{{receiver.bound(), 1, {1}},
                                    {at("127.0.0.1:0"), 1, {2}},
                                    {at("[::1]:9"), 1, {3}},
                                    {receiver.bound(), 1, {4}}});

  Bytes received;
  ASSERT_TRUE(eventually([&] {
    for (const UdpSocket::Arrival& arrival : receiver.receive()) {
      EXPECT_EQ(arrival.from, sender.bound());
      EXPECT_GE(arrival.at, before - 2us);  // each of the readings is cut to a microsecond
      received.push_back(arrival.bytes[0]);
    }
    return received.size() >= 2;
  }));
  EXPECT_EQ(received, (Bytes{1, 4}));
}

TEST(UdpSocket, AFullDatagramStillCrossesANarrowPath) {
  if (const Result<> entered = enter_own_namespaces(); !entered) GTEST_SKIP() << entered.error().message;
  ASSERT_EQ(run("ip link set lo mtu 1280").exit_code, 0);
  UdpSocket socket = UdpSocket::open(std::nullopt).value();
  socket.send(std::vector<Datagram>{{Address::v4(INADDR_LOOPBACK, socket.bound().port), kMaxDatagramBytes}});
  EXPECT_TRUE(eventually([&] {
    const auto arrivals = socket.receive();
    return !arrivals.empty() && arrivals.front().bytes.size() == kMaxDatagramBytes;
  }));
}

TEST(UdpSocket, GoesOnAnsweringWhenTheAddressThatWasAskedHasGone) {
  if (const Result<> entered = enter_own_namespaces(); !entered) GTEST_SKIP() << entered.error().message;
  ASSERT_EQ(run("ip address add 192.0.2.1/32 dev lo && ip address add 192.0.2.9/32 dev lo").exit_code, 0);
  UdpSocket host = UdpSocket::open(at("[::]:7400")).value();
  UdpSocket peer = UdpSocket::open(at("192.0.2.1:7401")).value();
  const auto sender_at = [](UdpSocket& socket) {
    std::span<const UdpSocket::Arrival> arrivals;
    return eventually([&] { return !(arrivals = socket.receive()).empty(); }) ? arrivals[0].from : Address{};
  };
  peer.send(std::vector<Datagram>{{at("192.0.2.9:7400"), 1}});
  ASSERT_EQ(sender_at(host), peer.bound());
  host.send(std::vector<Datagram>{{peer.bound(), 1}});
  EXPECT_EQ(sender_at(peer), at("192.0.2.9:7400"));
  ASSERT_EQ(run("ip address del 192.0.2.9/32 dev lo").exit_code, 0);
  host.send(std::vector<Datagram>{{peer.bound(), 1}});
  EXPECT_EQ(sender_at(peer), at("192.0.2.1:7400"));
}

TEST(UdpSocket, ADatagramArrivesWhenTheKernelTookItNotWhenItIsRead) {
  UdpSocket socket = UdpSocket::open(at("127.0.0.1:0")).value();
  // Each round reads what the one before it sent. The kernel takes a moment to begin stamping.
  Instant sent_by = kLongAgo;
  EXPECT_TRUE(eventually([&] {
    const auto arrivals = socket.receive();
    if (!arrivals.empty() && arrivals.back().at <= sent_by) return true;
    socket.send(std::vector<Datagram>{{socket.bound(), 1, {1}}});
    sent_by = host_now();
    return false;
  }));
}

TEST(Interfaces, KnowWhichAddressesTheInternetCanReach) {
  for (const char* text : {"127.0.0.9:1", "[::1]:1", "[fe80::1]:1"})
    EXPECT_EQ(scope_of(at(text)), Scope::machine) << text;
  for (const char* text : {"10.1.2.3:1", "172.31.0.1:1", "192.168.1.1:1", "100.127.0.1:1", "[fd00::1]:1"}) {
    EXPECT_EQ(scope_of(at(text)), Scope::network) << text;
  }
  for (const char* text : {"172.32.0.1:1", "100.128.0.1:1", "[2001:db8::1]:1"})
    EXPECT_EQ(scope_of(at(text)), Scope::internet) << text;
}

}  // namespace
}  // namespace tidemesh
