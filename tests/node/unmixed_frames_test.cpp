// Frames that were worked out from mixes, which give only the low byte of their numbers.

#include <gmock/gmock.h>

#include "mesh/network.h"
#include "relay/overlay.h"

namespace tidemesh::test {
namespace {

using testing::ElementsAre;

// Host 0 watches host 1, which sends 25 frames a second.
class UnmixedFrames : public testing::Test {
 protected:
  UnmixedFrames() {
    for (size_t host = 0; host < 2; ++host) network.add({});
    network[0].wants = {1};
    network.run_for(2s);
    now = network.clock(0);
  }

  // What is delivered of the frames with these numbers, each after so long, from mixes alone.
  std::vector<FrameNumber> deliver(std::initializer_list<std::pair<FrameNumber, Duration>> later,
                                   bool spoilt = false) {
    Mesh& mesh = *network[0].mesh;
    const Mesh& source = *network[1].mesh;
    const Tuning tuning;
    std::vector<DeliveredFrame> delivered;
    Uplink uplink{mesh, counters, std::nullopt, std::nullopt, 150ms, now};
    static constexpr Duration kDeadline = 150ms;
    const DeliveryContext context{mesh, uplink, counters, tuning, delivered, Seed{1}, kDeadline, 1};
    Router router{mesh, counters, tuning, 150ms, 1, now};
    FlatMap<StreamId, StreamFrames> streams;
    Mixer mixer{context, router.wards(), streams};
    Distributor distributor{context, router, mixer};
    Repair repair{context};
    Receiver receiver{context, distributor, repair, router};

    const StreamId id = stream_of(source.self().run, Track::video);
    StreamRoute& route = *router.open_route(id);
    route.watched = true;
    route.upstream = Upstream{*network.peer(0, 1)};
    route.frame_interval = 40ms;
    StreamFrames& frames = streams.obtain(id, Seed{1}, source.self().id, id);
    frames.landmark = Landmark{1000, now};
    for (const auto& [number, after] : later) {
      route.clock.learn(now += after, {});
      const PlainFrame frame{{}, now, 40ms, Bytes(100)};
      Bytes sealed = FrameSeal{Seed{1}, source.self().id, id}.seal(source.identity(), number, frame);
      sealed.back() ^= spoilt;
      const FrameNumber guess = frames.landmark->near(static_cast<uint8_t>(number));
      receiver.absorb_unmixed(now, route, frames, header_of(id, guess, frame, sealed.size()), sealed);
    }
    std::vector<FrameNumber> numbers;
    for (const DeliveredFrame& frame : delivered) numbers.push_back(frame.number);
    return numbers;
  }

  Network network;
  Counters counters;
  Instant now;
};

TEST_F(UnmixedFrames, GetTheirNumbersAfterTheStreamWasCutOffOrHadPaused) {
  EXPECT_THAT(deliver({{1001, 40ms}, {1251, 10s}, {1252, 30s}, {2002, 30s}}),
              ElementsAre(1001, 1251, 1252, 2002));
  EXPECT_EQ(counters.corrupt_frames, 0);
}

TEST_F(UnmixedFrames, AreNotCalledCorruptIfTheirNumbersCannotBeKnown) {
  EXPECT_THAT(deliver({{1300, 30s}}), ElementsAre());
  EXPECT_EQ(counters.corrupt_frames, 0);
}

TEST_F(UnmixedFrames, AreCalledCorruptIfTheyAre) {
  EXPECT_THAT(deliver({{1001, 40ms}}, true), ElementsAre());
  EXPECT_EQ(counters.corrupt_frames, 1);
}

}  // namespace
}  // namespace tidemesh::test
