#include "phone/media_leg.h"

#include <gmock/gmock.h>

#include <regex>

#include "phone/lifeline.h"
#include "platform/clock.h"

namespace tidemesh::phone {
namespace {

// Either end of an encrypted call, on loopback.
struct End {
  End() {
    static const int started = libre_init();
    sa local{};
    EXPECT_EQ(started | sa_set_str(&local, "127.0.0.1", 0), 0);
    EXPECT_TRUE(leg.open(local, true));
  }
  std::string sdp(bool is_offer) {
    Owned<mbuf> body;
    EXPECT_TRUE(make(body, std::bind_front(&MediaLeg::write_sdp, &leg), is_offer));
    const ByteView bytes = rest_of(body.get());
    return {bytes.begin(), bytes.end()};
  }
  bool hears(const std::function<void()>& send) {
    const Instant until = api_now() + 10s;
    has_heard = false;
    while (!has_heard && api_now() < until) {
      send();
      Timer turn{re_cancel};
      turn.start(5ms);
      re_main(nullptr);
    }
    return has_heard;
  }
  bool hears(End& other) {
    return hears([&] { other.leg.send(Bytes(160, 0xff)); });
  }

  bool has_heard = false;
  MediaLeg leg{{.change_codec = [](LineCodec) {},
                .take_sound = [this](ByteView) { has_heard = true; },
                .press = [](char) {},
                .set_on_hold = [](bool) {},
                .note_loss = [](Duration) {},
                .note_short_loss = [](size_t) {},
                .note_pause = [] {}}};
};

void call(End& from, End& to) {
  ASSERT_TRUE(to.leg.take_sdp(from.sdp(true), true));
  ASSERT_TRUE(from.leg.take_sdp(to.sdp(false), false));
}

TEST(AnEncryptedCall, IsHeardAtANewServerAfterItsNumbersHaveWrapped) {
  for (const bool bridge_offers : {false, true}) {
    End bridge;
    End first;
    End second;
    call(first, bridge);
    for (int packet = 0; packet <= UINT16_MAX + 1; ++packet) bridge.leg.send(Bytes(1));
    if (bridge_offers) bridge.leg.prepare_to_move();
    bridge_offers ? call(bridge, second) : call(second, bridge);
    EXPECT_TRUE(second.hears(bridge));
    EXPECT_TRUE(bridge.hears(second));
  }
}

TEST(AnEncryptedCall, GoesOnAfterAnOfferThatIsRefused) {
  End bridge;
  End provider;
  call(provider, bridge);
  const std::string good = provider.sdp(false);
  for (const auto& [from, to] : {std::pair{"RTP/SAVP", "RTP/AVP"},
                                 {"SAVP [0-9 ]+", "SAVP 18"},
                                 {"m=audio.*", "m=image 7000 udptl t38"},
                                 {"AES_CM_128", "F8_128"},
                                 {"inline:.*", "$&|2^20|1:4"},
                                 {"v=0", "rubbish"}}) {
    EXPECT_FALSE(bridge.leg.take_sdp(std::regex_replace(good, std::regex{from}, to), true)) << to;
    ASSERT_TRUE(provider.hears(bridge) && bridge.hears(provider)) << to;
  }
  EXPECT_TRUE(bridge.leg.take_sdp(std::regex_replace(good, std::regex{"inline:.*"}, "$&|2^31"), true));
}

// The bridge's end of a call whose other end has a key of zeros.
struct AnsweredEnd : End {
  AnsweredEnd() {
    EXPECT_TRUE(
        leg.take_sdp("v=0\r\nc=IN IP4 0.0.0.0\r\nm=audio 9 RTP/SAVP 0\r\nc=IN IP4 127.0.0.1\r\n"
                     "a=crypto:1 AES_CM_128_HMAC_SHA1_80 inline:" +
                         std::string(40, 'A'),
                     true));
    const std::string answer = sdp(false);
    sa_set_str(&address, "127.0.0.1",
               static_cast<uint16_t>(std::stoi(answer.substr(answer.find("m=audio") + 8))));
  }
  static Owned<srtp> context_with(const SecureRtp::KeyMaterial& key) {
    Owned<srtp> context;
    EXPECT_TRUE(make(context, srtp_alloc, SRTP_AES_CM_128_HMAC_SHA1_80, key.data(), key.size(), 0));
    return context;
  }
  void receive(const Owned<srtp>& context, uint32_t source, uint16_t number = 0) const {
    const Owned<mbuf> packet{mbuf_alloc(200)};
    rtp_header header{};
    header.ver = RTP_VERSION;
    header.ssrc = source;
    header.seq = number;
    rtp_hdr_encode(packet.get(), &header);
    mbuf_fill(packet.get(), 0xff, 160);
    packet->pos = 0;
    ASSERT_EQ(srtp_encrypt(context.get(), packet.get()), 0);
    udp_send_anon(&address, packet.get());
  }

  sa address{};
};

TEST(AnEncryptedCall, IsHeardFromAnyNumberOfSourcesAmongStrayPackets) {
  AnsweredEnd bridge;
  for (uint32_t source = 1; source <= 100; ++source) {
    bridge.receive(bridge.context_with({1}), 1000 + source);
    ASSERT_TRUE(bridge.hears([&] { bridge.receive(bridge.context_with({}), source); })) << source;
  }
}

TEST(AnEncryptedCall, IsHeardOnAfterAStrayPacketThatLooksLikeAWrapOfItsNumbers) {
  AnsweredEnd bridge;
  const Owned<srtp> own = bridge.context_with({});
  uint16_t number = 40'000;
  for (int step = 0; step < 40; ++step, number += 7000) {
    ASSERT_TRUE(bridge.hears([&] { bridge.receive(own, 1, ++number); })) << step;
    bridge.receive(bridge.context_with({1}), 1, 0);
  }
}

// How long a call lasts whose telephone sends nothing, and whose offers get no answer.
Duration lasts_if_asking_gives(std::optional<uint16_t> status) {
  Lifeline lifeline{Instant{}};
  Duration time = Lifeline::kGap;
  for (; time < 1h; time += Lifeline::kGap) {
    const Lifeline::Step step = lifeline.step();
    if (step == Lifeline::Step::end) break;
    if (step == Lifeline::Step::ask && status) lifeline.take_status(Instant{time}, *status);
  }
  return time;
}

TEST(ASilentCall, LastsOnlyWhileItsTelephoneAnswers) {
  EXPECT_EQ(lasts_if_asking_gives(200), 1h);
  EXPECT_EQ(lasts_if_asking_gives(405), 1h);
  EXPECT_EQ(lasts_if_asking_gives(404), 60s);
  EXPECT_EQ(lasts_if_asking_gives(503), 90s);
  EXPECT_EQ(lasts_if_asking_gives(std::nullopt), 90s);
}

}  // namespace
}  // namespace tidemesh::phone
