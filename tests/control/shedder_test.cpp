#include "control/shedder.h"

#include <gmock/gmock.h>

#include "control/ration.h"

namespace tidemesh {
namespace {

using testing::ElementsAre;

constexpr StreamId kSpeech = stream_of(RunTag{9}, Track::speech);
constexpr StreamId kFirst = stream_of(RunTag{3}, Track::video);
constexpr StreamId kSecond = stream_of(RunTag{1}, Track::video);
constexpr StreamId kThird = stream_of(RunTag{2}, Track::video);
constexpr std::array kWanted{kSpeech, kFirst, kSecond, kThird};

ShortDownlink link_allowing(double kbps) { return {Rate::from_kbps(kbps * 0.9), Rate::from_kbps(kbps)}; }

// Three cameras of 400 kbit/s, of which the first and the third have three layers.
class Shedding : public testing::Test {
 protected:
  Shedding() {
    fit(std::nullopt);
    for (const StreamId camera : {kFirst, kThird}) {
      shedder_.on_frame(camera, 0, 2000);
      shedder_.on_frame(camera, 1, 1000);
      shedder_.on_frame(camera, 2, 1000);
    }
  }

  std::vector<int> fit(std::optional<double> allowance_kbps, double ration = 1, Duration after = 5s) {
    now_ += after;
    shedder_.fit(now_, kWanted, allowance_kbps ? std::optional{link_allowing(*allowance_kbps)} : std::nullopt,
                 ration);
    EXPECT_EQ(shedder_.layers(kSpeech), kAllLayers);
    return {shedder_.layers(kFirst), shedder_.layers(kSecond), shedder_.layers(kThird)};
  }

  Shedder shedder_;
  Instant now_{};
};

TEST_F(Shedding, TheFirstPictureCanKeepItsSizeUntilTheOthersHaveGone) {
  const std::array fallbacks{other_size(kFirst), other_size(kSecond), other_size(kThird)};
  const auto kept_in = [&](double room_kbps) {
    shedder_.fit_sparing_first(now_ += 5s, kWanted, Rate::from_kbps(room_kbps), fallbacks);
    std::vector<StreamId> kept;
    for (const StreamId small : fallbacks) {
      const StreamId stream = shedder_.layers(other_size(small)) > 0 ? other_size(small) : small;
      if (shedder_.layers(stream) > 0) kept.push_back(stream);
    }
    return kept;
  };
  shedder_ = {};  // that knows of no layers
  EXPECT_THAT(kept_in(1150), ElementsAre(kFirst, kSecond, fallbacks[2]));
  EXPECT_THAT(kept_in(620), ElementsAre(kFirst, fallbacks[1]));
  EXPECT_THAT(kept_in(530), ElementsAre(kFirst));
  EXPECT_THAT(kept_in(100), ElementsAre(fallbacks[0]));
  EXPECT_THAT(kept_in(2000), ElementsAre(kFirst, kSecond, kThird));
}

TEST_F(Shedding, CamerasFallBackToTheirThumbnailsBeforeAnyIsShed) {
  const std::array fallbacks{other_size(kFirst), other_size(kSecond), other_size(kThird)};
  const auto sizes_on = [&](double allowance_kbps) {
    shedder_.fit(now_ += 5s, kWanted, link_allowing(allowance_kbps), 1, fallbacks);
    std::vector<std::string> sizes;
    for (const StreamId small : fallbacks)
      sizes.push_back(shedder_.layers(other_size(small)) ? "video"
                      : shedder_.layers(small)           ? "small"
                                                         : "none");
    return sizes;
  };
  EXPECT_THAT(sizes_on(1450), ElementsAre("video", "video", "video"));
  EXPECT_THAT(sizes_on(1000), ElementsAre("video", "small", "small"));
  EXPECT_THAT(sizes_on(650), ElementsAre("small", "small", "small"));
  EXPECT_THAT(sizes_on(500), ElementsAre("small", "none", "none"));
  EXPECT_THAT(sizes_on(2500), ElementsAre("video", "video", "video"));
}

TEST_F(Shedding, TopLayersGoFirstAndThenWholeCamerasFromTheEndOfTheList) {
  EXPECT_THAT(fit(2000), ElementsAre(kAllLayers, kAllLayers, kAllLayers));
  EXPECT_THAT(fit(1850), ElementsAre(kAllLayers, kAllLayers, 2));
  EXPECT_THAT(fit(1450), ElementsAre(1, kAllLayers, 1));
  EXPECT_THAT(fit(1000), ElementsAre(1, 0, 0));
  EXPECT_THAT(fit(200), ElementsAre(0, 0, 0));
}

TEST_F(Shedding, CamerasComeBackOnlyAfterAWhileAndWithRoomToSpare) {
  fit(1000);
  EXPECT_THAT(fit(5000, 1, 500ms), ElementsAre(1, 0, 0));
  EXPECT_THAT(fit(1160), ElementsAre(1, 0, 0));
  EXPECT_THAT(fit(std::nullopt), testing::Each(kAllLayers));
}

TEST_F(Shedding, AShortMeetingShedsInTheSameOrder) {
  EXPECT_THAT(fit(std::nullopt, 0.55), ElementsAre(1, kAllLayers, 0));
}

TEST(Ration, WaitsForTheSourcesToCutTheirRatesAndEndsWhenRoomReturns) {
  Ration ration;
  Instant now{};
  const auto run = [&](Duration time, double room) {
    for (const Instant end = now + time; now < end; now += 100ms) ration.update(now, room);
    return ration.share();
  };
  EXPECT_EQ(run(2s, 0.5), 1);
  EXPECT_EQ(run(20s, 0.95), 1);
  EXPECT_NEAR(run(14s, 0.5), 0.5, 0.02);
  EXPECT_EQ(run(2s, 2), 1);
}

TEST(Ration, WaitsLongerWhileTheRoomStillGrows) {
  Ration ration;
  Instant now{};
  for (double room = 0.4; room < 0.9; room += 0.007, now += 100ms) {
    ration.update(now, room);
    ASSERT_EQ(ration.share(), 1) << room;
  }
}

TEST(Ration, ARoomThatOnlyWobblesDoesNotPutItOffForGood) {
  Ration ration;
  int step = 0;
  for (Instant now{}; now < Instant{11s}; now += 100ms) ration.update(now, ++step % 2 ? 0.4 : 0.5);
  EXPECT_LT(ration.share(), 0.9);
}

TEST(Shedder, ALineThatShouldBeAmpleButStaysFullShedsUntilItDrains) {
  const std::vector<StreamId> cameras{stream_of(RunTag{2}, Track::video), stream_of(RunTag{4}, Track::video)};
  Shedder shedder;
  ShortDownlink downlink{Rate::from_kbps(2000), Rate::from_kbps(1000)};
  shedder.fit(Instant{0s}, cameras, downlink, 1);
  EXPECT_EQ(shedder.layers(cameras.back()), kAllLayers);
  downlink.stays_full = true;
  shedder.fit(Instant{1s}, cameras, downlink, 1);
  EXPECT_EQ(shedder.layers(cameras.back()), 0);
  downlink.stays_full = false;
  shedder.fit(Instant{4s}, cameras, downlink, 1);
  EXPECT_EQ(shedder.layers(cameras.back()), kAllLayers);
}

TEST(Shedder, ACameraThatWasShedComesBackOnceItsCeilingFits) {
  Shedder shedder;
  const std::array cameras{kFirst};
  shedder.fit(Instant{0s}, cameras, link_allowing(1000), 1);
  shedder.set_rate(kFirst, Rate::from_kbps(800));
  shedder.fit(Instant{1s}, cameras, link_allowing(1000), 1);
  shedder.limit_rate(kFirst, Rate::from_kbps(800));
  shedder.fit(Instant{5s}, cameras, link_allowing(1000), 1);
  EXPECT_EQ(shedder.layers(kFirst), 0);
  shedder.limit_rate(kFirst, Rate::from_kbps(400));
  shedder.fit(Instant{6s}, cameras, link_allowing(1000), 1);
  EXPECT_EQ(shedder.layers(kFirst), kAllLayers);
}

}  // namespace
}  // namespace tidemesh
