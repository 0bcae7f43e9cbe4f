// What a chair is told of an outage.
#include <gmock/gmock.h>

#include "node/gathering.h"
#include "overview/overseer.h"
#include "overview/report.h"

namespace tidemesh::test {
namespace {

struct OutageReports : testing::Test {
  void SetUp() override {
    call[1].set_microphone(call.now, true);
    for (size_t node = 0; node < call.machines.size(); ++node)
      call[node].watch(call.now, {.all_others = true});
    speak_for(8s);
  }
  void speak_for(Duration time) {
    for (const Instant end = call.now + time; call.now < end; call.run_for(20ms))
      std::ignore = call[1].publish(call.now, call.now, Track::speech, {}, Bytes(80));
  }
  const overview::Timeline& timeline() { return call[0].overseer().timeline(); }

  Gathering call{6};
};

TEST_F(OutageReports, CountAllWhoDropTogether) {
  for (const size_t node : {2, 3, 4, 5}) call.machines[node].side = static_cast<int>(node);
  speak_for(18s);
  const overview::Picture picture = call[0].overseer().picture_for(call.now, call[0].id()).value();
  EXPECT_EQ(picture.causes[static_cast<size_t>(overview::Trouble::disconnected)], 4);
  EXPECT_EQ(picture.troubled.size(), 4);
  EXPECT_EQ(picture.unreported, 0);
  EXPECT_EQ(timeline().unknown, 0);
}

TEST_F(OutageReports, CountTheTimeThatTheChairWasCutOff) {
  call.machines[0].side = 1;
  speak_for(20s);
  call.machines[0].side = 0;
  speak_for(10s);
  EXPECT_NEAR(static_cast<double>(timeline().unknown), 6 * 20, 6 * 3);
}

TEST_F(OutageReports, AreNotWholeIfSomeWentOnBeyondACut) {
  for (const size_t node : {3, 4, 5}) call.machines[node].side = 1;
  speak_for(20s);
  for (const size_t node : {3, 4, 5}) call.machines[node].side = 0;
  speak_for(20s);
  EXPECT_FALSE(timeline().verdict().is_whole());
  ASSERT_EQ(timeline().silences_that_count().size(), 3);
  for (const overview::Timeline::Silence& each : timeline().silences_that_count())
    EXPECT_NEAR(static_cast<double>(each.to - each.from), 22, 6);
  EXPECT_THAT(overview::render_report(timeline()).value(), testing::HasSubstr("It is not whole"));
}

TEST_F(OutageReports, NorIfTheSpeakerWentOnThereToTheEnd) {
  for (const size_t node : {1, 2}) call.machines[node].side = 1;
  speak_for(30s);
  EXPECT_EQ(timeline().silences_that_count().size(), 2);
}

TEST_F(OutageReports, AreWholeAndNameOneWhoClosedTheLidDuringTheCall) {
  call.machines[4].paused = true;
  speak_for(40s);
  EXPECT_EQ(timeline().silences_that_count().size(), 1);
  EXPECT_TRUE(timeline().verdict().is_whole()) << timeline().verdict().why;
}

TEST_F(OutageReports, AreNotWholeIfMostKeepersAreBeyondACutToTheEnd) {
  for (const size_t node : {2, 3, 4, 5}) call.machines[node].side = 1;
  speak_for(40s);
  EXPECT_FALSE(timeline().verdict().is_whole());
}

TEST_F(OutageReports, AreWholeAfterAHitchAndIfLaptopsAreShutAfterTheCall) {
  call.machines[4].side = 1;
  speak_for(3s);
  call.machines[4].side = 0;
  speak_for(15s);
  call[1].set_microphone(call.now, false);
  call.run_for(20s);
  call.machines[5].side = 1;
  call.run_for(30s);
  EXPECT_TRUE(timeline().verdict().is_whole()) << timeline().verdict().why;
}

TEST_F(OutageReports, AndIfOneIsShutAfterLeave) {
  call[4].meeting().set_joined(call.now, false);
  speak_for(3s);
  call.machines[4].side = 1;
  speak_for(40s);
  EXPECT_TRUE(timeline().verdict().is_whole());
  EXPECT_TRUE(call[0].meeting().verdict(meeting::Matter::people, kLongAgo, call.now).value().is_whole());
}

TEST_F(OutageReports, AndIfOneFellSilentBeforeTheCall) {
  call[1].set_microphone(call.now, false);
  call.run_for(20s);
  call.machines[4].side = 1;
  call.run_for(16min);
  call[1].set_microphone(call.now, true);
  speak_for(20s);
  EXPECT_TRUE(timeline().verdict().is_whole());
}

TEST_F(OutageReports, AreNotWholeIfTheChairsNodeWasDeadForAWhile) {
  const overview::Timeline saved = timeline();
  call.machines[0].side = 1;
  speak_for(30s);
  call.machines[0].side = 0;
  call.start(0);
  call[0].overseer().timeline() = saved;
  call[0].watch(call.now, {.all_others = true});
  speak_for(15s);
  EXPECT_FALSE(timeline().verdict().is_whole());
  EXPECT_NEAR(static_cast<double>(timeline().unknown), 6 * 30, 6 * 3);
}

TEST_F(OutageReports, ButAreAfterAQuickRestartOrAClockThatIsSet) {
  const overview::Timeline saved = timeline();
  call.start(0);
  call[0].overseer().timeline() = saved;
  call[0].watch(call.now, {.all_others = true});
  speak_for(15s);
  call[0].overseer().set_wall_lead(2min);
  speak_for(15s);
  EXPECT_TRUE(timeline().verdict().is_whole()) << timeline().verdict().why;
}

TEST_F(OutageReports, AndAfterOneLateInAPause) {
  call[1].set_microphone(call.now, false);
  call.run_for(45s);
  const overview::Timeline saved = timeline();
  call.start(0);
  call[0].overseer().timeline() = saved;
  call[0].watch(call.now, {.all_others = true});
  call.run_for(5s);
  call[1].set_microphone(call.now, true);
  speak_for(15s);
  EXPECT_GT(timeline().last_at, saved.last_at);
  EXPECT_TRUE(timeline().verdict().is_whole()) << timeline().verdict().why;
}

TEST_F(OutageReports, LackNoEndOnceTheChairHasLeft) {
  ASSERT_TRUE(timeline().is_under_way);
  call[0].meeting().set_joined(call.now, false);
  speak_for(2s);
  EXPECT_FALSE(timeline().is_under_way);
}

TEST_F(OutageReports, KeepTheTitleThatTheCallHad) {
  ASSERT_TRUE(call[0].meeting().act(call.now, {.verb = meeting::Action::Verb::title, .text = "Monday"}));
  speak_for(3s);
  call[1].set_microphone(call.now, false);
  call.run_for(15s);
  ASSERT_TRUE(call[0].meeting().act(call.now, {.verb = meeting::Action::Verb::title, .text = "Tuesday"}));
  call.run_for(3s);
  EXPECT_EQ(timeline().title, "Monday");
}

// Ten seconds of a call, and then the chair's node stands still.
struct AnAbsentChair : testing::Test {
  void pass(int64_t seconds, uint32_t receiving) {
    for (const int64_t end = at + seconds; at < end; ++at)
      timeline.add(at, {.totals = {.people = 3, .receiving = receiving}});
  }
  void stay_away(int64_t seconds) { timeline.add_absence(at += seconds, seconds); }
  void stay_cut_off(int64_t seconds) {
    for (const int64_t end = at + seconds; at < end; ++at) timeline.add_blind_second(at);
  }
  void SetUp() override { pass(10, 3); }

  overview::Timeline timeline;
  int64_t at = 100'000;
};

TEST_F(AnAbsentChair, LacksTheEndOfACallThatIsOverWhenItIsBack) {
  stay_away(60);
  pass(60, 0);
  EXPECT_FALSE(timeline.verdict().is_whole());
}

TEST_F(AnAbsentChair, LacksTheStartOfWhatFollowsALongBreak) {
  stay_away(1200);
  pass(60, 3);
  EXPECT_EQ(timeline.all.people, 3 * 60);
  EXPECT_FALSE(timeline.verdict().is_whole());
}

TEST_F(AnAbsentChair, AndOfWhatFollowsALongCut) {
  stay_cut_off(960);
  pass(3, 0);
  pass(60, 3);
  EXPECT_FALSE(timeline.verdict().is_whole());
}

TEST_F(AnAbsentChair, AndOfACallThatBeganBeyondACut) {
  timeline = {};
  stay_cut_off(120);
  pass(60, 3);
  EXPECT_FALSE(timeline.verdict().is_whole());
}

TEST_F(AnAbsentChair, ButNotOfOneThatBeginsWellAfterACutOrAfterANightAlone) {
  timeline = {};
  stay_cut_off(120);
  pass(30, 0);
  pass(60, 3);
  EXPECT_TRUE(timeline.verdict().is_whole());
  stay_cut_off(12 * 3600);
  pass(60, 3);
  EXPECT_TRUE(timeline.verdict().is_whole());
}

TEST_F(OutageReports, DISABLED_AreWholeIfTheOnlyOtherHadCrashedBeforeTheCall) {
  call = Gathering{2};
  call.machines[1].node.reset();
  call.run_for(25s);
  call.start(1);
  call[0].watch(call.now, {.all_others = true});
  call[1].set_microphone(call.now, true);
  speak_for(20s);
  ASSERT_FALSE(timeline().samples.empty());
  EXPECT_TRUE(timeline().verdict().is_whole()) << timeline().verdict().why;
}

TEST_F(OutageReports, DISABLED_AreNotWholeIfTheCallBeganBeyondACutThatLeftTheChairCompany) {
  call = Gathering{4};
  for (size_t node = 0; node < 4; ++node) call[node].watch(call.now, {.all_others = true});
  for (const size_t node : {2, 3}) call.machines[node].side = 1;
  call[2].set_microphone(call.now, true);
  for (const int side : {1, 0}) {
    for (const size_t node : {2, 3}) call.machines[node].side = side;
    for (const Instant end = call.now + 40s; call.now < end; call.run_for(20ms))
      std::ignore = call[2].publish(call.now, call.now, Track::speech, {}, Bytes(80));
  }
  ASSERT_FALSE(call[0].overseer().timeline().samples.empty());
  EXPECT_FALSE(call[0].overseer().timeline().verdict().is_whole());
}

TEST_F(AnAbsentChair, LacksNothingOfTheNextDaysCall) {
  stay_away(86'400);
  pass(60, 3);
  EXPECT_TRUE(timeline.verdict().is_whole());
}

TEST_F(AnAbsentChair, ButLacksWhatMayHaveBeenSaidBetweenTwoPauses) {
  pass(10, 0);
  stay_away(120);
  pass(60, 0);
  pass(60, 3);
  EXPECT_EQ(timeline.unknown, 3 * 120);
}

TEST_F(AnAbsentChair, AndAPauseThatEndedWithoutIt) {
  pass(10, 0);
  stay_away(120);
  pass(3, 0);
  pass(60, 3);
  EXPECT_EQ(timeline.unknown, 3 * 120);
}

TEST_F(AnAbsentChair, LeavesThatGapForItsNextRunToCount) {
  const int64_t before = at;
  stay_away(60);
  pass(30, 0);
  EXPECT_LT(timeline.ran_until, before);
}

TEST(Reports, TakeALostLinkForNoSilenceWhileThatNodeIsInTheDigest) {
  overview::Timeline timeline;
  for (int64_t at = 1000; at < 1030; ++at) {
    timeline.add(at, {.totals = {.people = 3, .receiving = 3}});
    timeline.add_silent(at, std::array{meeting::Silent{PeerId{{7}}}}, [](const PeerId&) { return true; });
  }
  EXPECT_TRUE(timeline.verdict().is_whole());
}

}  // namespace
}  // namespace tidemesh::test
