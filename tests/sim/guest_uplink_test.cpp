// A guest's camera, thumbnail and speech on one uplink, under its host's congestion control alone.
#include <gtest/gtest.h>

#include <map>

#include "base/frame.h"
#include "coding/stripe.h"
#include "guest/uplink_control.h"
#include "network/cubic_flow.h"
#include "scenario/trace.h"

namespace tidemesh::lab {
namespace {

constexpr Duration kOneWay = 15ms;  // as the Cubic flow has
constexpr Duration kWarmup = 15s, kEnd = 75s;
constexpr size_t kSealBytes = 100, kHeaderBytes = 94;
constexpr RateRange kCamera{Rate::from_kbps(100), Rate::from_kbps(1200)};

struct Uplink {
  double kbps = 0;
  Duration buffer = 100ms;
  double loss = 0;  // beyond the queue
  bool has_tcp = false;
};

class Contest {
 public:
  explicit Contest(const Uplink& uplink)
      : uplink_(uplink), shape_{Rate::from_kbps(uplink.kbps), uplink.buffer} {
    control_.note_lane(Instant{});
    const TracePtr trace = find_traces("headset-vp8", {}, 30).value().front();
    for (int64_t picture = 0; now_ < kEnd; now_ += 1ms) {
      run_tcp();
      if (now_ * 30 / 1s >= picture) {
        send(Track::video, trace->at(static_cast<size_t>(picture), target).bytes);
        if (picture++ % 2 == 0) send(Track::thumbnail, 500);
      }
      if (now_ % 20ms == 0s) send(Track::speech, 80);
      receive();
      if (now_ % 100ms == 0s) steer();
    }
  }

  double kbps_of(double bytes) const { return Rate::of(bytes, kEnd - kWarmup).kbps(); }
  double guest_kbps() const { return kbps_of(guest_bytes_); }
  double tcp_kbps() const { return kbps_of(tcp_bytes_); }

  Rate target = Rate::from_kbps(400);
  Duration below_full_rate_until{};

 private:
  void run_tcp() {
    while (uplink_.has_tcp && tcp_.next_at() <= now_) {
      const Duration idle_from = std::max(tcp_.next_at(), queue_.busy_until());
      tcp_.step(queue_, shape_);
      if (now_ > kWarmup) tcp_bytes_ += shape_.rate.bytes_in(std::max(queue_.busy_until() - idle_from, 0us));
    }
  }

  void send(Track track, size_t bytes) {
    Bytes message{static_cast<uint8_t>(track)};
    Writer{message}.u32(static_cast<uint32_t>(now_ / 1ms));
    Writer{message}.u32(next_sent_[track]++);
    message.resize(bytes + kSealBytes);
    for (Bytes& symbol : sender_.cut(message, receiver_.loss() * control_.repair_factor())) {
      const std::optional<Duration> passed = queue_.pass(now_, symbol.size() + kHeaderBytes, shape_);
      if (passed && now_ > kWarmup) guest_bytes_ += static_cast<double>(symbol.size() + kHeaderBytes);
      if (passed && !random_.chance(uplink_.loss)) flying_.emplace(*passed + kOneWay, std::move(symbol));
    }
  }

  void receive() {
    for (; !flying_.empty() && flying_.begin()->first <= now_; flying_.erase(flying_.begin())) {
      const std::optional<Bytes> whole = receiver_.add(Instant{now_}, flying_.begin()->second);
      if (!whole) continue;
      Reader in{*whole};
      const Track track{in.u8()};
      const Duration age = now_ - 1ms * in.u32();
      const uint32_t number = in.u32(), next = std::exchange(next_heard_[track], number + 1);
      if (track == Track::speech) continue;
      control_.add(Instant{now_}, {age - receiver_.time_to_whole(), age, whole->size(), number - next,
                                   track == Track::video});
    }
  }

  void steer() {
    const Rate most = control_.update(Instant{now_}, receiver_.loss(), 150ms, target);
    target = std::clamp(most, kCamera.min, kCamera.max);
    if (target < kCamera.max) below_full_rate_until = now_;
  }

  Uplink uplink_;
  DropTail::Shape shape_;
  DropTail queue_;
  CubicFlow tcp_{5s, 1500};
  Random random_{1};
  Duration now_{};
  std::multimap<Duration, Bytes> flying_;
  std::map<Track, uint32_t> next_sent_;
  std::map<Track, uint32_t> next_heard_;
  stripe::Sender sender_;
  stripe::Receiver receiver_;
  guest::UplinkControl control_;
  double guest_bytes_ = 0;
  double tcp_bytes_ = 0;
};

TEST(AGuestsCamera, ReachesFullRateWithinASecondAndKeepsItAtTwoPercentLoss) {
  for (const double kbps : {3500, 10'000, 100'000})
    EXPECT_LT(Contest({.kbps = kbps, .loss = 0.02}).below_full_rate_until, 1s) << kbps;
}

TEST(AGuestsCamera, FitsAThinUplink) {
  for (const double kbps : {1500, 2000}) {
    const Contest contest{{.kbps = kbps, .loss = 0.02}};
    EXPECT_LT(contest.guest_kbps(), 0.9 * kbps);
    EXPECT_GE(contest.target.kbps(), 400) << kbps;
  }
}

// RFC 5348 calls a flow fair that takes at most twice what TCP does.
TEST(AGuestsCamera, TakesAtMostTwiceWhatCubicGetsOfTheSameUplink) {
  for (const double kbps : {1500, 2000, 3000, 5000}) {
    for (const Duration buffer : {10ms, 30ms, 100ms, 300ms}) {
      const Contest contest{{.kbps = kbps, .buffer = buffer, .has_tcp = true}};
      EXPECT_LT(contest.guest_kbps(), 2 * contest.tcp_kbps())
          << kbps << " kbit/s, " << to_ms(buffer) << " ms";
    }
  }
}

}  // namespace
}  // namespace tidemesh::lab
