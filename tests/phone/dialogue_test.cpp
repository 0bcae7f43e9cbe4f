#include "phone/dialogue.h"

#include <gmock/gmock.h>

#include <algorithm>

#include "phone/line_codec.h"

namespace tidemesh::phone {
namespace {

using testing::ElementsAre;

class ACaller : public testing::Test {
 protected:
  std::vector<Prompt> hears_within(Duration time) {
    std::vector<Prompt> said;
    for (const Instant end = now + time; now < end; now += kPacketTime) {
      dialogue.handle_timeout(now);
      if (const std::optional<Prompt> prompt = dialogue.take_prompt())
        dialogue.note_said(said.emplace_back(*prompt));
    }
    return said;
  }
  void presses(std::string_view keys) {
    for (const char key : keys) dialogue.press(now, key);
  }
  void comes_in() {
    presses("123456789");
    dialogue.judge(now, true);
    dialogue.follow(api::GuestPast{.mutes = 5, .lowering = 6, .uncounted = 7});
    dialogue.follow(now, inside);
    EXPECT_THAT(hears_within(1s), ElementsAre(Prompt::admitted, Prompt::microphone_on, Prompt::keys));
  }

  api::GuestState inside{.standing = api::GuestStanding::admitted};
  Instant now{10s};
  Dialogue dialogue{now};
};

TEST_F(ACaller, IsToldEachStepOfTheWayIn) {
  EXPECT_THAT(hears_within(30s), ElementsAre(Prompt::ask_pin, Prompt::ask_pin));
  presses("123456789");
  dialogue.judge(now, false);
  EXPECT_THAT(hears_within(5s), ElementsAre(Prompt::wrong_pin));
  presses("123456780");
  EXPECT_THAT(hears_within(5s), ElementsAre(Prompt::please_hold));
  dialogue.judge(now, true);
  dialogue.follow(now, {.standing = api::GuestStanding::waiting});
  EXPECT_THAT(hears_within(10min), testing::AllOf(testing::SizeIs(30), testing::Each(Prompt::waiting)));
  dialogue.follow(now, {.standing = api::GuestStanding::admitted, .recorded = true});
  EXPECT_THAT(hears_within(10min),
              ElementsAre(Prompt::admitted, Prompt::recorded, Prompt::microphone_on, Prompt::keys));
}

TEST_F(ACaller, KeepsAHandUpThroughABreakButNotAgainstAChair) {
  const api::GuestState in{.standing = api::GuestStanding::admitted};
  const api::GuestState raised{.standing = api::GuestStanding::admitted, .hand = true};
  presses("123456789");
  dialogue.judge(now, true);
  dialogue.follow(now, in);
  presses("*9");
  EXPECT_EQ(dialogue.take_hand(), true);
  for (const api::GuestState& state : {raised, {}, in}) dialogue.follow(now, state);
  EXPECT_EQ(dialogue.take_hand(), true);
  for (const api::GuestState& state : {raised, in}) dialogue.follow(now, state);
  EXPECT_THAT(hears_within(1s),
              ElementsAre(Prompt::back, Prompt::microphone_on, Prompt::hand_up, Prompt::hand_down));
  for (const api::GuestState& state : {{}, in}) dialogue.follow(now, state);
  EXPECT_EQ(dialogue.take_hand(), std::nullopt);
}

TEST_F(ACaller, VotesByKeysAndIsToldOnlyWhatWasCounted) {
  api::GuestState state{.standing = api::GuestStanding::admitted};
  presses("123456789");
  dialogue.judge(now, true);
  dialogue.follow(now, state);
  presses("*71");
  EXPECT_THAT(hears_within(1s), ElementsAre(Prompt::no_vote));
  state.question = 7;
  state.choices = 6;
  dialogue.follow(now, state);
  EXPECT_THAT(hears_within(1s), ElementsAre(Prompt::vote_open));
  presses("*77");
  EXPECT_THAT(hears_within(1s), ElementsAre(Prompt::no_such_choice));
  EXPECT_FALSE(dialogue.take_vote());

  presses("*76");
  EXPECT_TRUE(dialogue.microphone());
  EXPECT_EQ(dialogue.take_vote().value().choice, 6);
  EXPECT_THAT(hears_within(1s), testing::IsEmpty());
  state.counted = 6;
  dialogue.follow(now, state);
  EXPECT_THAT(hears_within(1s), ElementsAre(Prompt::voted, digit_prompt(6)));
  presses("*72");
  EXPECT_EQ(dialogue.take_vote().value().question, 7);
  EXPECT_THAT(hears_within(15s), ElementsAre(Prompt::vote_failed));

  presses("*7");
  state.question = 8;
  dialogue.follow(now, state);
  presses("1");
  EXPECT_FALSE(dialogue.take_vote()) << "it was meant for the earlier question";
  state.choices = 0;
  dialogue.follow(now, state);
  presses("*72");
  EXPECT_THAT(hears_within(1s), ElementsAre(Prompt::vote_has_no_keys));
  EXPECT_FALSE(dialogue.take_vote());
}

TEST_F(ACaller, StaysMutedAndLoweredByOrdersThatCameAndWentDuringABreak) {
  comes_in();
  presses("*9");
  EXPECT_EQ(dialogue.take_hand(), true);
  dialogue.follow(now, {});
  dialogue.follow(api::GuestPast{.mutes = 8, .lowering = 9});
  dialogue.follow(now, inside);
  EXPECT_FALSE(dialogue.is_on_air());
  EXPECT_EQ(dialogue.take_hand(), std::nullopt);
  EXPECT_THAT(hears_within(1s),
              ElementsAre(Prompt::back, Prompt::microphone_off, Prompt::unmuted, Prompt::hand_down));
  presses("*6");
  EXPECT_TRUE(dialogue.is_on_air());
}

TEST_F(ACaller, CanMuteDuringABreakAndIsAnsweredForAnyOtherKey) {
  comes_in();
  dialogue.follow(now, {});
  presses("*6");
  EXPECT_THAT(hears_within(100ms), ElementsAre(Prompt::microphone_off));
  for (const char* keys : {"*9", "*72"}) {
    presses(keys);
    EXPECT_THAT(hears_within(100ms), ElementsAre(Prompt::not_now));
  }
  dialogue.follow(now, inside);
  EXPECT_FALSE(dialogue.is_on_air());
  EXPECT_THAT(hears_within(1min), ElementsAre(Prompt::back, Prompt::microphone_off));
}

TEST_F(ACaller, HasTheirVoteCastAgainAtANodeThatHasLostIt) {
  comes_in();
  inside.question = 9;
  inside.choices = 3;
  dialogue.follow(now, inside);
  presses("*73");
  for (int node = 0; node < 2; ++node) {
    hears_within(1s);
    const std::optional<api::GuestVote> vote = dialogue.take_vote();
    ASSERT_TRUE(vote);
    inside.counted = vote->choice;
    dialogue.follow(now, inside);
    EXPECT_THAT(hears_within(20s), ElementsAre(Prompt::voted, digit_prompt(3)));
    EXPECT_FALSE(dialogue.take_vote());
    inside.counted = 0;
    dialogue.follow(now, inside);
  }
  EXPECT_THAT(hears_within(1min), ElementsAre(Prompt::vote_failed));
}

TEST_F(ACaller, IsToldOnceThatAVoteIsPendingAndThenThatItIsSaved) {
  comes_in();
  dialogue.follow(now, {.standing = api::GuestStanding::admitted, .question = 9, .choices = 3});
  presses("*73");
  dialogue.follow(api::GuestPast{.mutes = 5, .lowering = 6, .latest_question = 9, .few_copies = 9});
  EXPECT_THAT(hears_within(2min), ElementsAre(Prompt::vote_pending));
  dialogue.follow(api::GuestPast{.mutes = 5, .lowering = 6, .latest_question = 9});
  dialogue.follow(now, {.standing = api::GuestStanding::admitted, .question = 9, .choices = 3, .counted = 3});
  EXPECT_THAT(hears_within(20s), ElementsAre(Prompt::voted, digit_prompt(3)));
}

TEST_F(ACaller, IsToldOfAVoteThatWasClosedWhileItsNodeLostIt) {
  comes_in();
  dialogue.follow(now, {.standing = api::GuestStanding::admitted, .question = 9, .choices = 3});
  presses("*73");
  dialogue.follow(api::GuestPast{.mutes = 5, .lowering = 6, .latest_question = 9, .few_copies = 9});
  dialogue.follow(now, {.standing = api::GuestStanding::admitted, .question = 9, .choices = 3, .counted = 3});
  ASSERT_THAT(hears_within(1s), testing::Contains(Prompt::vote_has_few_copies));
  dialogue.follow(now, {.standing = api::GuestStanding::catching_up});
  EXPECT_TRUE(dialogue.looks_after_vote_on(9));
  dialogue.follow(api::GuestPast{.mutes = 5, .lowering = 6, .latest_question = 9});
  dialogue.follow(now, inside);
  // So the switchboard asks the node.
  ASSERT_FALSE(dialogue.looks_after_vote_on(9));
  dialogue.note_lost_vote();
  EXPECT_THAT(hears_within(1min),
              testing::Contains(testing::AnyOf(Prompt::vote_uncounted, Prompt::vote_failed)));
}

TEST_F(ACaller, IsToldOfAVoteThatCameTooLate) {
  comes_in();
  dialogue.follow(api::GuestPast{.mutes = 5, .lowering = 6, .uncounted = 8});
  presses("*6");
  EXPECT_THAT(hears_within(1min), ElementsAre(Prompt::microphone_off, Prompt::vote_uncounted));
}

TEST_F(ACaller, DoesNotVoteOnAnOlderQuestionUnawares) {
  comes_in();
  dialogue.follow(api::GuestPast{.mutes = 5, .latest_question = 2});
  inside.choices = 3;
  for (const uint64_t question : {2U, 1U}) {
    hears_within(1s);
    inside.question = question;
    dialogue.follow(now, inside);
  }
  presses("*72");
  EXPECT_FALSE(dialogue.take_vote());
  EXPECT_THAT(hears_within(1s), ElementsAre(Prompt::no_such_choice, Prompt::vote_changed));
  presses("*72");
  EXPECT_EQ(dialogue.take_vote().value().question, 1);
}

TEST_F(ACaller, IsToldOfCaptions) {
  comes_in();
  for (const uint64_t order : {1U, 2U}) dialogue.follow(api::GuestPast{.mutes = 5, .captioner = order});
  EXPECT_THAT(hears_within(1min), ElementsAre(Prompt::captioned));
}

TEST(SpokenPrompts, AreAllThereInEachLanguage) {
  for (const char* language : {"en", "es"}) {
    const Prompts prompts = speak_prompts({language}).value();
    EXPECT_EQ(prompts.size(), 2 * (static_cast<size_t>(digit_prompt(8)) + 1));
    for (const auto& [which, samples] : prompts) {
      ASSERT_GT(std::ssize(samples), which.second / 2);
      EXPECT_GT(std::ranges::max(samples), 0.1f);
    }
  }
}

}  // namespace
}  // namespace tidemesh::phone
