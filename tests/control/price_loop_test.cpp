#include <gmock/gmock.h>

#include <cmath>
#include <deque>

#include "base/random.h"
#include "base/smoothing.h"
#include "control/encoder_meter.h"
#include "control/fair_rate.h"
#include "control/price.h"
#include "control/target.h"

namespace tidemesh {
namespace {

constexpr Rate kbps(double rate) { return Rate::from_kbps(rate); }
constexpr Duration kTick = 100ms;

// What was put in `delay` ago, or the first thing if that is older.
template <typename T>
class DelayLine {
 public:
  T pass(T value, Duration delay) {
    values_.push_back(std::move(value));
    while (std::ssize(values_) > delay / kTick + 1) values_.pop_front();
    return values_.front();
  }

 private:
  std::deque<T> values_;
};

// Cameras whose streams cross bottlenecks, as fluids, with the real rule between them.
class Meeting {
 public:
  struct Bottleneck {
    size_t first_camera;
    size_t end_camera;
    Rate room;  // for all of those together
    Rate load;
    CarriedRate carried;
  };

  std::vector<Bottleneck> bottlenecks;
  Duration loop_delay = 400ms;
  Duration encoder_lag{};
  double overshoot = 1;

  void add_cameras(size_t count, Rate ceiling = kbps(400)) {
    while (count-- > 0) cameras_.push_back({.target{{kbps(100), ceiling}, ceiling, now_}});
  }

  // Each camera's target, for every tick.
  std::vector<std::vector<double>> run(Duration time) {
    std::vector<std::vector<double>> targets(cameras_.size());
    for (const Instant end = now_ + time; now_ < end; now_ += kTick) {
      step();
      for (size_t i = 0; i < cameras_.size(); ++i) targets[i].push_back(cameras_[i].target.rate().kbps());
    }
    return targets;
  }

 private:
  struct Camera {
    Target target;
    EncoderMeter meter;
    DelayLine<Rate> encoder;
    DelayLine<Rate> announcements;
    DelayLine<std::optional<Rate>> prices;
    Rate output;
    Rate announced;
  };

  void step() {
    for (Camera& camera : cameras_) {
      const Rate heard = camera.encoder.pass(camera.target.rate(), encoder_lag);
      camera.output = heard * overshoot * random_.between(0.6, 1.4);
      camera.meter.on_frame(now_, static_cast<size_t>(camera.output.bytes_in(kTick)));
      camera.meter.update(now_, camera.target.rate());
      camera.announced = camera.announcements.pass(camera.meter.following(), 200ms);
    }
    std::vector<std::optional<Rate>> quotes(cameras_.size());
    for (Bottleneck& bottleneck : bottlenecks) quote(bottleneck, quotes);
    for (size_t i = 0; i < cameras_.size(); ++i) {
      Camera& camera = cameras_[i];
      const std::optional<Rate> heard = camera.prices.pass(quotes[i], loop_delay);
      camera.target.update(now_, {.worst = heard, .typical = heard});
    }
  }

  void quote(Bottleneck& bottleneck, std::vector<std::optional<Rate>>& quotes) {
    const size_t end = std::min(bottleneck.end_camera, cameras_.size());
    bottleneck.carried.fade(weight_of(kTick, 400ms));
    Rate load;
    for (size_t i = bottleneck.first_camera; i < end; ++i) {
      bottleneck.carried.add(cameras_[i].announced, static_cast<size_t>(cameras_[i].output.bytes_in(kTick)));
      load = load + cameras_[i].output;
    }
    // A fifth of the load at full rate is headers and control.
    load = load * 0.8 + kbps(80) * static_cast<double>(end - bottleneck.first_camera);
    bottleneck.load = bottleneck.load + (load - bottleneck.load) * weight_of(kTick, 800ms);
    for (size_t i = bottleneck.first_camera; i < end; ++i) {
      const PooledLoad uplinks{load_goal() * (bottleneck.load / bottleneck.room), bottleneck.carried.rate()};
      quotes[i] = lower(quotes[i], fair_rate(cameras_[i].announced, uplinks));
    }
  }

  std::vector<Camera> cameras_;
  Random random_{1};
  Instant now_{};
};

auto all_near(double rate, double within = 0.05) {
  return testing::Each(testing::DoubleNear(rate, rate * within));
}

Meeting forty_cameras() {
  Meeting meeting;
  meeting.add_cameras(40);
  meeting.bottlenecks.push_back({0, 100, kbps(24'000)});
  return meeting;
}

TEST(PriceLoop, AmpleCapacityNeverMovesATarget) {
  EXPECT_THAT(forty_cameras().run(30s), testing::Each(testing::Each(400)));
}

TEST(PriceLoop, AShortageIsSharedEquallyWithinSecondsAndRatesReturnWithTheCapacity) {
  Meeting meeting = forty_cameras();
  meeting.run(5s);
  meeting.bottlenecks[0].room = kbps(11'200);
  meeting.run(4s);
  EXPECT_THAT(meeting.run(30s), testing::Each(all_near(250)));
  meeting.bottlenecks[0].room = kbps(24'000);
  meeting.run(2s);
  EXPECT_THAT(meeting.run(5s), testing::Each(all_near(400)));
}

TEST(PriceLoop, ABriefDipCutsNothing) {
  Meeting meeting = forty_cameras();
  meeting.run(5s);
  meeting.bottlenecks[0].room = kbps(11'200);
  meeting.run(200ms);
  meeting.bottlenecks[0].room = kbps(24'000);
  EXPECT_THAT(meeting.run(5s), testing::Each(testing::Each(400)));
}

TEST(PriceLoop, NewcomersGetTheirShare) {
  Meeting meeting = forty_cameras();
  meeting.bottlenecks[0].room = kbps(11'200);
  meeting.run(10s);
  meeting.add_cameras(10);
  meeting.run(6s);
  EXPECT_THAT(meeting.run(10s), testing::Each(all_near(180)));
}

TEST(PriceLoop, EachCameraAnswersOnlyToItsOwnBottleneck) {
  Meeting meeting = forty_cameras();
  meeting.bottlenecks[0].room = kbps(12'800);
  meeting.bottlenecks.push_back({0, 10, kbps(2'000)});
  meeting.run(6s);
  const auto targets = meeting.run(20s);
  EXPECT_THAT(targets.front(), all_near(150, 0.1));
  EXPECT_THAT(targets.back(), all_near(350, 0.1));
}

TEST(PriceLoop, TheFastestCamerasAreCutFirst) {
  Meeting meeting = forty_cameras();
  meeting.add_cameras(5, kbps(2'500));
  meeting.run(6s);
  const auto targets = meeting.run(20s);
  EXPECT_THAT(targets.front(), all_near(400));
  EXPECT_THAT(targets.back(), testing::Each(testing::AllOf(testing::Gt(1'000), testing::Lt(1'900))));
}

TEST(PriceLoop, SettlesWithAnEncoderThatFollowsASecondLateAndOvershoots) {
  Meeting meeting = forty_cameras();
  meeting.encoder_lag = 1s;
  meeting.overshoot = 1.2;
  meeting.run(15s);
  meeting.bottlenecks[0].room = kbps(12'800);
  meeting.run(6s);
  EXPECT_THAT(meeting.run(30s), testing::Each(all_near(250)));
}

TEST(PriceLoop, SettlesWithThreeTimesTheLoopDelay) {
  Meeting meeting = forty_cameras();
  meeting.loop_delay = 1200ms;
  meeting.run(5s);
  meeting.bottlenecks[0].room = kbps(11'200);
  meeting.run(6s);
  EXPECT_THAT(meeting.run(30s), testing::Each(all_near(250)));
}

}  // namespace
}  // namespace tidemesh
