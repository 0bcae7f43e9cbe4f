#include "webrtc/endpoint.h"

#include <gtest/gtest.h>

#include "webrtc/stun.h"

namespace tidemesh::webrtc {
namespace {

const Seed kSecret{1};
const Path kHome{Address::v4(1, 1)};
const Path kElsewhere{Address::v4(2, 2)};

class AnEndpoint : public testing::Test {
 protected:
  std::vector<Endpoint::Packet> sent() {
    std::vector<Endpoint::Packet> packets;
    while (auto packet = endpoint.poll_packet(now, [](const Path&) { return true; }))
      packets.push_back(*packet);
    return packets;
  }
  void check(const Path& from, const std::string& username, const Seed& secret = kSecret) {
    endpoint.handle_packet(now, from, write_check({username}, Endpoint::password_of(secret)));
  }
  void converse(const Path& from) {
    for (int round = 0; round < 8; ++round) {
      if (dtls.is_established() && !sctp.is_open() && sctp.next_wake() > now) sctp.connect();
      const Bytes text = sctp.poll_packet(now);
      endpoint.handle_packet(now, from, text.empty() ? dtls.poll_handshake() : dtls.seal(text));
      for (const Endpoint::Packet& packet : sent()) {
        if (packet.bytes[0] < 20) continue;
        for (const Bytes& opened : dtls.open(packet.bytes)) sctp.handle_packet(now, opened);
      }
    }
  }
  Endpoint::Id connect() {
    check(kHome, "ours");
    converse(kHome);
    const Endpoint::Event opened = endpoint.poll_event().value();
    EXPECT_EQ(opened.fingerprint, own.fingerprint());
    return opened.id;
  }

  Instant now{1000s};
  Endpoint endpoint{kSecret, 1};
  Certificate own{Seed{2}};
  Dtls dtls{own, Dtls::Role::client};
  Sctp sctp{3};
};

TEST_F(AnEndpoint, ShowsTheMeetingsCertificateAndCarriesMessages) {
  connect();
  EXPECT_EQ(dtls.peer_fingerprint(), Certificate{kSecret}.fingerprint());
  sctp.send({2, {1, 2, 3}});
  converse(kHome);
  EXPECT_EQ(endpoint.poll_event().value().message.bytes, (Bytes{1, 2, 3}));
}

TEST_F(AnEndpoint, NeitherAnswersNorRemembersAStranger) {
  check(kHome, "theirs", Seed{9});
  EXPECT_FALSE(endpoint.handle_packet(now, kHome, dtls.poll_handshake()));
  EXPECT_TRUE(sent().empty());
  EXPECT_TRUE(endpoint.is_idle());
}

TEST_F(AnEndpoint, MovesAConnectionOnlyForAnAuthenticPacket) {
  const Endpoint::Id id = connect();
  const auto destination = [&] {
    sent();
    endpoint.association(id)->send({0, {1}});
    return sent().at(0).to;
  };
  check(kElsewhere, "ours");
  Bytes forged = dtls.seal(Bytes(40));
  forged.back() ^= 1;
  endpoint.handle_packet(now, kElsewhere, forged);
  ASSERT_TRUE(endpoint.association(id));
  EXPECT_EQ(destination(), kHome);
  endpoint.handle_packet(now, kElsewhere, dtls.seal(Bytes(40)));
  EXPECT_EQ(destination(), kElsewhere);
}

TEST_F(AnEndpoint, OutlastsForgedRecordsOfEveryKindAndLength) {
  const Endpoint::Id id = connect();
  for (uint8_t type = 20; type < 64; ++type) {
    for (uint8_t epoch = 0; epoch < 3; ++epoch) {
      for (uint8_t length = 1; length < 40; ++length) {
        Bytes record{type, 0xfe, 0xfd, 0, epoch, 0, 0, 0, 1, type, length, 0, length};
        record.resize(record.size() + length, 2);
        endpoint.handle_packet(now, kHome, record);
      }
    }
  }
  EXPECT_TRUE(endpoint.association(id));
}

TEST_F(AnEndpoint, KeepsItsGuestsThroughAFloodOfHalfOpenConnections) {
  const Endpoint::Id id = connect();
  for (uint16_t port = 0; port < 1000; ++port, sent()) check({Address::v4(3, port)}, std::to_string(port));
  EXPECT_TRUE(endpoint.association(id));
  now += 1min;
  endpoint.handle_timeout(now);
  EXPECT_EQ(endpoint.poll_event().value().kind, Endpoint::Event::Kind::closed);
  EXPECT_TRUE(endpoint.is_idle());
}

}  // namespace
}  // namespace tidemesh::webrtc
