#include "control/watch_list.h"

#include <gtest/gtest.h>

#include "node/gathering.h"

namespace tidemesh::test {
namespace {

// What a node says of the streams of so many guests, each with its microphone and its camera on.
std::vector<StreamStatus> streams_among(size_t count) {
  const Instant now{1000s};
  Node node{{.identity = {1}, .entropy = Seed{2}}, now};
  std::vector<GuestMember> guests;
  for (uint32_t number = 1; number <= count; ++number) {
    const PeerId id{{static_cast<uint8_t>(number), static_cast<uint8_t>(number >> 8)}};
    guests.push_back({{.id = id, .run = RunTag{number}, .camera = true, .microphone = true}, RunTag{9999}});
  }
  node.insides().mesh.set_guests(guests);
  node.watch(now, {.all_others = true});
  return node.status(now).streams;
}

size_t count_fetched(const std::vector<StreamStatus>& streams, Track track) {
  return std::ranges::count_if(streams, [&](const StreamStatus& each) {
    return each.track == track && each.state != StreamState::shed;
  });
}

TEST(ManyStreams, UpTo16MicrophonesAnd256CamerasAreFetchedAndOtherCamerasAreListedAsShed) {
  const std::vector<StreamStatus> streams = streams_among(700);
  EXPECT_EQ(streams.size(), 716);
  EXPECT_EQ(count_fetched(streams, Track::speech), 16);
  EXPECT_EQ(count_fetched(streams, Track::video), 256);
}

}  // namespace
}  // namespace tidemesh::test
