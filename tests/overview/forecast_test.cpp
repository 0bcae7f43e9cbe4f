#include "overview/forecast.h"

#include <gtest/gtest.h>

#include "guest/room.h"
#include "relay/pacer.h"

namespace tidemesh::overview {
namespace {

using enum Forecast::Verdict;

Totals relays(size_t count) {
  const auto nodes = static_cast<uint32_t>(count);
  const Rate upload = Pacer::pace_for(kRelayUpload) * nodes;
  const auto units = [&](Rate rate) { return static_cast<uint32_t>(rate / kUploadUnit) + (count > 0); };
  return {.nodes = nodes,
          .open_nodes = nodes,
          .upload = units(upload),
          .open_upload = units(upload),
          .guest_upload = units(guest::room_in(upload))};
}

constexpr Expected kBriefing{.people = 300, .guests = 300, .cameras = 20};

TEST(Forecasts, GiveAdviceThatIsEnoughAndNoMore) {
  const Forecast first = forecast({{"Miami", "", relays(3)}}, kBriefing);
  EXPECT_EQ(first.verdict, no);
  EXPECT_LT(first.guest_places.has, 300);
  const size_t advised = 3 + first.relays.at(0).count;
  EXPECT_EQ(forecast({{"Miami", "", relays(advised)}}, kBriefing).verdict, yes);
  const Forecast nearly = forecast({{"Miami", "", relays(advised - 1)}}, kBriefing);
  EXPECT_EQ(nearly.verdict, tight);
  Expected smaller = kBriefing;
  smaller.cameras = nearly.fewer_cameras.value();
  EXPECT_EQ(forecast({{"Miami", "", relays(advised - 1)}}, smaller).verdict, yes);
}

TEST(Forecasts, PutRelaysWhereTheGuestsAre) {
  Totals miami = relays(1);
  miami += {.people = 100, .guests = 100};
  const Forecast result = forecast({{"Seattle", "", relays(30)}, {"Miami", "", miami}}, kBriefing);
  EXPECT_EQ(result.verdict, tight);
  ASSERT_EQ(result.relays.size(), 1);
  EXPECT_EQ(result.relays[0].place, "Miami");
}

TEST(Forecasts, SayNoWhileNobodyCanBeReached) {
  Totals closed = relays(5);
  closed.open_nodes = closed.open_upload = 0;
  const Forecast result = forecast({{"", "Amara", closed}}, {.people = 10, .guests = 4, .cameras = 2});
  EXPECT_EQ(result.verdict, no);
  EXPECT_EQ(result.relays.at(0).count, 1);
  EXPECT_FALSE(result.fewer_cameras);
}

}  // namespace
}  // namespace tidemesh::overview
