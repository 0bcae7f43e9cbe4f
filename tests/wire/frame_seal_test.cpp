#include "wire/frame_seal.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

namespace tidemesh {
namespace {

constexpr Seed kSecret{1};
const Identity kIdentity{Seed{2}};
const PeerId kSource = kIdentity.id();
constexpr StreamId kCamera = stream_of(RunTag{3}, Track::video);

FrameSeal camera_seal() { return {kSecret, kSource, kCamera}; }

PlainFrame usual_frame() {
  return {.info = {.refers_back = 1}, .sent_at = Instant{24h}, .since_previous = 33ms, .data = Bytes(40, 7)};
}

TEST(FrameSeal, AnyFrameComesOutAsItWentInWithItsTimesRoundedSafely) {
  EXPECT_TRUE(rc::check([](uint64_t seed, FrameNumber number, bool key, uint16_t refers_back) {
    Random random{seed};
    const PlainFrame sent{
        .info = {key, static_cast<uint8_t>(random.below(4)), static_cast<Codec>(random.below(5)), refers_back,
                 from_ms(random.chance(0.5) ? 0 : random.between(0, 1000))},
        .sent_at = Instant{from_seconds(random.between(-1e9, 1e9))},
        .since_previous = from_seconds(random.between(0, 16)),
        .data = Bytes(*rc::gen::element<size_t>(1, 17, 1601, kMaxFrameBytes), static_cast<uint8_t>(seed))};
    const Bytes sealed = camera_seal().seal(kIdentity, number, sent);
    RC_ASSERT(sealed.size() <= kMaxSealedFrameBytes);
    const PlainFrame got = camera_seal().open(number, sealed).value();
    RC_ASSERT(got.data == sent.data && got.info == sent.info);
    RC_ASSERT(got.sent_at <= sent.sent_at && sent.sent_at < got.sent_at + 100us);
    RC_ASSERT(got.since_previous >= sent.since_previous && got.since_previous < sent.since_previous + 1ms);
  }));
}

TEST(FrameSeal, AUsualFrameGrowsBySevenBytesAndTheSignature) {
  EXPECT_EQ(camera_seal().seal(kIdentity, 0, usual_frame()).size(), usual_frame().data.size() + 7 + 64);
}

TEST(FrameSeal, AnyFlippedBitOrCutIsCaughtAndDoesNoHarmToTheNextFrame) {
  FrameSeal seal = camera_seal();
  const Bytes sealed = seal.seal(kIdentity, 5, usual_frame());
  for (size_t bit = 0; bit < 8 * sealed.size(); ++bit) {
    Bytes damaged = sealed;
    damaged[bit / 8] ^= 1 << bit % 8;
    EXPECT_FALSE(seal.open(5, damaged));
    EXPECT_FALSE(seal.open(5, ByteView{sealed}.first(bit / 8)));
  }
  EXPECT_TRUE(seal.open(5, sealed));
}

TEST(FrameSeal, AFrameCannotPassForAnotherNumberTrackRunSourceOrMeeting) {
  const Bytes sealed = camera_seal().seal(kIdentity, 5, usual_frame());
  EXPECT_FALSE(camera_seal().open(6, sealed));
  EXPECT_FALSE((FrameSeal{kSecret, kSource, stream_of(RunTag{3}, Track::speech)}.open(5, sealed)));
  EXPECT_FALSE((FrameSeal{kSecret, kSource, other_size(kCamera)}.open(5, sealed)));
  EXPECT_FALSE((FrameSeal{kSecret, kSource, stream_of(RunTag{4}, Track::video)}.open(5, sealed)));
  EXPECT_FALSE((FrameSeal{kSecret, Identity{Seed{9}}.id(), kCamera}.open(5, sealed)));
  EXPECT_FALSE((FrameSeal{Seed{9}, kSource, kCamera}.open(5, sealed)));
}

TEST(FrameSeal, AMemberCannotSealInAnothersName) {
  const Identity impostor{Seed{9}};
  EXPECT_FALSE(camera_seal().open(5, camera_seal().seal(impostor, 5, usual_frame())));
}

TEST(FrameSeal, ALongSilenceSaturates) {
  PlainFrame frame = usual_frame();
  frame.since_previous = frame.sent_at - kLongAgo;
  EXPECT_EQ(camera_seal().open(0, camera_seal().seal(kIdentity, 0, frame))->since_previous, 16'383ms);
}

}  // namespace
}  // namespace tidemesh
