// A node's socket at the limit that Debian sets for a user.

#include <netinet/in.h>

#include "daemon/namespaces.h"
#include "platform/overflow_watch.h"
#include "platform/udp_socket.h"

namespace tidemesh {
namespace {

using testing::HasSubstr;

constexpr int kUsualLimit = 212'992;

UdpSocket open_limited(const std::optional<Address>& address) {
  UdpSocket socket = UdpSocket::open(address).value();
  for (const int name : {SO_SNDBUF, SO_RCVBUF})
    setsockopt(socket.fd(), SOL_SOCKET, name, &kUsualLimit, sizeof kUsualLimit);
  return socket;
}

void send_many(UdpSocket& socket, const Address& to, int batches) {
  const std::vector<Datagram> batch(UdpSocket::kBatch, {to, kMaxDatagramBytes});
  for (int sent = 0; sent < batches; ++sent) socket.send(batch);
}

size_t count_arrivals(UdpSocket& socket, size_t expected, uint16_t from_port) {
  size_t count = 0;
  eventually([&] {
    for (const UdpSocket::Arrival& arrival : socket.receive())
      count += arrival.from.port == from_port ? 1 : 0;
    return count >= expected;
  });
  return count;
}

TEST(ASocketAtTheUsualLimit, ServesOtherPeersBothWaysWhileNeighboursDoNotAnswerArp) {
  if (const Result<> entered = enter_own_namespaces(); !entered) GTEST_SKIP() << entered.error().message;
  ASSERT_EQ(run("ip link add lan up type veth peer name dead; ip link set dead up; ip address add "
                "198.51.100.1/24 dev lan")
                .exit_code,
            0);
  UdpSocket node = open_limited(std::nullopt);
  const Address at = Address::v4(INADDR_LOOPBACK, node.bound().port);
  for (uint32_t neighbour = 11; neighbour < 17; ++neighbour)
    send_many(node, Address::v4(0xc6336400 + neighbour, 7400), 4);

  // Sockets that share a port would divide the senders between them.
  for (int each = 0; each < 8; ++each) {
    UdpSocket viewer = UdpSocket::open(Address::v4(INADDR_LOOPBACK, 0)).value();
    send_many(node, viewer.bound(), 1);
    ASSERT_EQ(count_arrivals(viewer, UdpSocket::kBatch, at.port), UdpSocket::kBatch);
    send_many(viewer, at, 1);
    ASSERT_EQ(count_arrivals(node, UdpSocket::kBatch, viewer.bound().port), UdpSocket::kBatch);
  }
  EXPECT_EQ(node.unsent(), 0);
  EXPECT_FALSE(UdpSocket::open(node.bound())) << "a second node must not get the port";
}

TEST(ASocketAtTheUsualLimit, TellsItsUserWhatHasOverflowedAndWhichLimitToRaise) {
  UdpSocket node = open_limited(Address::v4(INADDR_LOOPBACK, 0));
  UdpSocket camera = UdpSocket::open(Address::v4(INADDR_LOOPBACK, 0)).value();
  OverflowWatch watch{UdpSocket::kBufferBytes};
  Instant now{1s};
  send_many(camera, node.bound(), 1);
  EXPECT_FALSE(watch.poll(now, node.fd()));

  send_many(camera, node.bound(), 20);
  std::optional<std::string> words;
  ASSERT_TRUE(eventually([&] { return (words = watch.poll(now += 1s, node.fd())).has_value(); }));
  EXPECT_THAT(words.value_or(""), HasSubstr("net.core.rmem_max=4194304"));
  send_many(camera, node.bound(), 1);
  EXPECT_FALSE(watch.poll(now + 30s, node.fd()));
}

}  // namespace
}  // namespace tidemesh
