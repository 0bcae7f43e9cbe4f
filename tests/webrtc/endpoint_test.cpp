#include "webrtc/endpoint.h"

#include <gtest/gtest.h>

#include "webrtc/records.h"
#include "webrtc/stun.h"

namespace tidemesh::webrtc {
namespace {

const Seed kSecret{1};
const Path kHome{Address::v4(1, 1)};
const Path kElsewhere{Address::v4(2, 2)};

Bytes empty_second_message(uint8_t type) {
  return {22, 0xfe, 0xfd, 0, 0, 0, 0, 0, 0, 0, 11, 0, 12, type, 0, 0, 0, 0, 1, 0, 0, 0, 0, 0, 0};
}

// A hello in two datagrams, as a browser sends one that has a post-quantum key in it.
std::array<Bytes, 2> in_two(const Bytes& hello) {
  constexpr size_t kRecordHeader = 13, kHeaders = kRecordHeader + 12;
  const size_t whole = hello.size() - kHeaders;
  const auto piece = [&](size_t from, size_t to) {
    Bytes record(hello.begin(), hello.begin() + 11);
    // A number of its own. On Windows OpenSSL takes a record that is 32 behind for a replay.
    record.back() = static_cast<uint8_t>(20 + 2 * record.back() + (from > 0));
    write16(record, kHeaders - kRecordHeader + to - from);
    Writer{record}.bytes(ByteView{hello}.subspan(kRecordHeader, 6));
    for (const size_t field : {from, to - from}) record.push_back(0), write16(record, field);
    Writer{record}.bytes(ByteView{hello}.subspan(kHeaders + from, to - from));
    return record;
  };
  return {piece(0, whole / 2), piece(whole / 2, whole)};
}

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
    for (int round = 0; round < 8; ++round) exchange(from);
  }
  void exchange(const Path& from) {
    if (dtls.is_established() && !sctp.is_open() && sctp.next_wake() > now) sctp.connect();
    endpoint.handle_packet(now, from, dtls.poll_handshake());
    endpoint.handle_packet(now, from, dtls.seal(sctp.poll_packet(now)));
    for (const Endpoint::Packet& packet : sent()) {
      if (packet.bytes[0] < 20 || packet.to != from) continue;
      for (const Bytes& opened : dtls.open(packet.bytes)) sctp.handle_packet(now, opened);
    }
  }
  Endpoint::Id connect(const Path& from = kHome, const std::string& username = "ours") {
    dtls = Dtls{own, Dtls::Role::client};
    sctp = Sctp{3};
    check(from, username);
    converse(from);
    Endpoint::Event opened = endpoint.poll_event().value();
    if (opened.kind == Endpoint::Event::Kind::closed) opened = endpoint.poll_event().value();  // to make room
    EXPECT_EQ(opened.fingerprint, own.fingerprint());
    return opened.id;
  }
  // A packet of these chunks of data, each of one byte. They are numbered from the first that `sctp` has.
  void send_data(Tsn first, Tsn count, uint8_t flags) {
    Bytes packet(kPacketHeaderBytes);
    for (Tsn tsn = first; tsn < first + count; ++tsn) {
      write_chunk(packet, Chunk::data, flags, [&] {
        write32(packet, 3 + tsn);
        packet.resize(packet.size() + 9);
      });
    }
    endpoint.handle_packet(now, kHome, dtls.seal(packet));
  }
  size_t count_messages() {
    size_t count = 0;
    while (const auto event = endpoint.poll_event()) count += event->kind == Endpoint::Event::Kind::message;
    return count;
  }

  Instant now{1000s};
  Endpoint endpoint{kSecret, 1};
  Certificate own{Seed{2}};
  Dtls dtls{own, Dtls::Role::client};
  Sctp sctp{3};
};

TEST_F(AnEndpoint, TellsAnyPortOfAGuestWhereItIsSeenAndNoStranger) {
  const Bytes bare{0, 1, 0, 0, 0x21, 0x12, 0xa4, 0x42, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12};
  const Path other_port{Address::v4(1, 0x2113)};
  check(kHome, "theirs", Seed{2});
  endpoint.handle_packet(now, other_port, bare);
  EXPECT_TRUE(sent().empty());

  check(kHome, "ours");
  sent();
  for (const Path& from : {kElsewhere, other_port}) endpoint.handle_packet(now, from, bare);
  const std::vector<Endpoint::Packet> answers = sent();
  ASSERT_EQ(answers.size(), 1u);
  EXPECT_EQ(answers[0].to, other_port);
  const Bytes mapped{0, 0x20, 0, 8, 0, 1, 0, 1, 0x21, 0x12, 0xa4, 0x43};
  EXPECT_TRUE(std::ranges::equal(ByteView{answers[0].bytes}.subspan(bare.size(), mapped.size()), mapped));
}

TEST_F(AnEndpoint, ShowsTheMeetingsCertificateAndCarriesMessages) {
  connect();
  EXPECT_EQ(dtls.peer_fingerprint(), Certificate{kSecret}.fingerprint());
  sctp.send({2, {1, 2, 3}});
  converse(kHome);
  EXPECT_EQ(endpoint.poll_event().value().message.bytes, (Bytes{1, 2, 3}));
}

TEST_F(AnEndpoint, BeginsTheHandshakeIfAskedAndOutlastsStrayRecords) {
  dtls = Dtls{own, Dtls::Role::server};
  check(kHome, "+ours");
  endpoint.handle_timeout(now);
  endpoint.handle_packet(now, kHome, Bytes{21, 0xfe, 0xfd, 0, 0, 0, 0, 0, 0, 0, 9, 0, 2, 2, 40});
  endpoint.handle_packet(now, kHome, empty_second_message(16));
  converse(kHome);
  EXPECT_TRUE(sctp.is_open());
  EXPECT_EQ(endpoint.poll_event().value().fingerprint, own.fingerprint());
  EXPECT_EQ(dtls.peer_fingerprint(), Certificate{kSecret}.fingerprint());
}

TEST_F(AnEndpoint, HoldsWhatComesWhileAStepOfAHandshakeIsOffloaded) {
  std::deque<std::function<void()>> steps;
  endpoint.shake_hands_by([&](const auto& work, const auto& then) {
    steps.emplace_back([=, this] { work(), then(now); });
  });
  check(kHome, "ours");
  for (int round = 0; round < 8; ++round) {
    endpoint.handle_packet(now, kHome, Bytes{21, 0xfe, 0xfd, 0, 0, 0, 0, 0, 0, 0, 9, 0, 2, 2, 40});
    exchange(kHome);
    endpoint.handle_timeout(now);
    EXPECT_LE(steps.size(), 1);
    for (; !steps.empty(); steps.pop_front()) steps.front()();
  }
  EXPECT_TRUE(sctp.is_open());
  EXPECT_EQ(endpoint.poll_event().value().fingerprint, own.fingerprint());

  check(kElsewhere, "gone");
  endpoint.handle_packet(now, kElsewhere, Dtls{own, Dtls::Role::client}.poll_handshake());
  endpoint.close(kElsewhere);
  sent();
  ASSERT_EQ(steps.size(), 1);
  steps.front()();
  EXPECT_TRUE(sent().empty());
}

TEST_F(AnEndpoint, BeginsWithOneShortHelloHoweverOftenACheckIsCopied) {
  check(kElsewhere, "+theirs", Seed{9});
  for (const Path& from : {kHome, kHome, kElsewhere}) check(from, "+ours");
  endpoint.handle_timeout(now);
  std::vector<Endpoint::Packet> records = sent();
  std::erase_if(records, [](const Endpoint::Packet& packet) { return packet.bytes[0] < 20; });
  ASSERT_EQ(records.size(), 1);
  EXPECT_EQ(records[0].to, kHome);
  EXPECT_LT(records[0].bytes.size(), 160);
}

TEST_F(AnEndpoint, NeitherAnswersNorRemembersAStranger) {
  check(kHome, "theirs", Seed{9});
  EXPECT_FALSE(endpoint.handle_packet(now, kHome, dtls.poll_handshake()));
  EXPECT_TRUE(sent().empty());
  EXPECT_TRUE(endpoint.is_idle());
}

TEST_F(AnEndpoint, AnswersACheckOfAnyLengthButNotOneWithAWrongFingerprint) {
  Bytes packet = write_check({std::string(3000, 'x')}, Endpoint::password_of(kSecret));
  packet.back() ^= 1;
  endpoint.handle_packet(now, kHome, packet);
  EXPECT_TRUE(sent().empty());
  packet.back() ^= 1;
  endpoint.handle_packet(now, kHome, packet);
  EXPECT_EQ(sent().size(), 1);
}

TEST_F(AnEndpoint, TellsTheBrowserWhenItCloses) {
  endpoint.close(connect());
  for (const Endpoint::Packet& packet : sent()) dtls.open(packet.bytes);
  EXPECT_TRUE(dtls.has_failed());
}

TEST_F(AnEndpoint, ReadsOnPastAnUnknownChunkOnlyIfItsTypeAllows) {
  connect();
  for (const uint8_t type : {0x3f, 0xbf}) {
    Bytes packet(kPacketHeaderBytes);
    write_chunk(packet, Chunk{type}, 0, [] {});
    write_chunk(packet, Chunk::data, kBegins | kEnds, [&] {
      write32(packet, 3);
      packet.resize(packet.size() + 9);
    });
    endpoint.handle_packet(now, kHome, dtls.seal(packet));
    EXPECT_EQ(count_messages(), type >> 7);
  }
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

TEST_F(AnEndpoint, OutlastsAForgedRecordThatIsHiddenInOneOfAnotherVersion) {
  const Endpoint::Id id = connect();
  Bytes outer{23, 0xfe, 0xff, 0, 1, 0, 0, 0, 0, 1, 0, 0, 40};
  Writer{outer}.bytes(Bytes{23, 0xfe, 0xfd, 0, 1, 0, 0, 0, 0, 1, 1, 0, 1});
  outer.resize(13 + 40);
  endpoint.handle_packet(now, kHome, outer);
  EXPECT_TRUE(endpoint.association(id));
}

// One is an alert, and the other a message of the handshake that is out of turn.
TEST_F(AnEndpoint, FinishesAHandshakeInSpiteOfForgedRecords) {
  check(kHome, "ours");
  endpoint.handle_packet(now, kHome, Bytes{21, 0xfe, 0xfd, 0, 0, 0, 0, 0, 0, 0, 9, 0, 2, 2, 40});
  Bytes message{22, 0xfe, 0xfd, 0, 0, 0, 0, 0, 0, 0, 10, 0, 12, 14};
  message.resize(13 + 12);
  endpoint.handle_packet(now, kHome, message);
  converse(kHome);
  EXPECT_TRUE(sctp.is_open());
}

TEST_F(AnEndpoint, NorDoTheySpoilOneThatHasBegun) {
  check(kHome, "ours");
  exchange(kHome);
  endpoint.handle_packet(now, kHome, Bytes{21, 0xfe, 0xfd, 0, 0, 0, 0, 0, 0, 0, 9, 0, 2, 2, 40});
  endpoint.handle_packet(now, kHome, Bytes{23, 0xfe, 0xfd, 0, 0, 0, 0, 0, 0, 0, 10, 0, 1, 0});
  endpoint.handle_packet(now, kHome, empty_second_message(14));
  converse(kHome);
  EXPECT_TRUE(sctp.is_open());
}

// The stranger needs no forged address for this, and would have the connection for itself.
TEST_F(AnEndpoint, ACopyOfAGuestsCheckGivesNoSayInItsHandshake) {
  check(kHome, "ours");
  check(kElsewhere, "ours");
  endpoint.handle_packet(now, kElsewhere, Dtls{own, Dtls::Role::client}.poll_handshake());
  exchange(kHome);
  endpoint.handle_packet(now, kElsewhere, empty_second_message(11));
  converse(kHome);
  EXPECT_TRUE(sctp.is_open());
}

TEST_F(AnEndpoint, FollowsABrowserThatChangesPathsWhileItShakesHands) {
  check(kHome, "ours");
  exchange(kHome);
  endpoint.handle_packet(now, kElsewhere, write_check({"ours", {1}}, Endpoint::password_of(kSecret)));
  converse(kElsewhere);
  EXPECT_TRUE(sctp.is_open());
}

// A certificate is what the guest sends next.
TEST_F(AnEndpoint, DISABLED_FinishesAHandshakeThoughItsNextMessageIsForged) {
  check(kHome, "ours");
  exchange(kHome);
  endpoint.handle_packet(now, kHome, empty_second_message(11));
  converse(kHome);
  EXPECT_TRUE(sctp.is_open());
}

TEST_F(AnEndpoint, EndsAConnectionThatSaysMuchBeforeItHasProvedItself) {
  const Endpoint::Id id = connect();
  for (Tsn first = 0; first < 2000; first += 50) send_data(first, 50, 0);
  EXPECT_FALSE(endpoint.association(id));
}

TEST_F(AnEndpoint, ReadsOnlySoManyMessagesInASecond) {
  const Endpoint::Id id = connect();
  endpoint.note_proof(id);
  for (Tsn first = 0; first < 50'000; first += 50) send_data(first, 50, kBegins | kEnds);
  const size_t taken = count_messages();
  EXPECT_LT(taken, 5000);
  now += 1s;
  send_data(static_cast<Tsn>(taken), 1, kBegins | kEnds);
  EXPECT_EQ(count_messages(), 1);
}

TEST_F(AnEndpoint, StopsReadingAConnectionThatMakesItGoThroughAllThatItHolds) {
  const Endpoint::Id id = connect();
  endpoint.note_proof(id);
  for (Tsn first = 0; first < 2000; first += 50, now += 100ms) send_data(first, 50, 0);
  Tsn next = 2000;
  for (int packets = 0; packets < 20; ++packets) {
    Bytes packet(kPacketHeaderBytes);
    for (int chunks = 0; chunks < 140; ++chunks)
      write_chunk(packet, Chunk::forward_tsn, 0, [&] { write32(packet, 3 + next++); });
    endpoint.handle_packet(now, kHome, dtls.seal(packet));
  }
  send_data(next, 1, kBegins | kEnds);
  EXPECT_EQ(count_messages(), 0);

  // Others are still heard.
  connect(kElsewhere, "theirs");
  sctp.send({2, {1}});
  converse(kElsewhere);
  EXPECT_EQ(count_messages(), 1);
}

TEST_F(AnEndpoint, ConnectionsThatHaveProvedNothingGiveWayHoweverFarTheyHaveCome) {
  const Endpoint::Id first = connect();
  endpoint.note_proof(first);
  for (uint16_t port = 0; port < 520; ++port, now += 5ms)
    connect({Address::v4(3, port)}, std::to_string(port));
  // Nor does the next of the crowd take the place of a guest who is still shaking hands.
  check(kElsewhere, "a guest");
  check({Address::v4(4, 1)}, "one more");
  EXPECT_TRUE(endpoint.has_connection(kElsewhere));
  EXPECT_TRUE(endpoint.association(first));
}

TEST_F(AnEndpoint, KeepsOpeningsForGuestsThoughAStrangerHasThousandsOfChecks) {
  for (const bool forges_addresses : {false, true}) {
    size_t kept_out = 0;
    for (uint32_t turn = 0; turn < 20'000; ++turn, now += 1ms, sent()) {
      // From one address, it may as well be able to make its own. Copies come round again.
      const Path from{Address::v4(forges_addresses ? 100 + turn : 3, static_cast<uint16_t>(turn))};
      check(from, forges_addresses ? "copy" + std::to_string(turn % 1500) : std::to_string(turn));
      if (turn < 12'000 || turn % 100 != 0) continue;
      const Path guest{Address::v4(1'000'000 + turn, forges_addresses)};
      check(guest, guest.address.to_string());
      kept_out += !endpoint.has_connection(guest);
    }
    EXPECT_EQ(kept_out, 0) << forges_addresses;
  }
}

// Its checks are new, and each seems to come from another network, as a guest's does.
TEST_F(AnEndpoint, KeepsOpeningsForGuestsThoughSomebodyWithTheSecretForgesAddresses) {
  size_t kept_out = 0;
  for (uint32_t turn = 0; turn < 3000; ++turn, now += 1ms, sent()) {
    check({Address::v4((100 + turn) << 8, 1)}, std::to_string(turn));
    if (turn % 100 != 0) continue;
    const Path guest{Address::v4((1'000'000 + turn) << 8, 1)};
    dtls = Dtls{own, Dtls::Role::client};
    sctp = Sctp{3};
    check(guest, guest.address.to_string());
    converse(guest);
    kept_out += !sctp.is_open();
  }
  EXPECT_EQ(kept_out, 0);
}

// It sends hellos too, with cookies that it guesses. Each guest takes 300 ms for a round trip.
TEST_F(AnEndpoint, OpensEveryGuestsConnectionThroughAFloodOfForgedChecksAndHellos) {
  const Bytes hello = Dtls{own, Dtls::Role::client}.poll_handshake();
  Dtls guesser{own, Dtls::Role::client};
  guesser.open(write_hello_verify_request(read_client_hello(guesser.poll_handshake()).value(), Mac{}));
  const Bytes guess = guesser.poll_handshake();
  uint32_t forged = 0;
  const auto flood = [&] {
    for (int turn = 0; turn < 150; ++turn, now += 2ms, sent()) {
      const Path from{Address::v4((100 + ++forged) << 8, 1)};
      check(from, std::to_string(forged));
      if (forged % 8 == 0) endpoint.handle_packet(now, from, forged % 16 ? hello : guess);
    }
  };
  for (int turn = 0; turn < 8; ++turn) flood();
  for (uint32_t guest = 0; guest < 4; ++guest) {
    const Path from{Address::v4((1'000'000 + guest) << 8, 1)};
    const std::string name = from.address.to_string();
    dtls = Dtls{own, Dtls::Role::client};
    sctp = Sctp{3};
    // The openings of this instant are gone.
    for (int turn = 0; turn < 256; ++turn, sent())
      check({Address::v4((100 + ++forged) << 8, 1)}, std::to_string(forged));
    check(from, name);
    ASSERT_EQ(sent().size(), 1u);
    ASSERT_FALSE(endpoint.has_connection(from));
    for (int round = 0; round < 8 && !sctp.is_open(); ++round, flood()) {
      exchange(from);
      check(from, name);
    }
    EXPECT_TRUE(sctp.is_open()) << guest;
  }
}

// Each half comes three times, first out of order. The first hello comes once more, after the second.
TEST_F(AnEndpoint, TakesHellosInPiecesAndOutOfOrderWithOrWithoutACookie) {
  for (const bool is_crowded : {false, true}) {
    for (uint32_t i = 0; is_crowded && i < 256; ++i, sent())
      check({Address::v4((100 + i) << 8, 1)}, std::to_string(i));
    const Path from = is_crowded ? kElsewhere : kHome;
    dtls = Dtls{own, Dtls::Role::client};
    sctp = Sctp{3};
    check(from, from.address.to_string());
    sent();
    ASSERT_EQ(endpoint.has_connection(from), !is_crowded);
    const auto deliver = [&](const std::array<Bytes, 2>& pieces) {
      for (const size_t i : {1, 0, 0, 1, 1, 0}) endpoint.handle_packet(now, from, pieces[i]);
      for (const Endpoint::Packet& packet : sent()) dtls.open(packet.bytes);
    };
    const auto first = in_two(dtls.poll_handshake());
    deliver(first);
    if (is_crowded) deliver(in_two(dtls.poll_handshake()));
    deliver(first);
    converse(from);
    EXPECT_TRUE(sctp.is_open()) << is_crowded;
  }
}

TEST_F(AnEndpoint, OpensNothingForACookieThatWasSentToAnotherAddress) {
  for (uint32_t i = 0; i < 256; ++i, sent()) check({Address::v4((100 + i) << 8, 1)}, std::to_string(i));
  check(kHome, "ours");
  check(kElsewhere, "theirs");
  sent();
  const Bytes hello = dtls.poll_handshake();
  endpoint.handle_packet(now, kHome, hello);
  const Bytes request = sent().at(0).bytes;
  EXPECT_LT(request.size(), hello.size());
  dtls.open(request);
  const Bytes again = dtls.poll_handshake();
  endpoint.handle_packet(now, kElsewhere, again);
  EXPECT_FALSE(endpoint.has_connection(kElsewhere));
  endpoint.handle_packet(now, kHome, again);
  EXPECT_TRUE(endpoint.has_connection(kHome));
}

TEST_F(AnEndpoint, TakesFourHundredGuestsOfOneOfficeWithinTwoSeconds) {
  const auto path_of = [](uint16_t guest) { return Path{Address::v4(3, guest)}; };
  for (int repeats = 0; repeats < 20; ++repeats, now += 100ms) {
    for (uint16_t guest = 0; guest < 400; ++guest, sent()) check(path_of(guest), std::to_string(guest));
  }
  for (uint16_t guest = 0; guest < 400; ++guest) ASSERT_TRUE(endpoint.has_connection(path_of(guest)));
}

TEST_F(AnEndpoint, CountsTheWorkOfManyChunksThoughFewFragmentsAreHeld) {
  endpoint.note_proof(connect());
  for (Tsn first = 0; first < 250; first += 50) send_data(first, 50, 0);
  Tsn next = 250;
  for (int packets = 0; packets < 200; ++packets) {
    Bytes packet(kPacketHeaderBytes);
    for (int chunks = 0; chunks < 140; ++chunks)
      write_chunk(packet, Chunk::forward_tsn, 0, [&] { write32(packet, 3 + next++); });
    endpoint.handle_packet(now, kHome, dtls.seal(packet));
  }
  send_data(next, 1, kBegins | kEnds);
  EXPECT_EQ(count_messages(), 0);
}

TEST_F(AnEndpoint, GivesAFullShareOfWorkOnlyToGuestsWithASeat) {
  const auto flood = [&](bool seated) {
    const Endpoint::Id id = connect(kHome, std::to_string(now.time_since_epoch().count()));
    endpoint.note_proof(id);
    endpoint.set_seated(id, seated);
    for (Tsn first = 0; first < 2000; first += 10) send_data(first, 10, kBegins | kEnds);
    const size_t taken = count_messages();
    endpoint.close(id);
    endpoint.poll_event();
    now += 1us;
    return taken;
  };
  flood(false);  // which uses up what is common
  EXPECT_LE(flood(false), 50);
  EXPECT_GE(flood(true), 240);
}

TEST_F(AnEndpoint, OpensOnlySoManyConnectionsInASecondAndOneForCopiesOfACheck) {
  endpoint.close(connect());
  check(kHome, "ours");
  EXPECT_FALSE(endpoint.has_connection(kHome));

  size_t opened = 0;
  for (uint16_t port = 0; port < 1000; ++port, sent()) {
    check({Address::v4(3, port)}, std::to_string(port));
    opened += endpoint.has_connection({Address::v4(3, port)});
  }
  EXPECT_LE(opened, 256);
  now += 6s;
  check(kHome, "ours");
  EXPECT_TRUE(endpoint.has_connection(kHome));
}

TEST_F(AnEndpoint, ACopyOfAGuestsCheckProvesNothingOfThePathThatItCameBy) {
  const Endpoint::Id id = connect();
  EXPECT_FALSE(endpoint.is_proven(kHome));
  endpoint.note_proof(id);
  check(kElsewhere, "ours");
  EXPECT_TRUE(endpoint.is_proven(kHome));
  EXPECT_FALSE(endpoint.is_proven(kElsewhere));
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
