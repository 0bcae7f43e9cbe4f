#include <gtest/gtest.h>

#include "mesh/greeter.h"
#include "mesh/network.h"
#include "wire/greeting.h"
#include "wire/noise.h"

namespace tidemesh::test {
namespace {

// A stranger has seen everything that was ever sent to host 0, whom host 3 keeps talking to.
struct Stranger : testing::Test {
  void SetUp() override {
    network.tap = [&](const Network::Packet& packet) {
      if (packet.to.ip == kLair.ip) bytes_to_lair += packet.bytes.size();
      if (packet.to != network[0].address) return;
      overheard.push_back(packet);
      if (races) network.inject({kLair, packet.to, packet.bytes});
    };
    network.loss = 0;  // or the copy of a lost datagram would rightly be taken in
    gather(network, 12, 2, 1s);
    network[3].wants = {0};
    network[0].wants = {3};
    network.run_for(3s);

    network[0].talks = network[3].talks = true;
    network.run_for(1s);
  }

  void flood_for_a_second(const std::function<Network::Packet()>& make) {
    for (int i = 0; i < 5000; ++i) network.inject(make(), i * 200us);
    network.run_for(1s);
  }
  Network::Packet any_overheard() { return overheard[random.below(overheard.size())]; }
  void expect_undisturbed(Duration attacked_for = 1s) {
    network[0].talks = network[3].talks = false;
    network.run_for(100ms);
    EXPECT_GE(std::min(network[0].payloads_sent, network[3].payloads_sent), (1s + attacked_for) / 20ms - 1);
    EXPECT_EQ(network[0].payloads_from[3], network[3].payloads_sent);
    EXPECT_EQ(network[3].payloads_from[0], network[0].payloads_sent);
    EXPECT_TRUE(network.everyone_knows_everyone());
    EXPECT_EQ(network[0].mesh->seen_at(), network[0].address);
  }

  const Address kLair = Address::v4(0xcb007101, 666);
  Network network;
  Random random{1};
  std::vector<Network::Packet> overheard;
  size_t bytes_to_lair = 0;
  bool races = false;
};

TEST_F(Stranger, GetsNoReplyToRubbish) {
  flood_for_a_second([&] {
    Network::Packet packet = any_overheard();
    packet.from = kLair;
    packet.bytes[random.below(packet.bytes.size())] ^= 1 + random.below(255);
    packet.bytes.resize(random.chance(0.5) ? packet.bytes.size() : random.below(1500));
    return packet;
  });
  EXPECT_EQ(bytes_to_lair, 0u);
  EXPECT_GE(network[0].counters.bad_datagrams, 4990u);
  expect_undisturbed();
}

TEST_F(Stranger, GetsATrickleForAFloodOfReplays) {
  flood_for_a_second([&] {
    Network::Packet packet = any_overheard();
    packet.from = {kLair.ip, static_cast<uint16_t>(random())};
    return packet;
  });
  EXPECT_LT(bytes_to_lair, 2000u);
  expect_undisturbed();
}

// Only a hello that the greeter passes is given to a handshake.
TEST(ACookie, LetsAHelloInOnceFromOneAddressForThreeSeconds) {
  const Seed secret{1};
  const Address home = Address::v4(1, 1), lair = Address::v4(2, 1);
  const Instant now{1000s};
  Counters counters;
  Greeter greeter{secret, RunTag{1}, Key{2}, counters};
  greeter.answer(now, Knock{RunTag{7}, kAnyRun}, home, false);
  Datagram out;
  ASSERT_TRUE(greeter.poll_transmit(now, out));
  const Cookie cookie = std::get<Answer>(GreetingSeal{secret}.open(out.view()).value().greeting).cookie;
  const auto is_let_in = [&](const Cookie& shown, uint8_t number, const Address& from, Duration after) {
    GreetingSeal{secret}.seal(Hello{RunTag{7}, Slot{}, shown, Bytes(200, number)}, 0, out);
    return greeter.open(now + after, from, out.view()).has_value();
  };
  Cookie guess = cookie;
  guess.back() ^= 1;
  EXPECT_FALSE(is_let_in(guess, 1, home, 0s));
  EXPECT_FALSE(is_let_in(cookie, 1, lair, 0s));
  EXPECT_TRUE(is_let_in(cookie, 1, home, 2900ms));
  EXPECT_FALSE(is_let_in(cookie, 1, home, 2900ms));
  EXPECT_FALSE(is_let_in(cookie, 2, home, 3s));
}

TEST(AnotherVersion, IsCountedAndToldThisOneButGetsNoCookie) {
  const Seed secret{1};
  const Address home = Address::v4(1, 1);
  const Instant now{1000s};
  for (const uint8_t version : {kWireVersion - 1, kWireVersion + 1}) {
    Counters counters;
    Greeter greeter{secret, RunTag{1}, Key{2}, counters};
    Datagram out;
    const auto open = [&](const Greeting& greeting) {
      GreetingSeal{secret}.seal(greeting, 0, out);
      return greeter.open(now, home, out.view());
    };
    EXPECT_FALSE(open(Answer{.seen = home, .version = version}));
    greeter.answer(now, std::get<Knock>(open(Knock{RunTag{7}, kAnyRun, now, version}).value().greeting), home,
                   false);
    ASSERT_TRUE(greeter.poll_transmit(now, out));
    const auto answer = std::get<Answer>(GreetingSeal{secret}.open(out.view()).value().greeting);
    EXPECT_EQ(answer.version, kWireVersion);
    EXPECT_FALSE(open(Hello{RunTag{7}, Slot{}, answer.cookie, Bytes(200)}));
    EXPECT_EQ(counters.older_version_greetings, version < kWireVersion ? 2u : 0u);
    EXPECT_EQ(counters.newer_version_greetings, version > kWireVersion ? 2u : 0u);
  }
}

Bytes knock_number(const Network& network, uint32_t number) {
  Datagram out;
  GreetingSeal{network.invitation.secret}.seal(Knock{RunTag{7}, kAnyRun, Instant{1us * number}}, 0, out);
  return {out.view().begin(), out.view().end()};
}

TEST_F(Stranger, CannotPickKnocksThatPushEachOtherOutOfMemory) {
  std::vector<Bytes> alike;
  for (uint32_t number = 0; alike.size() < 5; ++number) {
    const Bytes knock = knock_number(network, number);
    if (Reader{ByteView{knock}.last(sizeof(Mac))}.u64() % 1024 == 0) alike.push_back(knock);
  }
  size_t turn = 0;
  flood_for_a_second([&] {
    return Network::Packet{kLair, network[0].address, alike[turn++ % alike.size()]};
  });
  EXPECT_LT(bytes_to_lair, 2000u);
  expect_undisturbed();
}

TEST_F(Stranger, WithMoreKnocksThanAnybodyRemembersGetsASmallShareAndKeepsNobodyOut) {
  const Rate upload = Rate::from_kbps(2000);
  network[0].mesh->set_strength(network.clock(0), upload);
  uint32_t number = 0;
  const auto replay = [&] {
    return Network::Packet{kLair, network[0].address, knock_number(network, ++number)};
  };
  flood_for_a_second(replay);
  bytes_to_lair = 0;
  network.invitation.doors.resize(1);
  const size_t host = network.add({.nat = Reach::cone});
  flood_for_a_second(replay);
  EXPECT_LT(Rate::of(bytes_to_lair, 1s) / upload, 0.07);
  EXPECT_TRUE(network[host].mesh->settled());
}

TEST_F(Stranger, ChangesNothingByReplayingFromTheTrueAddresses) {
  flood_for_a_second([&] { return any_overheard(); });
  EXPECT_GE(network[0].counters.bad_datagrams, 4950u);
  expect_undisturbed();
}

TEST_F(Stranger, CannotStealALinkByRacingItsDatagrams) {
  races = true;
  network.run_for(5s);
  expect_undisturbed(5s);
}

TEST_F(Stranger, CannotStealALinkWhenSomeOriginalsAreLost) {
  races = true;
  network.loss = 0.02;
  network.run_for(5s);
  EXPECT_GE(network[3].payloads_from[0], 0.95 * (6s / 20ms));
  EXPECT_GE(network[0].payloads_from[3], 0.95 * (6s / 20ms));
  EXPECT_EQ(network[0].mesh->seen_at(), network[0].address);
}

TEST_F(Stranger, CannotKeepANewcomerOutByRacingItsGreetings) {
  races = true;
  network.invitation.doors.resize(1);
  const size_t host = network.add({.nat = Reach::cone});
  EXPECT_LT(network.run_until([&] { return network[host].mesh->settled(); }, 10s), 3s);
}

TEST_F(Stranger, DrawsNoHelloWithCopiesOfAnswersThatHaveArrived) {
  const GreetingSeal seal{network.invitation.secret};
  int copies = 0;
  network.tap = [&](const Network::Packet& packet) {
    if (packet.to.ip == kLair.ip) bytes_to_lair += packet.bytes.size();
    const auto opened = seal.open(packet.bytes);
    // Host 0's handshakes all fail, which leaves it eager for another answer.
    const bool is_hello = opened && std::holds_alternative<Hello>(opened->greeting);
    network.loss = is_hello && (packet.to == network[0].address || packet.from == network[0].address) ? 1 : 0;
    if (packet.to != network[0].address || !opened || !std::holds_alternative<Answer>(opened->greeting))
      return;
    network.inject({kLair, packet.to, packet.bytes}, 60ms);
    ++copies;
  };
  network.start(3);
  network.run_for(3s);
  EXPECT_GT(copies, 5);
  EXPECT_EQ(bytes_to_lair, 0u);
}

TEST_F(Stranger, CannotJoinWithAnotherSecret) {
  network.invitation.secret = {43};
  const size_t host = network.add({});
  network.run_for(3s);
  EXPECT_FALSE(network[host].mesh->joined());
  EXPECT_EQ(network[0].mesh->members().size(), 11u);
}

TEST_F(Stranger, CannotReadRecordedHellosWithTheInvitation) {
  const Key pre_shared = derive_key(network.invitation.secret, "tidemesh 1 handshake");
  int hellos = 0;
  for (const Network::Packet& packet : overheard) {
    const auto opened = GreetingSeal{network.invitation.secret}.open(packet.bytes);
    const Hello* hello = opened ? std::get_if<Hello>(&opened->greeting) : nullptr;
    if (!hello) continue;
    ++hellos;
    Bytes prologue;
    Writer out{prologue};
    out.u16(static_cast<uint16_t>(hello->slot));
    out.bytes(hello->cookie);
    EXPECT_FALSE(Noise(pre_shared, prologue, {}).read_hello(hello->noise));
  }
  EXPECT_GT(hellos, 5);
}

}  // namespace
}  // namespace tidemesh::test
