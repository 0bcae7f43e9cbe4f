#include "field/bridge.h"

#include <boost/beast/zlib/inflate_stream.hpp>

#include "coding/parity_stream.h"
#include "node/guests_rig.h"
#include "sound/tones.h"

namespace tidemesh::test {
namespace {

// A guest of the second node, 300 ms away, on a line that loses every 37th packet. The chair talks all the
// time.
class AFieldLine : public Guests {
 protected:
  AFieldLine() : remote(add(1)) {
    chair().set_camera(now, std::nullopt);
    host().set_microphone(now, remote.id, true);
    page.send({field::control_channel, Bytes(1)});
    pass(3500ms);
  }

  guest::Guests& host() const { return remote.host->guests(); }

  void pass(Duration time) {
    mixed = signs_of_life = bytes_down = 0;
    played.clear();
    for (const Instant end = now + time; now < end; run_for(1ms)) {
      const auto is_every = [&](Duration gap) { return now.time_since_epoch() % gap == 0s; };
      if (is_every(20ms))
        std::ignore =
            chair().publish(now, now, Track::speech, {.codec = Codec::opus}, encoder.encode(tone.next(160)));
      if (is_every(100ms) && !page.is_open()) page.connect();
      if (is_every(field::kFrameLength) && page.is_open()) answer();
      if (is_every(100ms) && bridge.serves(remote.id))
        bridge.fill(now, remote.id, [&] { return std::exchange(news, {}); });
      while (const std::optional<webrtc::Message> message = hosts_end.poll_message())
        bridge.handle(now, remote.id, *message);
      bridge.tend(now);
      carry(page, up, hosts_end);
      bytes_down += carry(hosts_end, down, page);
      while (const std::optional<webrtc::Message> message = page.poll_message()) read(*message);
    }
  }

  void answer() {
    const Instant date = now + 300ms + lead;
    Bytes frame;
    Writer out{frame};
    out.u16(static_cast<uint16_t>(date.time_since_epoch() / 1ms));
    out.u8(kUsualSpeechLevel);
    out.varint(remote.number);
    out.bytes(signer->frame(date, Track::speech, remote.number++, Bytes(150, 1)).sealed);
    page.send({field::voice_channel, answers.pack(frame), now + 500ms});
  }

  using Wire = std::deque<std::pair<Instant, Bytes>>;
  // Returns the bytes that set out, with the headers of IPv6.
  size_t carry(webrtc::Sctp& from, Wire& wire, webrtc::Sctp& to) {
    for (; !wire.empty() && wire.front().first <= now; wire.pop_front())
      to.handle_packet(now, wire.front().second);
    const Bytes packet = from.poll_packet(now);
    if (!packet.empty() && ++packets[&wire] % 37 != 0) wire.emplace_back(now + 300ms, packet);
    return packet.empty() ? 0 : packet.size() + 85;
  }

  void read(const webrtc::Message& message) {
    if (message.channel == guest::api_channel) Writer{deflated}.bytes(message.bytes);
    if (message.channel != field::voice_channel) return;
    for (const auto& frame : voice.unpack(message.bytes)) ++(frame.bytes.empty() ? signs_of_life : mixed);
  }

  void obey(Verb verb, const Guest& about) {
    ASSERT_TRUE(chair().meeting().act(now, {verb, about.identity.id().to_string()}));
    pass(1500ms);
  }

  Guest& remote;
  const Visitor* signer = &remote;
  Duration lead = 310ms;
  webrtc::Sctp hosts_end{1}, page{2};
  field::Bridge bridge{host(), [this](guest::GuestId) { return &hosts_end; }, std::launch::deferred};
  Wire up, down;
  std::map<const Wire*, int> packets;
  sound::Tone tone{400, 0.2F, 8000};
  sound::Encoder encoder{{.sample_rate = 8000, .complexity = 0}};
  parity_stream::Sender answers;
  parity_stream::Receiver voice;
  Bytes news, deflated;
  size_t mixed = 0, signs_of_life = 0, bytes_down = 0;
};

TEST_F(AFieldLine, CarriesAllSpeechBothWaysAndNewsInTheRoomThatIsLeft) {
  Random random{1};
  Bytes sent(12'000);
  for (uint8_t& byte : sent) byte = static_cast<uint8_t>('a' + random() % 16);
  news = sent;
  remote.frames.clear();
  pass(6s);
  EXPECT_GE(mixed, 48U);  // two may be waiting for a repair
  EXPECT_EQ(played[Track::speech], 50U);
  EXPECT_LT(Rate::of(static_cast<double>(bytes_down), 6s), Rate::from_kbps(33.5));
  EXPECT_TRUE(remote.frames.empty());

  pass(5s);
  Bytes inflated(2 * sent.size());
  boost::beast::zlib::z_params ends{.next_in = &deflated.at(4),
                                    .avail_in = deflated.size() - 4,
                                    .next_out = inflated.data(),
                                    .avail_out = inflated.size()};
  boost::beast::error_code error;
  boost::beast::zlib::inflate_stream{}.write(ends, boost::beast::zlib::Flush::sync, error);
  inflated.resize(ends.total_out);
  EXPECT_EQ(inflated, sent);
}

TEST_F(AFieldLine, LeavesRoomForADialAndKeepsItsSpeech) {
  Random random{1};
  news.resize(30'000);
  for (uint8_t& byte : news) byte = static_cast<uint8_t>(random());
  page.send({field::control_channel, Bytes{field::make_room}});
  pass(1s);
  pass(4s);
  EXPECT_LT(Rate::of(static_cast<double>(bytes_down), 4s), Rate::from_kbps(27));
  EXPECT_GE(mixed, 31U);
  pass(2s);
  pass(4s);
  EXPECT_GT(Rate::of(static_cast<double>(bytes_down), 4s), Rate::from_kbps(30));
}

TEST_F(AFieldLine, BringsNewsToAPageThatNeverStopsDialling) {
  Random random{1};
  news.resize(4000);
  for (uint8_t& byte : news) byte = static_cast<uint8_t>(random());
  for (int dials = 0; dials < 8; ++dials) {
    page.send({field::control_channel, Bytes{field::make_room}});
    pass(2s);
  }
  EXPECT_GT(deflated.size(), 4000U);
}

TEST_F(AFieldLine, TakesPostInPiecesOfAnySize) {
  const std::vector<std::pair<uint16_t, Bytes>> sent{{2, Bytes(700, 1)}, {0, {}}, {4, Bytes(3, 2)}};
  Bytes stream;
  for (const auto& [channel, bytes] : sent) {
    Writer out{stream};
    out.u8(static_cast<uint8_t>(channel));
    out.u32(static_cast<uint32_t>(bytes.size()));
    out.bytes(bytes);
  }
  for (const size_t size : {1U, 7U, 220U, 1000U}) {
    std::vector<std::pair<uint16_t, Bytes>> came;
    for (size_t at = 0; at < stream.size(); at += size) {
      const ByteView piece = ByteView{stream}.subspan(at, std::min(size, stream.size() - at));
      bridge.handle(now, remote.id, {field::post_channel, {piece.begin(), piece.end()}});
      while (const auto message = bridge.poll_post(now, remote.id))
        came.emplace_back(message->channel, message->bytes);
    }
    EXPECT_EQ(came, sent);
  }
}

TEST_F(AFieldLine, TakesNoFloodOfTinyMessagesByPost) {
  bridge.handle(now, remote.id, {field::post_channel, Bytes(100'000)});
  size_t taken = 0;
  while (bridge.poll_post(now, remote.id)) ++taken;
  EXPECT_LE(taken, 201U);
}

TEST_F(AFieldLine, IsNotSentToDialANodeThatTakesNoGuests) {
  EXPECT_EQ(remote.doors.size(), nodes.size() - 2);  // neither its host nor the chair
}

TEST_F(AFieldLine, IsMutedAndRemovedLikeAnyGuest) {
  obey(Verb::mute, remote);
  pass(1200ms);
  EXPECT_EQ(played[Track::speech], 0U);
  EXPECT_GE(mixed, 8U);
  obey(Verb::remove, remote);
  pass(1500ms);
  EXPECT_EQ(mixed, 0U);
  EXPECT_GE(signs_of_life, 2U);
}

TEST_F(AFieldLine, IsHeardOnlyInFramesThatItsGuestHasSignedAndThatAreInTime) {
  for (const Duration wrong : {-200ms, 5000ms}) {
    lead = wrong;
    pass(1s);
    pass(1s);
    EXPECT_EQ(played[Track::speech], 0U);
  }
  Visitor other{kSecret, 99};
  other.pass = remote.pass;
  signer = &other;
  lead = 310ms;
  pass(2s);
  EXPECT_EQ(played[Track::speech], 0U);
  signer = &remote;
  pass(2s);
  EXPECT_GE(played[Track::speech], 10U);
}

TEST_F(AFieldLine, CostsNothingOnceItHasGoneAndIsNotGivenToAStranger) {
  bridge.forget(remote.id);
  host().connect(7, {});
  bridge.handle(now, 7, {field::control_channel, Bytes(1)});
  EXPECT_FALSE(bridge.serves(7));
  EXPECT_EQ(bridge.next_wake(), kNever);
}

}  // namespace
}  // namespace tidemesh::test
