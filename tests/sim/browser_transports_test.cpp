#include <gtest/gtest.h>

#include "base/random.h"
#include "sim/browser_sctp.h"
#include "sim/tcp_stream.h"

namespace tidemesh::lab {
namespace {

constexpr Instant kStart{1h};
constexpr Duration kStep = 100us;

// One direction of a path.
struct Way {
  void send(Instant now, ByteView packet) {
    if (!random.chance(loss)) packets.emplace_back(now + delay, Bytes{packet.begin(), packet.end()});
  }
  void deliver(Instant now, const auto& take) {
    for (; !packets.empty() && packets.front().first <= now; packets.pop_front())
      take(packets.front().second);
  }

  Duration delay;
  double loss;
  Random random;
  std::deque<std::pair<Instant, Bytes>> packets;
};

// Of 4 Mbit/s in messages that are not sent again, nor offered while 16 kB wait.
double share_that_a_browser_delivers(Duration rtt, double loss, bool is_forgiven = false) {
  BrowserSctp browser{7};
  webrtc::Sctp node{9};
  Way up{rtt / 2, loss, Random{1}}, down{rtt / 2, loss, Random{2}};
  browser.connect();
  double offered = 0, delivered = 0;
  for (Instant now = kStart; now < kStart + 60s; now += kStep) {
    up.deliver(now, [&](ByteView packet) { node.handle_packet(now, packet); });
    down.deliver(now, [&](ByteView packet) { browser.handle_packet(now, packet); });
    if (is_forgiven && node.is_open()) node.forgive_losses();
    while (node.poll_message()) ++delivered;
    if (browser.is_open() && (now - kStart) % 2200us == 0s) {
      ++offered;
      if (browser.buffered_bytes() <= 16 << 10) browser.send({1, Bytes(1100), now + 150ms});
    }
    for (Bytes packet; !(packet = browser.poll_packet(now)).empty();) up.send(now, packet);
    for (Bytes packet; !(packet = node.poll_packet(now)).empty();) down.send(now, packet);
  }
  return delivered / offered;
}

// Chromium and Firefox delivered 100%, 66 to 77%, and 39 to 42%: see journal/real-guests-in-the-lab.md.
TEST(BrowserSctp, ItsWindowCollapsesUnderLossAsARealBrowsersDoes) {
  EXPECT_GT(share_that_a_browser_delivers(20ms, 0), 0.995);
  EXPECT_NEAR(share_that_a_browser_delivers(20ms, 0.02), 0.72, 0.06);
  EXPECT_NEAR(share_that_a_browser_delivers(40ms, 0.02), 0.40, 0.04);
}

TEST(BrowserSctp, ItsWindowStaysOpenWhileItsLossesAreForgiven) {
  EXPECT_NEAR(share_that_a_browser_delivers(60ms, 0.02, true), 0.98, 0.005);
}

// Its sender always has more. Expects every packet, in order.
double mbits_over_tcp(Duration rtt, double loss) {
  TcpStream guest{TcpStream::Role::dials}, node{TcpStream::Role::accepts};
  Way up{rtt / 2, loss, Random{1}}, down{rtt / 2, loss, Random{2}};
  size_t sent = 0, received = 0;
  for (Instant now = kStart; now < kStart + 30s; now += kStep) {
    up.deliver(now, [&](ByteView segment) { node.handle_segment(now, segment); });
    down.deliver(now, [&](ByteView segment) { guest.handle_segment(now, segment); });
    while (const auto packet = guest.poll_packet())
      EXPECT_EQ(*packet, Bytes(1000, static_cast<uint8_t>(received++)));
    while (node.has_room()) node.send(Bytes(1000, static_cast<uint8_t>(sent++)));
    for (Datagram out; guest.poll_segment(now, out);) up.send(now, out.view());
    for (Datagram out; node.poll_segment(now, out);) down.send(now, out.view());
  }
  return static_cast<double>(received) * 8 / 1000 / 30;
}

// Mathis's formula gives 2.5 Mbit/s for the second.
TEST(TcpStream, DeliversAllInOrderAtTheRateThatLossLeavesTcp) {
  EXPECT_GT(mbits_over_tcp(40ms, 0), 12);
  EXPECT_NEAR(mbits_over_tcp(40ms, 0.02), 2.5, 0.5);
}

TEST(TcpStream, DialsAgainWhenTheOtherEndNoLongerKnowsIt) {
  TcpStream guest{TcpStream::Role::dials};
  Instant now = kStart;
  for (const uint8_t address : {1, 2}) {
    TcpStream node{TcpStream::Role::accepts};
    for (const Instant end = now + 100ms; now < end; now += 10ms) {
      guest.send(Bytes{address});
      for (Datagram out; guest.poll_segment(now, out);) node.handle_segment(now, out.view());
      for (Datagram out; node.poll_segment(now, out);) guest.handle_segment(now, out.view());
    }
    EXPECT_EQ(node.poll_packet(), Bytes{address});
  }
}

}  // namespace
}  // namespace tidemesh::lab
