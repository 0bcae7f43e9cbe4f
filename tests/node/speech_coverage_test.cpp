#include <gmock/gmock.h>

#include <random>

#include "node/gathering.h"

// What a recorder is told: every frame is played, or missed, or lies in a span that is unknown.
namespace tidemesh::test {
namespace {

class ARecordersNode : public testing::Test {
 protected:
  void gather(size_t count, size_t at = 0) {
    recorder = at;
    call.emplace(count);
    call->run_for(count > 8 ? 15s : 0s);
    node(recorder).keep_speech(call->now, true);
    call->run_for(2s);
  }
  Node& node(size_t index) { return (*call)[index]; }
  size_t speak(size_t who, Duration time) {
    size_t taken = 0;
    node(who).set_microphone(call->now, true);
    for (const Instant end = call->now + time; call->now < end; call->run_for(20ms))
      taken += node(who).publish(call->now, call->now, Track::speech, {}, Bytes(40)).has_value();
    return taken;
  }
  // As `record` ends.
  std::vector<UnknownSpan> stop() {
    const Instant end = call->now;
    std::vector<UnknownSpan> spans = node(recorder).unknown_speech(end, end);
    while (std::ranges::any_of(spans, &UnknownSpan::is_awaited) && call->now < end + 4s) {
      call->run_for(100ms);
      spans = node(recorder).unknown_speech(call->now, end);
    }
    waited = call->now - end;
    return spans;
  }

  std::optional<Gathering> call;
  size_t recorder = 0;
  Duration waited{};
};

TEST_F(ARecordersNode, KnowsAllSoonAfterAnEndThoughPeopleCameSpokeLeftAndWereRemoved) {
  gather(32);
  speak(7, 1s);
  for (size_t i = 1; i < 6; ++i) node(i).leave(call->now);
  ASSERT_TRUE(node(0).meeting().act(call->now, {meeting::Action::Verb::remove, node(6).id().to_string()}));
  call->run_for(3s);
  call->start(1);
  call->run_for(5s);
  speak(1, 1s);
  EXPECT_THAT(node(0).unknown_speech(call->now), testing::IsEmpty());
  EXPECT_THAT(stop(), testing::IsEmpty());
  EXPECT_LT(waited, 700ms);
}

// Nobody is suspected so soon, and there are more of them than a node keeps links to.
TEST_F(ARecordersNode, MarksThoseWhoUnmuteBeyondACutJustBeforeTheEnd) {
  gather(40, 39);  // the first is everybody's door
  std::vector<size_t> beyond;
  for (size_t i = 1; i < 39 && beyond.size() < 2; ++i) {
    if (!node(39).mesh().has_link(*node(39).mesh().find(node(i).id()))) beyond.push_back(i);
  }
  ASSERT_EQ(beyond.size(), 2U);
  const Instant cut_at = call->now;
  for (const size_t who : beyond) call->machines[who].side = 1;
  speak(beyond[0], 500ms);
  const std::vector<UnknownSpan> spans = stop();
  EXPECT_EQ(spans.size(), 2U);
  for (const UnknownSpan& span : spans) {
    EXPECT_THAT(span.source, testing::AnyOf(node(beyond[0]).id(), node(beyond[1]).id()));
    EXPECT_FALSE(span.is_alone);
    EXPECT_NEAR(to_ms(cut_at - span.from), 600, 600);
  }
}

TEST_F(ARecordersNode, TellsLidsThatCloseOneByOneFromACutAndFromASpeaker) {
  gather(6);
  for (const size_t who : {1, 2}) {
    call->machines[who].paused = true;
    call->run_for(5s);
  }
  EXPECT_THAT(stop(), testing::AllOf(testing::SizeIs(2),
                                     testing::Each(testing::Field(&UnknownSpan::is_alone, true))));
  node(3).set_microphone(call->now, true);
  call->run_for(1s);
  call->machines[3].paused = true;
  call->run_for(100s);
  EXPECT_EQ(std::ranges::count(stop(), false, &UnknownSpan::is_alone), 1);
  for (const size_t who : {1, 2, 3}) call->machines[who].paused = false;
  call->run_for(15s);
  EXPECT_THAT(stop(), testing::IsEmpty());
  EXPECT_EQ(call->machines[0].missed, 0U);
}

TEST_F(ARecordersNode, NamesTwoWhoDropOutApartAndTalkAndCountsTheirSpeechAsMissedOnceTheyAreBack) {
  gather(5);
  for (const size_t who : {1, 2}) {
    call->machines[who].side = static_cast<int>(who);
    call->run_for(4s);
  }
  call->machines[2].side = 1;
  call->run_for(10s);
  const size_t frames = speak(1, 2s);
  node(1).set_microphone(call->now, false);
  ASSERT_GT(call->machines[2].played, 0U);
  const auto names = [&](size_t who) { return testing::Field(&UnknownSpan::source, node(who).id()); };
  EXPECT_THAT(stop(), testing::UnorderedElementsAre(names(1), names(2)));
  call->machines[1].side = call->machines[2].side = 0;
  call->run_for(15s);
  EXPECT_EQ(call->machines[0].missed, frames);
}

TEST_F(ARecordersNode, MarksASpeakerWhoCrashesAndIsBackAtOnce) {
  for (const auto& [speaks, crashes] : {std::pair{true, true}, {true, false}, {false, true}}) {
    gather(4);
    node(1).set_microphone(call->now, speaks);
    call->run_for(2s);
    if (!crashes) node(1).leave(call->now);
    while (!crashes && !node(1).has_left()) call->run_for(10ms);
    call->start(1);
    call->run_for(5s);
    const std::vector<UnknownSpan> spans = stop();
    ASSERT_EQ(spans.size(), crashes ? 1U : 0U);
    for (const UnknownSpan& span : spans) {
      EXPECT_EQ(span.is_alone, !speaks);
      EXPECT_LT(span.to - span.from, 3s);
    }
  }
}

TEST_F(ARecordersNode, LearnsOfAStrangerWhoCameSpokeAndWentBeyondACut) {
  for (const bool speaks : {false, true}) {
    gather(4);
    call->machines[2].side = call->machines[3].side = 1;
    call->machines.emplace_back().side = 1;
    call->start(4);
    call->run_for(8s);
    ASSERT_TRUE(!speaks || speak(4, 2s) > 0);
    node(4).leave(call->now);
    call->run_for(3s);
    call->machines[2].side = call->machines[3].side = 0;
    call->run_for(15s);
    EXPECT_EQ(stop().size() + call->machines[0].missed > 0, speaks);
  }
}

TEST_F(ARecordersNode, KeepsUnknownWhatAClientNeverAccountsFor) {
  enum class Then { tallies, doubts, goes };
  for (const Then then : {Then::tallies, Then::doubts, Then::goes}) {
    gather(3);
    node(1).set_microphone(call->now, true);
    node(1).tally_speech(call->now);
    call->run_for(6s);
    EXPECT_EQ(node(0).unknown_speech(call->now).size(), 1U);
    if (then != Then::goes) node(1).tally_speech(call->now, then == Then::tallies);
    node(1).set_microphone(call->now, false);
    call->run_for(3s);
    const std::vector<UnknownSpan> spans = stop();
    ASSERT_EQ(spans.size(), then == Then::tallies ? 0U : 1U);
    for (const UnknownSpan& span : spans) EXPECT_NEAR(to_ms(span.to - span.from), 6000, 100);
  }
}

// Cuts, sleeps and crashes of any length fall anywhere, also just before the end.
TEST_F(ARecordersNode, AccountsForEveryFrameThatAnybodyHasHeard) {
  const char* more = std::getenv("TIDEMESH_DRAWN_CALLS");
  for (uint32_t seed = 1; seed <= (more != nullptr ? std::stoul(more) : 6); ++seed) {
    constexpr size_t kPeople = 6;
    gather(kPeople);
    std::mt19937 random{seed};
    std::map<PeerId, std::set<std::pair<StreamId, FrameNumber>>> heard, played;
    call->on_frame = [&](size_t at, const PlayFrame& frame) {
      (at == 0 ? played : heard)[frame.source].emplace(frame.stream, frame.number);
    };
    // They send the recorder what two closed lids do, so it can only name them.
    std::set<PeerId> met_out_of_reach;
    std::string story;
    const Instant began = call->now;
    for (int step = 0; step < 10; ++step) {
      const size_t who = 1 + random() % (kPeople - 1);
      const size_t other = 1 + random() % (kPeople - 1);
      const auto deed = random() % 8;
      story += fmt::format("{:.1f} s: {} by {} and {}\n", to_seconds(call->now - began), deed, who, other);
      switch (deed) {
        case 0:
          if (call->machines[who].side != 0 || call->machines[other].side != 0)
            met_out_of_reach.insert({node(who).id(), node(other).id()});
          call->machines[who].side = call->machines[other].side = step + 1;
          break;
        case 1:
          for (Gathering::Machine& each : call->machines) each.side = each.paused = false;
          break;
        case 2:
          call->machines[who].paused = true;
          break;
        case 3:
          call->start(who);
          break;
        default:
          if (call->machines[who].paused) break;
          speak(who, static_cast<int>(300 + random() % 1500) * 1ms);
          node(who).set_microphone(call->now, random() % 2 == 0);
      }
      call->run_for(random() % 4 == 0 ? 0ms : static_cast<int>(random() % 4000) * 1ms);
    }
    const std::vector<UnknownSpan> spans = stop();
    size_t unaccounted = 0;
    for (const auto& [source, frames] : heard) {
      const auto marks = [&](const UnknownSpan& span) {
        return (span.source == source || span.source == PeerId{}) &&
               (!span.is_alone || met_out_of_reach.contains(source));
      };
      if (std::ranges::any_of(spans, marks)) continue;
      for (const auto& frame : frames) unaccounted += !played[source].contains(frame);
    }
    EXPECT_LE(unaccounted, call->machines[0].missed) << "seed " << seed << "\n" << story;
  }
}

}  // namespace
}  // namespace tidemesh::test
