#include <gtest/gtest.h>

#include "https/consent.h"
#include "https/opening.h"
#include "https/proxy.h"

namespace tidemesh::https {
namespace {

const Seed kSecret{1};
const DoorName kDoor{"call.example.org", 443};

Address at(std::string_view text) { return Address::parse(text).value_or(Address{}); }

TEST(AnOpening, NamesAGuestsConnectionAndProvesANode) {
  const Identity node{Seed{7}};
  for (const Identity* who : {static_cast<const Identity*>(nullptr), &node}) {
    const Opening opening = write_opening(kSecret, kDoor, Key{2}, Key{3}, who);
    const Caller caller = read_opening(kSecret, kDoor, Key{2}, opening.packet).value_or(Caller{});
    EXPECT_EQ(caller.connection, opening.connection);
    EXPECT_EQ(caller.node, who ? std::optional{node.id()} : std::nullopt);
  }
}

TEST(AnOpening, IsGoodForOneMeetingOneDoorAndOneConnection) {
  const Identity node{Seed{7}};
  const Bytes packet = write_opening(kSecret, kDoor, Key{2}, Key{3}, &node).packet;
  EXPECT_FALSE(read_opening(Seed{9}, kDoor, Key{2}, packet));
  EXPECT_FALSE(read_opening(kSecret, {"other.example.org", 443}, Key{2}, packet));
  EXPECT_FALSE(read_opening(kSecret, kDoor, Key{9}, packet));
  for (size_t place = 0; place < packet.size(); ++place) {
    Bytes altered = packet;
    altered[place] ^= 1;
    EXPECT_FALSE(read_opening(kSecret, kDoor, Key{2}, altered)) << place;
  }
}

class ATunnelsPort : public testing::Test {
 protected:
  static Bytes knock(const Seed& secret = kSecret) {
    Datagram datagram;
    GreetingSeal{secret}.seal(Knock{}, 0, datagram);
    return {datagram.view().begin(), datagram.view().end()};
  }

  Instant now{1h};
  Consent consent{kSecret};
  const std::vector<Address> own{at("203.0.113.1:7400"), at("10.0.0.1:7400")};
  const Address peer = at("198.51.100.7:7400");
  const Bytes sealed = Bytes(100, 9);
};

TEST_F(ATunnelsPort, PassesOnlyGreetingsUntilAMemberHasAnswered) {
  EXPECT_FALSE(consent.lets_in(now, peer, knock()));
  EXPECT_FALSE(consent.lets_out(now, peer, knock(Seed{9}), own));
  EXPECT_TRUE(consent.lets_out(now, peer, knock(), own));
  EXPECT_FALSE(consent.lets_in(now, peer, sealed));
  EXPECT_FALSE(consent.lets_out(now, peer, sealed, own));
  EXPECT_TRUE(consent.lets_in(now, peer, knock()));
  EXPECT_TRUE(consent.lets_out(now, peer, sealed, own));
  EXPECT_TRUE(consent.lets_in(now + 20s, peer, sealed));
  EXPECT_TRUE(consent.lets_out(now + 40s, peer, sealed, own));
  EXPECT_FALSE(consent.lets_out(now + 60s, peer, sealed, own)) << "it has fallen silent";
}

TEST_F(ATunnelsPort, LeadsNowhereInsideItsOwnNetwork) {
  for (const char* text :
       {"10.0.0.2:7400", "10.0.0.1:7401", "127.0.0.1:7400", "0.0.0.0:7400", "224.0.0.9:7400", "[::1]:7400",
        "[fd00::1]:7400", "[ff02::1]:7400", "198.51.100.7:53"})
    EXPECT_FALSE(consent.lets_out(now, at(text), knock(), own)) << text;
  EXPECT_TRUE(consent.lets_out(now, own[1], knock(), own));
  EXPECT_TRUE(consent.lets_out(now, at("10.0.0.2:7400"), knock(), std::span{own}.last(1)))
      << "that meeting is held on a private network";
}

TEST_F(ATunnelsPort, SendsStrangersOnlyATrickle) {
  int passed = 0;
  for (uint32_t i = 0; i < 10'000; ++i)
    passed += consent.lets_out(now + i * 1ms, Address::v4(0x0b000000 + i, 7400), knock(), own);
  EXPECT_GT(passed, 500);
  EXPECT_LT(passed, 1200);
}

TEST(AProxy, IsReadAsOtherProgramsTakeIt) {
  const auto read = [](const char* url) { return Proxy::parse(url).value_or(Proxy{}); };
  EXPECT_EQ(read("http://proxy.example:3128/").name, (DoorName{"proxy.example", 3128}));
  EXPECT_EQ(read("10.0.0.1").name, (DoorName{"10.0.0.1", 80}));
  EXPECT_EQ(read("http://Aladdin:open%20sesame@proxy:8080").authorization,
            "Basic QWxhZGRpbjpvcGVuIHNlc2FtZQ==");
  for (const char* url : {"", "socks5://proxy:1080", "proxy:port", "proxy\r\nX: 1"})
    EXPECT_FALSE(Proxy::parse(url)) << url;
}

TEST(AnInvitation, BecomesALinkToItsFirstWebDoor) {
  Invitation invitation{.secret = kSecret};
  EXPECT_EQ(link_for(invitation.to_string()), invitation.to_string());
  for (const char* url : {"https://Call.Example.org/", "standby.example.org:8443"})
    invitation.web_doors.push_back(DoorName::parse_url(url).value_or(DoorName{}));
  const std::string word = invitation.to_string();
  EXPECT_EQ(link_for(word), "https://call.example.org/#" + word);
  EXPECT_EQ(Invitation::parse(word)->web_doors.back().url(), "https://standby.example.org:8443/");
  for (const char* url : {"http://call.example.org", "https://call.example.org/path", ""})
    EXPECT_FALSE(DoorName::parse_url(url)) << url;
}

}  // namespace
}  // namespace tidemesh::https
