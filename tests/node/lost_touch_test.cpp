#include <gmock/gmock.h>

#include "node/gathering.h"

// What a recorder goes by, to tell that it may have missed speech.
namespace tidemesh::test {
namespace {

using Verb = meeting::Action::Verb;

Status status_of(Gathering& call, size_t index) { return call[index].status(call.now); }

void cut(Gathering& call, bool is_cut) { call.machines[2].side = call.machines[3].side = is_cut; }

// Returns how many of its frames were taken.
size_t speak(Gathering& call, Duration time, size_t who = 0) {
  size_t taken = 0;
  for (const Instant end = call.now + time; call.now < end; call.run_for(20ms))
    taken += call[who].publish(call.now, call.now, Track::speech, {}, Bytes(40)).has_value();
  return taken;
}

void order(Gathering& call, Verb verb) {
  ASSERT_TRUE(call[0].meeting().act(call.now, {verb, call[0].id().to_string()}));
  call.run_for(10ms);
}

TEST(LostTouch, ASharedCutOfTwoSecondsOrMoreShowsWhileItLastsAndAfterwards) {
  Gathering call{4};
  for (const Duration length : {2s, 3s, 6s, 9s, 12s, 20s}) {
    const uint64_t before = status_of(call, 3).links_lost;
    cut(call, true);
    call.run_for(length);
    EXPECT_EQ(status_of(call, 3).out_of_touch, 2u) << to_ms(length);
    cut(call, false);
    call.run_for(10s);
    EXPECT_GT(status_of(call, 3).links_lost, before) << to_ms(length);
    EXPECT_EQ(status_of(call, 3).out_of_touch, 0u) << to_ms(length);
  }
}

TEST(LostTouch, SoDoesAPauseOfTheNodeItself) {
  for (const Duration length : {2s, 6s, 12s}) {
    Gathering call{3};
    call.machines[2].paused = true;
    call.run_for(length);
    call.machines[2].paused = false;
    call.run_for(1s);
    EXPECT_GT(status_of(call, 2).links_lost, 0u) << to_ms(length);
  }
}

// There are more of them than a node keeps links to, so some links are closed.
TEST(LostTouch, NothingShowsWhenPeopleComeSpeakAndGoOrAreRemoved) {
  Gathering call{32};
  call[0].set_microphone(call.now, true);
  speak(call, 3s);
  call[0].set_microphone(call.now, false);
  for (size_t i = 1; i < 6; ++i) call[i].leave(call.now);
  ASSERT_TRUE(call[0].meeting().act(call.now, {Verb::remove, call[6].id().to_string()}));
  call.run_for(3s);
  call.machines[6].node.reset();
  for (size_t i = 1; i < 4; ++i) call.start(i);
  call.run_for(8s);
  for (size_t i = 0; i < call.machines.size(); ++i) {
    if (i >= 4 && i <= 6) continue;
    EXPECT_EQ(status_of(call, i).links_lost + status_of(call, i).out_of_touch, 0u) << i;
  }
}

TEST(LostTouch, SpeechUnderAMuteIsNotMissedButWhatFollowsAnUnmuteBeyondACutIs) {
  Gathering call{4};
  const Gathering::Machine& listener = call.machines[3];
  call[0].set_microphone(call.now, true);
  speak(call, 2s);
  for (const bool is_cut : {false, true}) {
    order(call, Verb::mute);
    ASSERT_EQ(speak(call, 3s), 0u);
    const size_t played = listener.played, missed = listener.missed;
    cut(call, is_cut);
    order(call, Verb::unmute);
    size_t spoken = speak(call, 700ms);
    cut(call, false);
    spoken += speak(call, 4s);
    call.run_for(1s);
    EXPECT_EQ(listener.missed - missed, spoken - (listener.played - played));
    EXPECT_EQ(listener.missed - missed >= 15, is_cut);  // a recorder tells of so many
  }
}

TEST(LostTouch, SoDoFirstWordsInACutOfUnderASecond) {
  Gathering call{4};
  cut(call, true);
  call[0].set_microphone(call.now, true);
  speak(call, 700ms);
  cut(call, false);
  speak(call, 3s);
  EXPECT_GT(call.machines[3].missed + status_of(call, 3).links_lost, 0u);
}

TEST(LostTouch, EveryFrameIsPlayedOrMissedThoughTheFirstOrLastWordsFallInACut) {
  for (const Duration before_cut : {0s, 2s}) {
    Gathering call{4};
    call.run_for(2s);
    cut(call, before_cut == 0s);
    call[0].set_microphone(call.now, true);
    size_t spoken = speak(call, before_cut);
    cut(call, true);
    spoken += speak(call, 700ms);
    call[0].set_microphone(call.now, false);
    call.run_for(200ms);
    cut(call, false);
    call.run_for(5s);
    EXPECT_GE(call.machines[3].missed, 35u);
    EXPECT_EQ(call.machines[3].played + call.machines[3].missed, spoken);
  }
}

TEST(LostTouch, WordsInACutShowThoughTheSpeakerThenPauses) {
  for (const bool is_heard_first : {false, true}) {
    Gathering call{4};
    call.machines[3].node.reset();
    call[0].set_microphone(call.now, true);
    speak(call, 1s);
    call.start(3);
    call.run_for(5s);
    speak(call, is_heard_first ? 2s : 0s);
    EXPECT_EQ(status_of(call, 3).streams.at(0).frames_overdue, 0u);
    call.run_for(200ms);
    cut(call, true);
    const size_t unheard = speak(call, 700ms);
    call.run_for(200ms);
    cut(call, false);
    call.run_for(3s);
    EXPECT_EQ(status_of(call, 3).streams.at(0).frames_overdue, unheard);
    EXPECT_EQ(status_of(call, 3).streams.at(0).frames_missed, unheard);
    speak(call, 1s);
    EXPECT_EQ(status_of(call, 3).streams.at(0).frames_overdue, 0u);
  }
}

TEST(LostTouch, OrLeaves) {
  Gathering call{4};
  call[0].set_microphone(call.now, true);
  size_t spoken = speak(call, 2s);
  cut(call, true);
  spoken += speak(call, 700ms);
  call.run_for(200ms);
  cut(call, false);
  call[0].leave(call.now);
  call.run_for(3s);
  EXPECT_GE(call.machines[3].missed, 35u);
  EXPECT_EQ(call.machines[3].played + call.machines[3].missed, spoken);
}

TEST(LostTouch, ANewcomerMissesNothingThatWasSaidBeforeItCame) {
  for (const bool still_speaking : {false, true}) {
    Gathering call{4};
    call.machines[3].node.reset();
    call[0].set_microphone(call.now, true);
    speak(call, 3s);
    call[0].set_microphone(call.now, still_speaking);
    call.run_for(1s);
    call.start(3);
    if (!still_speaking) call.run_for(4s);
    call[0].set_microphone(call.now, true);
    speak(call, 5s);
    EXPECT_GT(call.machines[3].played, 100u);
    EXPECT_LT(call.machines[3].missed, 15u);  // a recorder tells of so many
  }
}

TEST(LostTouch, FirstWordsInACutShowThoughTheMicrophoneWasOpenBeforeThisNodeCame) {
  Gathering call{4};
  call.machines[3].node.reset();
  call[0].set_microphone(call.now, true);
  speak(call, 1s);
  call.start(3);
  call.run_for(5s);
  cut(call, true);
  speak(call, 700ms);
  cut(call, false);
  speak(call, 3s);
  EXPECT_GE(call.machines[3].missed, 15u);
}

TEST(LostTouch, ALatecomerHasMissedNothingOfOneWhoSpokeBeforeItCameAndThenSlept) {
  for (const bool stays_on : {false, true}) {
    Gathering call{4};
    call[0].set_microphone(call.now, true);
    ASSERT_GT(speak(call, 2s), 0u);
    call[0].set_microphone(call.now, false);
    call.run_for(1s);
    call[0].set_microphone(call.now, stays_on);
    call.run_for(1s);
    call.start(3);
    call.machines[3].missed = 0;
    call.run_for(5s);
    call.machines[0].paused = true;
    call.run_for(stays_on ? 100s : 40s);
    call.machines[0].paused = false;
    call.run_for(15s);
    call[0].set_microphone(call.now, false);
    call.run_for(2s);
    EXPECT_EQ(call.machines[3].missed, 0u) << stays_on;
  }
}

TEST(LostTouch, TheMicrophonesOfThoseWhoHaveCrashedKeepNobodyOffTheAir) {
  Gathering call{17};
  for (size_t i = 0; i < 17; ++i) call[i].set_microphone(call.now, true);
  call.run_for(3s);
  for (size_t i = 12; i < 17; ++i) call.machines[i].node.reset();
  call.run_for(25s);
  size_t refused = 0;
  for (const Instant end = call.now + 3s; call.now < end; call.run_for(20ms)) {
    for (size_t i = 1; i <= 10; ++i) {
      call[i].set_speech_level(call.now, 30);
      refused += !call[i].publish(call.now, call.now, Track::speech, {}, Bytes(40));
    }
  }
  EXPECT_EQ(refused, 0u);
  EXPECT_GT(call.machines[11].played, 1470u);
}

}  // namespace
}  // namespace tidemesh::test
