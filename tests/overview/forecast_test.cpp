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
  Totals totals{.nodes = nodes, .open_nodes = nodes, .upload = units(upload), .open_upload = units(upload)};
  totals += room_for_guests(guest::room_in(upload), 64 * count);
  return totals;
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

TEST(Forecasts, CountNoMorePlacesThanTheNodesWouldGive) {
  for (const size_t limit : {5, 64}) {
    Totals totals{.nodes = 5, .open_nodes = 2, .upload = 2000, .open_upload = 2000};
    for (int relay = 0; relay < 2; ++relay) totals += room_for_guests(Rate::from_kbps(170'000), limit);
    for (int member = 0; member < 3; ++member) totals += room_for_guests(Rate::from_kbps(2000), 64);
    for (const auto& [cameras, seat] : std::map<size_t, size_t>{{0, 250}, {1, 765}, {4, 1520}, {40, 2960}}) {
      const size_t given = std::min(2 * limit, 340'000 / seat) + 6000 / seat;
      const Forecast result =
          forecast({{"Miami", "", totals}}, {.people = given + 2, .guests = given + 2, .cameras = cameras});
      EXPECT_LE(result.guest_places.has, given) << cameras;
      EXPECT_GE(result.guest_places.has, given * 9 / 10) << cameras;
      EXPECT_NE(result.verdict, yes) << cameras;
    }
  }
}

// As on the 141st of bench/overview/days.py, which served 88% of pairs.
TEST(Forecasts, SayTightToMembersAloneWithAnEighthToSpare) {
  const auto verdict_with = [](double kbps) {
    const auto upload = static_cast<uint32_t>(Rate::from_kbps(kbps) / kUploadUnit);
    const Totals totals{
        .people = 83, .nodes = 83, .open_nodes = 12, .upload = upload, .open_upload = upload / 3};
    return forecast({{"Miami", "", totals}}, {.people = 83, .guests = 0, .cameras = 6}).verdict;
  };
  EXPECT_EQ(verdict_with(273'500), tight);
  EXPECT_EQ(verdict_with(320'000), yes);
}

TEST(Forecasts, SayNeitherYesNorNoWhileItIsUnknownWhoCanBeReached) {
  Totals untested = relays(5);
  untested.untested_upload = untested.upload;
  untested.open_nodes = untested.open_upload = 0;
  EXPECT_EQ(forecast({{"", "Amara", untested}}, {.people = 20, .guests = 19, .cameras = 2}).verdict, tight);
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
