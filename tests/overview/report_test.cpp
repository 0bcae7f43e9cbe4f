#include "overview/report.h"

#include <gmock/gmock.h>

namespace tidemesh::overview {
namespace {

using testing::HasSubstr;
using testing::Not;

constexpr int64_t kMorning = 1'800'000'000;

Picture picture_of(uint32_t people, const std::string& troubled = "", uint32_t id = 0) {
  const uint32_t bad = !troubled.empty();
  Picture picture{.totals = {.people = people, .receiving = people, .troubled = bad, .see_badly = bad}};
  picture.areas = {{"Miami", "", picture.totals}};
  picture.causes[static_cast<size_t>(Trouble::download)] = bad;
  const PeerId key{{static_cast<uint8_t>(id), static_cast<uint8_t>(id >> 8)}};
  if (bad) picture.troubled = {{key, troubled, Trouble::download, 0, 60}};
  return picture;
}

TEST(Reports, TellWhoWasInTroubleAndForHowLong) {
  Timeline call;
  EXPECT_FALSE(render_report(call));
  for (int second = 0; second < 100; ++second)
    call.add(kMorning + second, picture_of(10, second >= 40 && second < 58 ? "Ben" : ""));
  const std::string html = render_report(call).value();
  EXPECT_THAT(html,
              testing::ContainsRegex("Ben.*download is too slow.*60% of the video lost.*<td>18&nbsp;s"));
  EXPECT_THAT(html, HasSubstr("<b>98.2%</b><p>of the time they saw well"));
  EXPECT_THAT(html, HasSubstr("<b>100%</b><p>of the time they heard well"));
}

TEST(Reports, DoNotTakeTheTimeThatTheChairWasCutOffForGood) {
  Timeline call;
  for (int second = 0; second < 100; ++second)
    second >= 40 && second < 60 ? call.add_blind_second(kMorning + second)
                                : call.add(kMorning + second, picture_of(10));
  call.add_blind_second(kMorning + 100);  // the call may simply be over
  const std::string html = render_report(call).value();
  EXPECT_THAT(html, HasSubstr("<b>80%</b><p>of the time they heard well, as far as is known"));
  EXPECT_THAT(html, Not(HasSubstr("Nobody was in trouble")));
}

TEST(Reports, KeepMembersTextAsText) {
  const std::string markup = "</title><script>x</script>";
  Timeline call{.title = markup};
  Picture picture = picture_of(2, markup);
  picture.areas[0].place = markup;
  call.add(kMorning, picture);
  EXPECT_THAT(render_report(call).value(), AllOf(Not(HasSubstr("<script")), HasSubstr("&#60;script&#62;x")));
}

TEST(Timelines, StayBoundedAndKeepTheirPeaksAndLongestTroubles) {
  Timeline call;
  for (uint32_t second = 0; second < 4000; ++second)
    call.add(kMorning + second, picture_of(second == 1234 ? 99 : 10, "Ben", std::max(second, 300u)));
  EXPECT_LE(call.samples.size(), Timeline::kMostSamples);
  EXPECT_EQ(call.samples.front().at, kMorning);
  EXPECT_EQ(std::ranges::max(call.samples, {}, &Timeline::Sample::people).people, 99);
  EXPECT_EQ(call.episodes.size(), Timeline::kMostEpisodes);
  EXPECT_EQ(call.episodes.size() + call.episodes_left_out, 3700);
  EXPECT_EQ(call.episodes.front().to - call.episodes.front().from, 301);
}

TEST(Timelines, KeepOneRowForARegionThatIsNamedAfterOneMemberAndThenAnother) {
  Timeline call;
  int64_t at = kMorning;
  for (const char* member : {"Ada", "Ben", "Ben", "Cy"}) {
    Picture picture = picture_of(6);
    picture.areas = {{"", member, picture.totals}, {"", "Far", picture.totals}};
    call.add(++at, picture);
  }
  EXPECT_EQ(call.regions.size(), 2);
}

TEST(Timelines, OutlastABreakButNotANight) {
  Timeline call;
  for (const int64_t at : {kMorning, kMorning + 600}) call.add(at, picture_of(5));
  call.add(kMorning + 40'000, Picture{.totals = {.people = 2}});
  EXPECT_EQ(call.samples.size(), 2);
  call.add(kMorning + 86'400, picture_of(5));
  EXPECT_EQ(call.samples.size(), 1);
}

}  // namespace
}  // namespace tidemesh::overview
