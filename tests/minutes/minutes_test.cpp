#include <gmock/gmock.h>

#include "minutes/document.h"

namespace tidemesh::minutes {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;

const Day kMonday = *parse_day("2026-09-28");
const Day kTuesday = *parse_day("2026-09-29");

// After Monday's start, in whatever time zone the test is run.
Date at(Duration time) { return midnight_before(kMonday) + time / 1ms; }

Visit visit(const std::string& name, Duration from, std::optional<Duration> to, std::string end = "left") {
  return {name, name + "-id", false, at(from), to ? std::optional{at(*to)} : std::nullopt, std::move(end)};
}

Json message(Duration time, const std::string& text) {
  return {{"time", at(time)}, {"name", "Ada"}, {"from", "0a"}, {"text", text}, {"state", "received"}};
}

api::CaptionLine caption(Duration time, const std::string& text, bool after_gap = false) {
  return {.time = at(time), .text = text, .after_gap = after_gap};
}

class TheMinutes : public testing::Test {
 protected:
  Sitting of(std::optional<Day> day) const { return choose_sitting(rows, day); }
  std::vector<std::string> chat_of(Day day) const {
    std::vector<std::string> texts;
    for (const Json& each : of(day).rows.messages) texts.push_back(each["text"]);
    return texts;
  }

  Rows rows{
      .title = "Daily call", .asked_at = at(60h), .verdicts = std::vector(4, Json{{"verdict", "whole"}})};
};

TEST_F(TheMinutes, AddUpEachPersonsVisitsAndCountAnOverlapOnce) {
  rows.visits = {visit("Ben", 9h, 9h + 20min), visit("Ben", 9h + 10min, 9h + 30min),
                 visit("Ben", 9h + 50min, 10h), visit("ada", 9h, 10h), visit("Ben", 33h, 34h)};
  const std::vector<Total> totals = of(kMonday).totals;
  ASSERT_EQ(totals.size(), 2);
  EXPECT_EQ(totals[0].length, 1h / 1ms);
  EXPECT_EQ(totals[1].length, 40min / 1ms);
  EXPECT_EQ(totals[1].visits, 3);
  EXPECT_THAT(render(of(kMonday), Language::en), HasSubstr("People: 2. Their time in all: 1:40:00."));
}

TEST_F(TheMinutes, KeepNamesakesApartAndOnePersonTogether) {
  rows.visits = {visit("Ben", 9h, 10h), visit("Ben", 9h, 10h), visit("Benjamin", 10h, 11h)};
  rows.visits[1].id = "other";
  rows.visits[2].id = rows.visits[0].id;
  const std::vector<Total> totals = of(kMonday).totals;
  ASSERT_EQ(totals.size(), 2);
  EXPECT_THAT(totals[1].names, ElementsAre("Benjamin", "Ben"));
}

TEST_F(TheMinutes, MarkATotalThatIsNotExact) {
  rows.asked_at = at(11h);
  rows.visits = {visit("Ada", 9h, 10h, "last heard"), visit("Ben", 9h, 9h + 30min, "or later"),
                 visit("Cy", 9h, {}, "unknown"), visit("Dee", 9h, {}, "")};
  const std::string html = render(of({}), Language::en);
  for (const char* cells : {"<td>≈ 1:00:00", "<td>≥ 0:30:00", "<td>≥ 0:00:00", "still in<td>1<td>≈ 2:00:00"})
    EXPECT_THAT(html, HasSubstr(cells));
}

TEST_F(TheMinutes, GiveACallOverMidnightToTheDayOnWhichItBegan) {
  rows.visits = {visit("Ada", 23h, 25h), visit("Ben", 24h + 10min, 25h), visit("Cy", 33h, 34h)};
  rows.messages = {message(23h + 30min, "late"), message(24h + 30min, "later"), message(33h, "next")};
  EXPECT_THAT(chat_of(kMonday), ElementsAre("late", "later"));
  EXPECT_THAT(chat_of(kTuesday), ElementsAre("next"));
  EXPECT_EQ(of(kMonday).totals.size(), 2);
  EXPECT_EQ(of(kTuesday).totals.size(), 1);
}

TEST_F(TheMinutes, CountSomebodyWhoNeverLeavesOnlyDuringTheCall) {
  rows.visits = {visit("Screen", -40h, {}, ""), visit("Ada", 9h, 10h), visit("Ada", 33h, 35h)};
  EXPECT_EQ(of(kMonday).totals.at(1).length, 1h / 1ms);
  EXPECT_EQ(of(kTuesday).totals.at(1).length, 2h / 1ms);
}

TEST_F(TheMinutes, PutEachMessageOfAMeetingThatNeverPausesInOneDay) {
  for (Duration time = 0h; time < 48h; time += 30min) rows.messages.push_back(message(time, "hello"));
  EXPECT_EQ(chat_of(kMonday).size(), 48);
  EXPECT_EQ(chat_of(kTuesday).size(), 48);
}

TEST_F(TheMinutes, AreOfTheLatestCallWhenTheChairComesBackAlone) {
  rows.visits = {visit("Ada", 9h, 10h), visit("Ben", 9h, 10h), visit("Ada", 59h, {}, "")};
  EXPECT_EQ(of({}).day, kMonday);
  EXPECT_TRUE(of(kTuesday).is_empty());
}

TEST_F(TheMinutes, AreProvedUpToTheQuestionOrTheEarliestEndOfACall) {
  EXPECT_EQ(verdict_on(of({}))["proved_until"], rows.asked_at);
  rows.verdicts[1]["as_of"] = at(10h);
  rows.verdicts[2]["as_of"] = at(11h);
  EXPECT_EQ(verdict_on(of({}))["proved_until"], at(10h));
  EXPECT_THAT(render(of({}), Language::en), HasSubstr("up to 2026-09-28 10:00:00 UTC"));
}

TEST_F(TheMinutes, AreNoBetterThanTheirWorstPart) {
  rows.verdicts[3] = {{"verdict", "but_for_silent"}, {"why", "Ben must come"}};
  EXPECT_EQ(verdict_on(of({})), rows.verdicts[3]);
  rows.verdicts[0] = {{"why", "it never came"}};
  EXPECT_EQ(verdict_on(of({}))["verdict"], "partial");
  EXPECT_THAT(render(of({}), Language::es), AllOf(HasSubstr("Incompleta."), Not(HasSubstr("Completa."))));
}

TEST_F(TheMinutes, AreSpoiltOnlyByGapsThatMayBeInTheirOwnTranscript) {
  rows.captions = {caption(9h, "[… 12 s]"), caption(33h, "Good morning.")};
  EXPECT_EQ(verdict_on(of(kMonday))["verdict"], "partial");
  EXPECT_EQ(verdict_on(of(kTuesday))["verdict"], "whole");
  rows.captions = {caption(9h, "[…? 12 s]")};
  EXPECT_EQ(verdict_on(of(kMonday))["verdict"], "but_for_silent");
  rows.captions = {caption(9h, "Hello."), caption(33h, "Good morning.", true)};
  EXPECT_EQ(verdict_on(of(kMonday))["verdict"], "partial");
  EXPECT_THAT(render(of(kMonday), Language::en), Not(HasSubstr("Good morning")));
}

TEST_F(TheMinutes, ShowEverybodysTextAsText) {
  const std::string odd = "<img src=x>{}\u202e";
  rows.title = odd;
  rows.visits = {visit(odd, 9h, 10h)};
  rows.messages = {message(9h, odd + "\n=1+1\t=2")};
  rows.messages[0]["name"] = odd;
  rows.captions = {{.time = at(9h), .speaker = odd, .text = odd}};
  rows.votes = {{{"asked", at(9h)},
                 {"question", odd},
                 {"choices", {odd, "No"}},
                 {"counts", {1, 2}},
                 {"out_of_reach", {{"nodes", 1}, {"names", {odd}}}}}};
  rows.verdicts[0]["why"] = odd;
  for (const Language language : {Language::en, Language::es}) {
    const std::string html = render(of(kMonday), language);
    EXPECT_THAT(html, AllOf(Not(HasSubstr("<img")), Not(HasSubstr("\u202e"))));
    EXPECT_THAT(html, HasSubstr("&#60;img src=x&#62;{}?</bdi><br>↳ <bdi>=1+1 =2"));
  }
}

TEST(TheAttendance, IsReadWithNamesThatLookLikeItsColumns) {
  const Result<std::vector<Visit>> visits = parse_attendance(
      "name,id,vouched,arrived,left,end,admitted\n"
      "\"'=A \"\",B\"\"\",0a,yes,2026-09-28T09:00:00Z,,,no\n");
  ASSERT_EQ(visits.value().size(), 1);
  EXPECT_EQ(visits->front().name, "'=A \",B\"");
  EXPECT_EQ(visits->front().arrived, 1'790'586'000'000);
  EXPECT_TRUE(visits->front().goes_on());
  EXPECT_FALSE(parse_attendance("name\n\"Ada\",0a\n"));
}

TEST_F(TheMinutes, AreMadeThoughSomeVisitsHaveImpossibleDates) {
  rows.visits = parse_attendance(
                    "name\n\"Early\",0a,no,,,unknown,yes\n"
                    "\"Late\",0b,no,10889-01-01T00:00:00Z,10889-01-01T01:00:00Z,left,yes\n")
                    .value();
  rows.visits.push_back(visit("Ada", 9h, 10h));
  EXPECT_EQ(of({}).day, kMonday);
  EXPECT_EQ(of({}).totals.size(), 1);
}

TEST(ADay, MustBeInTheCalendar) {
  for (const char* text : {"2026-02-30", "2026-9-28", "28/09/2026", "", "2026-09-28 "})
    EXPECT_FALSE(parse_day(text)) << text;
}

}  // namespace
}  // namespace tidemesh::minutes
