#include <fmt/format.h>
#include <gtest/gtest.h>

#include "wire/greeting.h"
#include "wire/noise.h"

namespace tidemesh {
namespace {

const Bytes kPrologue{7};
const Bytes kWords{'h', 'i'};

struct Handshake : testing::Test {
  Identity ann{Seed{1}};
  Identity bob{Seed{2}};
  Noise initiator{Key{9}, kPrologue, ann.exchange_keys()};
  Noise responder{Key{9}, kPrologue, bob.exchange_keys()};
  Bytes hello = initiator.write_hello(Key{0, 3}, kWords);
};

TEST_F(Handshake, GivesBothEndsMatchingKeysAndEachOthersIdentity) {
  EXPECT_EQ(responder.read_hello(hello), kWords);
  EXPECT_EQ(initiator.read_welcome(*responder.write_welcome(Key{0, 4}, kWords)), kWords);
  EXPECT_EQ(initiator.keys().sending, responder.keys().receiving);
  EXPECT_EQ(initiator.keys().receiving, responder.keys().sending);
  EXPECT_NE(initiator.keys().sending, initiator.keys().receiving);
  EXPECT_TRUE(is_exchange_key_of(ann.id(), responder.remote_static()));
  EXPECT_TRUE(is_exchange_key_of(bob.id(), initiator.remote_static()));
  EXPECT_FALSE(is_exchange_key_of(ann.id(), initiator.remote_static()));
}

// The thief has the secret and both identities, and lacks only the two keys that were thrown away.
TEST_F(Handshake, GivesKeysThatNoLaterThiefCanMakeAgain) {
  responder.read_hello(hello);
  const Bytes welcome = *responder.write_welcome(Key{0, 4}, kWords);

  Noise as_ann{Key{9}, kPrologue, ann.exchange_keys()};
  as_ann.write_hello(Key{0, 5}, kWords);
  EXPECT_FALSE(as_ann.read_welcome(welcome));

  Noise as_bob{Key{9}, kPrologue, bob.exchange_keys()};
  ASSERT_TRUE(as_bob.read_hello(hello));
  ASSERT_TRUE(as_bob.write_welcome(Key{0, 5}, kWords));
  EXPECT_NE(as_bob.keys().sending, responder.keys().sending);
  EXPECT_NE(as_bob.keys().receiving, responder.keys().receiving);
}

TEST_F(Handshake, FailsWithoutTheMeetingsSecret) {
  EXPECT_FALSE(Noise(Key{8}, kPrologue, bob.exchange_keys()).read_hello(hello));
}

TEST_F(Handshake, AMemberCannotPassForAnother) {
  const ExchangeKeys borrowed{.secret = Key{0, 5}, .shown = ann.exchange_keys().shown};
  Noise impostor{Key{9}, kPrologue, borrowed};
  ASSERT_TRUE(responder.read_hello(impostor.write_hello(Key{0, 3}, kWords)));
  EXPECT_FALSE(impostor.read_welcome(*responder.write_welcome(Key{0, 4}, kWords)));
}

TEST_F(Handshake, NoByteOfEitherMessageCanBeChanged) {
  for (size_t i = 0; i < hello.size(); ++i) {
    Bytes altered = hello;
    altered[i] ^= 1;
    EXPECT_FALSE(Noise{responder}.read_hello(altered)) << i;
  }
  responder.read_hello(hello);
  const Bytes welcome = *responder.write_welcome(Key{0, 4}, kWords);
  for (size_t i = 0; i < welcome.size(); ++i) {
    Bytes altered = welcome;
    altered[i] ^= 1;
    EXPECT_FALSE(Noise{initiator}.read_welcome(altered)) << i;
  }
}

// The expected values are from Dissononce, an independent implementation. A last tag depends on all before
// it.
TEST(Noise, AgreesWithAnotherImplementation) {
  const auto hex = [](ByteView bytes) { return fmt::format("{:02x}", fmt::join(bytes, "")); };
  Noise initiator{Key{9}, kPrologue, ExchangeKeys::from_secret(Key{0, 1})};
  Noise responder{Key{9}, kPrologue, ExchangeKeys::from_secret(Key{0, 2})};
  const Bytes hello = initiator.write_hello(Key{0, 3}, kWords);
  responder.read_hello(hello);
  const Bytes welcome = *responder.write_welcome(Key{0, 4}, kWords);
  EXPECT_EQ(hex(ByteView{hello}.last(16)), "24cc5a8004cefe3b54e5e8ec215e9e6d");
  EXPECT_EQ(hex(ByteView{welcome}.last(16)), "364a48bbaaa932c155cd8843ab0d0545");
  EXPECT_EQ(hex(responder.keys().receiving),
            "ac40755f7743a771011f74bb1ab7293e5affae9b9c21bb427a9601fbe2fe7f96");
}

TEST(Greeting, AnAnswerIsNeverLongerThanItsKnock) {
  const GreetingSeal seal{Seed{1}};
  Datagram knock;
  Datagram answer;
  seal.seal(Knock{}, 0, knock);
  seal.seal(Answer{.seen = *Address::parse("[2001:db8::1]:9")}, 0, answer);
  EXPECT_LE(answer.size, knock.size);
}

TEST(Greeting, OpensOnlyInItsOwnMeeting) {
  Datagram knock;
  GreetingSeal{Seed{1}}.seal(Knock{RunTag{5}, RunTag{6}, Instant{-7s}}, 0, knock);
  EXPECT_FALSE(GreetingSeal{Seed{2}}.open(knock.view()));
  EXPECT_EQ(std::get<Knock>(GreetingSeal{Seed{1}}.open(knock.view())->greeting).sent_at, Instant{-7s});
}

}  // namespace
}  // namespace tidemesh
