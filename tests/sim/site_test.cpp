#include <fmt/format.h>
#include <gmock/gmock.h>

#include "judge/judge.h"
#include "sim/simulation.h"

namespace tidemesh::lab {
namespace {

using testing::IsEmpty;

constexpr std::string_view kCall = R"(
name = "site"
duration_s = 30
warmup_s = 15
{events}
[network]
regions = ["east", "west"]
rtt_ms = [[8, 36], [36, 8]]
loss = 0.015
[[group]]
name = "outside"
count = 10
up_kbps = 20000
down_kbps = 100000
cap = "none"
[[group]]
name = "office"
count = 8
regions = {{ east = 1 }}
site = 8
down_kbps = 20000
{office}
[[camera]]
who = {{ group = "outside", count = 6 }}
talking = 1
[[camera]]
who = {{ group = "office", count = 2 }}
talking = 1
)";
constexpr std::string_view kUsualOffice = "up_kbps = 10000\nnat = 'cone'\ncap = 'none'";
constexpr PeerIndex kFirstInOffice = 10;

class Office {
 public:
  explicit Office(std::string_view office = kUsualOffice, std::string_view events = "") {
    const Scenario scenario =
        parse_scenario(
            fmt::format(kCall, fmt::arg("office", office),
                        fmt::arg("events", events.empty() ? "" : fmt::format("event = [{}]", events))))
            .value();
    Record record{scenario, draw_cast(scenario).value()};
    SimOptions options{.status_at = {29s}};
    options.on_status = [&](Duration, PeerIndex peer, const Status& status) {
      (peer >= kFirstInOffice ? inside : outside).push_back(status);
    };
    simulate(record, options);
    verdict = judge(record, 1);
  }

  double figure(std::string_view key) const { return verdict.figures[key].value(); }
  void expect_all_served() const {
    EXPECT_THAT(verdict.broken_promises, IsEmpty());
    EXPECT_EQ(figure("served_pairs"), 1);
  }

  Verdict verdict;
  std::vector<Status> inside;
  std::vector<Status> outside;
};

TEST(ASite, TakesEachStreamOnceAndSaysWhoSharesItsLine) {
  const Office office;
  office.expect_all_served();
  EXPECT_LT(office.figure("site_copies"), 1.5);
  for (const Status& status : office.inside) {
    EXPECT_EQ(status.site.size(), 7u);
    EXPECT_EQ(status.site_gateway, office.inside.front().site_gateway.value());
  }
  for (const Status& status : office.outside) EXPECT_THAT(status.site, IsEmpty());
}

TEST(ASite, IsFoundBehindASymmetricNat) {
  const Office office{"up_kbps = 10000\nnat = 'symmetric'\ncap = 'none'"};
  office.expect_all_served();
  EXPECT_LT(office.figure("site_copies"), 1.5);
}

TEST(ASite, SpendsNoCapOnItsLan) {
  const Office office{"up_kbps = 10000\nnat = 'cone'\ncap = 2000"};
  office.expect_all_served();
  EXPECT_LT(office.figure("site_copies"), 1.5);
}

TEST(ASite, KeepsWithinItsLineWhenEachMemberIsToldAllOfIt) {
  Office{"up_kbps = 6000\nnat = 'cone'\ncap = 'line'"}.expect_all_served();
}

class ASiteThatLosesItsGateway : public testing::TestWithParam<const char*> {};

// Of those without a camera, only the gateway sends anything to speak of. Each of them goes in turn.
TEST_P(ASiteThatLosesItsGateway, GoesOnWithinASecond) {
  const Office office{kUsualOffice,
                      fmt::format("{{ at_s = 16, every_s = 5, {}, who = {{ group = 'office', role = "
                                  "'relay', pick = 'busiest', count = 1 }} }}",
                                  GetParam())};
  EXPECT_THAT(office.verdict.broken_promises, IsEmpty());
  EXPECT_LT(office.figure("freeze_ms"), 1000);
  EXPECT_LT(office.figure("site_copies"), 2);
}

INSTANTIATE_TEST_SUITE_P(By, ASiteThatLosesItsGateway,
                         testing::Values("do = 'crash'", "do = 'pause'", "do = 'leave'",
                                         "do = 'cut', from = { group = 'outside' }"));

TEST(ASite, ShedsTheSameCamerasForAllWhenItsDownlinkIsShort) {
  const Office office{kUsualOffice,
                      "{ at_s = 16, do = 'set', who = { group = 'office' }, down_kbps = 2500 }"};
  std::set<PeerId> shed;
  for (const Status& status : office.inside) {
    for (const StreamStatus& stream : status.streams) {
      if (stream.state == StreamState::shed) shed.insert(stream.source);
    }
  }
  EXPECT_THAT(shed.size(), testing::AllOf(testing::Ge(1), testing::Le(5)));
  for (const Status& status : office.inside) {
    EXPECT_FALSE(shed.contains(status.id));
    for (const StreamStatus& stream : status.streams) {
      const bool is_shed = stream.track == Track::video && shed.contains(stream.source);
      EXPECT_EQ(stream.state, is_shed ? StreamState::shed : StreamState::playing);
    }
  }
}

TEST(ASite, DoesNotPassItsShortDownlinkOffAsOtherMembersUplinks) {
  const Office office{kUsualOffice,
                      "{ at_s = 16, do = 'set', who = { group = 'office' }, down_kbps = 2500 }"};
  for (const Status& status : office.outside) EXPECT_GT(status.line.up.value().kbps(), 18'000);
  EXPECT_GT(office.figure("rate_kbps"), 390);
}

}  // namespace
}  // namespace tidemesh::lab
