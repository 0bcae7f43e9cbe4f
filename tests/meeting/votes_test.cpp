// Each person has one vote, and all end with the same result.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <numeric>

#include "meeting/gathering.h"
#include "meeting/votes/close_wait.h"

namespace tidemesh::meeting {
namespace {

using testing::HasSubstr;
using Counts = std::vector<size_t>;

class AVote : public Gathering {
 protected:
  using Verb = Action::Verb;

  static Identity voter(uint64_t number) { return Identity{derive_key({}, fmt::format("voter {}", number))}; }
  static std::string refusal(const auto& outcome) { return outcome ? "" : outcome.error().message; }

  void ask(const std::string& text = "Move the depot?") {
    question = act(ada, {.verb = Verb::ask, .text = text}).value();
  }
  Result<EntryId> vote(Machine& at, const std::string& choice) {
    return act(at, {.verb = Verb::vote, .text = choice});
  }
  Entry ballot(uint64_t guest, uint8_t choice, const Key& key) const {
    return Entry::sign(voter(guest), key, 0, Ballot{question, today(), choice});
  }
  Result<> vote_as_guest(Machine& host, uint64_t guest, uint8_t choice) {
    return host->submit(now, ballot(guest, choice, host->log().key()));
  }
  Result<EntryId> close_at(Machine& chair, bool at_once = false) {
    const Meeting& meeting = chair.run->meeting;
    return CloseWait::begin(now, meeting, chair.id(), {.verb = Verb::close_vote, .at_once = at_once})
        .and_then([&](CloseWait wait) {
          for (;; run_for(20ms)) {
            if (const std::optional<Result<Action>> close = wait.poll(now, meeting)) return *close;
          }
        })
        .and_then([&](const Action& action) { return act(chair, action); });
  }
  void close() { ASSERT_EQ(refusal(close_at(ada)), ""); }
  void heal() {
    for (Machine& each : machines) each.side = 0;
    run_for(30s);
  }
  Vote seen_at(Machine& at) const { return at->view(now).votes.at(0); }
  void expect_everywhere(const Counts& counts) {
    for (Machine& each : machines) {
      if (!each.run || !each->is_admitted()) continue;
      EXPECT_EQ(seen_at(each).counts, counts) << int{each.number};
    }
  }
  // What a changed node could send.
  void push(Machine& cheat, const Body& body, const std::optional<Basis>& basis = {}) {
    Mesh& mesh = cheat.run->mesh;
    for (const Peer peer : mesh.linked())
      mesh.post(peer, encode(Pushed{Entry::sign(mesh.identity(), cheat->log().key(), today(), body, basis)}));
    run_for(5s);
  }
  void push_batch(Machine& cheat, const Entry& ballot, uint8_t choice, std::optional<Date> taken = {}) {
    push(cheat, Ballots{question,
                        taken.value_or(today()),
                        {{ballot.author, ballot.as<Ballot>()->revision, choice, ballot.signature}}});
  }

  Machine& ada = add();
  Machine& bo = add();
  Machine& cy = add();
  Machine& di = add();
  EntryId question = 0;
};

TEST_F(AVote, CountsTheLastChoiceOfEachMemberAndGuestOnce) {
  ask();
  for (Machine* each : {&ada, &bo, &cy, &bo}) ASSERT_TRUE(vote(*each, "yes"));
  ASSERT_TRUE(vote(cy, "2"));
  const Entry repeated = ballot(0, 2, ada->log().key());
  for (Machine* host : {&bo, &bo, &cy}) ASSERT_TRUE((*host)->submit(now, repeated));
  ASSERT_TRUE(vote_as_guest(bo, 1, 0));
  run_for(10ms);
  ASSERT_TRUE(vote_as_guest(di, 1, 1));
  run_for(2s);
  expect_everywhere({2, 2, 1});
  EXPECT_EQ(seen_at(cy).own.value().choice, 1);
  EXPECT_EQ(seen_at(cy).own.value().state, Vote::Own::State::counted);
  EXPECT_FALSE(seen_at(di).own);
}

TEST_F(AVote, TakesAChoiceAsPeopleTypeIt) {
  ASSERT_TRUE(act(ada, {.verb = Verb::ask, .text = "Q", .choices = {"Sí", "Año", "Ano", "Té", "Tè", "Да"}}));
  run_for(1s);
  const auto counted = [&](Machine& at, const std::string& typed) {
    const bool is_taken = vote(at, typed).has_value();
    run_for(1s);
    return is_taken ? int{seen_at(at).own.value().choice} : -1;
  };
  for (const char* typed : {"SÍ", "si", "si\u0301", "\u00a0Sí ", "\ufeffsí\u200b", "１"})
    EXPECT_EQ(counted(bo, typed), 0) << typed;
  EXPECT_EQ(counted(cy, "AÑO"), 1);
  EXPECT_EQ(counted(cy, "ano"), 2);
  EXPECT_EQ(counted(cy, "да"), 5);
  for (const char* typed : {"te", "\xff", ""}) EXPECT_EQ(counted(di, typed), -1) << typed;
  EXPECT_THAT(refusal(act(ada, {.verb = Verb::ask, .text = "R", .choices = {"Sí", "SÍ"}})),
              HasSubstr("twice"));
}

TEST_F(AVote, AmongNumbersTakesNoNumberForAPlace) {
  ASSERT_TRUE(act(ada, {.verb = Verb::ask, .text = "How long?", .choices = {"2 days ", "3 days", "5"}}));
  run_for(1s);
  for (const char* number : {"1", "2", "3"}) EXPECT_THAT(refusal(vote(bo, number)), HasSubstr("no choice"));
  ASSERT_TRUE(vote(cy, "2 days"));
  ASSERT_TRUE(vote(di, " 5"));
  run_for(2s);
  expect_everywhere({1, 0, 1});
}

TEST_F(AVote, NorAmongTheNumbersOfAnotherScript) {
  ASSERT_TRUE(act(ada, {.verb = Verb::ask, .text = "How many?", .choices = {"٢", "١"}}));
  EXPECT_THAT(refusal(vote(bo, "1")), HasSubstr("no choice"));
  ASSERT_TRUE(vote(bo, "١"));
  run_for(1s);
  expect_everywhere({0, 1});
}

TEST_F(AVote, RefusesWhatMakesNoSenseAndSaysWhy) {
  const auto asking = [&](const std::string& text, const std::vector<std::string>& choices = {}) {
    return refusal(ada->act(now, {.verb = Verb::ask, .text = text, .choices = choices}));
  };
  EXPECT_THAT(refusal(vote(bo, "yes")), HasSubstr("no chair has asked"));
  EXPECT_THAT(refusal(act(bo, {.verb = Verb::ask, .text = "Me?"})), HasSubstr("only a chair"));
  EXPECT_THAT(asking(" "), HasSubstr("cannot be empty"));
  EXPECT_THAT(asking(std::string(301, 'x')), HasSubstr("300 bytes"));
  EXPECT_THAT(asking("Q", {"a"}), HasSubstr("2 to 8 choices"));
  EXPECT_THAT(asking("Q", {"a", "A"}), HasSubstr("twice"));
  EXPECT_THAT(asking("Q", {"La Paz", "La \u00a0Paz"}), HasSubstr("twice"));
  EXPECT_THAT(asking("Q", {"a", "\u200b"}), HasSubstr("empty"));
  EXPECT_THAT(asking("Q", {"a", std::string(65, 'b')}), HasSubstr("64 bytes"));
  std::vector<std::string> longest;
  for (const char letter : std::string{"abcdefgh"}) longest.emplace_back(64, letter);
  EXPECT_EQ(asking(std::string(300, 'x'), longest), "");
  EXPECT_THAT(asking(std::string(300, 'x')), HasSubstr("open already"));
  run_for(1s);
  EXPECT_THAT(refusal(vote(bo, "9")), HasSubstr("is no choice"));
  for (size_t times = 0; times < Teller::kMostBallotsOfOne; ++times) ASSERT_TRUE(vote(bo, "8"));
  EXPECT_THAT(refusal(vote(bo, "1")), HasSubstr("your last vote stands"));
  EXPECT_THAT(refusal(act(bo, {Verb::close_vote})), HasSubstr("only a chair"));
  close();
  EXPECT_THAT(refusal(vote(cy, "1")), HasSubstr("is closed"));
  for (const char* text : {"A", "B", "C", "D"}) ask(text);
  EXPECT_THAT(asking("E"), HasSubstr("close one first"));
  EXPECT_THAT(refusal(vote(bo, "yes")), HasSubstr("4 questions fit"));
}

TEST_F(AVote, StaysAsItWasClosedAndListsWhatWasCastBeyondACut) {
  ask();
  ASSERT_TRUE(vote(cy, "no"));
  cy.side = di.side = 1;
  ASSERT_TRUE(vote(ada, "yes") && vote_as_guest(di, 0, 1));
  close();
  run_for(10s);
  ASSERT_TRUE(vote(di, "no") && vote(cy, "yes"));
  heal();
  expect_everywhere({1, 1, 0});
  EXPECT_EQ(seen_at(bo).late, 3U);
  EXPECT_EQ(seen_at(di).own.value().state, Vote::Own::State::late);
  EXPECT_EQ(seen_at(cy).own.value().choice, 1);
  EXPECT_EQ(seen_at(cy).own.value().late_choice, 0);
  EXPECT_EQ(list_ballots(bo->log(), bo->history().ballots(), polls_in(bo->log()).at(0), {}).size(), 5U);
}

TEST_F(AVote, HasACloseByWhoseDateAnOlderBuildCountsTheSameBallots) {
  ask();
  ASSERT_TRUE(vote(cy, "no") && vote(bo, "yes"));
  run_for(1s);
  close();
  const VoteClosed& order = *(*bo->log().all<VoteClosed>().begin()).as<VoteClosed>();
  EXPECT_EQ(order.voters, 2U);
  for (const auto& [voter, papers] : bo->history().ballots().voters_on(order.question))
    EXPECT_LE(papers.front().taken, order.until);
}

TEST_F(AVote, WaitsAtTheCloseForBallotsThatAreOnTheirWay) {
  ask();
  di.side = 1;
  ASSERT_TRUE(di->act(now, {.verb = Verb::vote, .text = "no"}));
  run_for(300ms);
  di.side = 0;
  ASSERT_TRUE(vote_as_guest(cy, 0, 2));
  close();
  expect_everywhere({0, 1, 1});
  const Vote result = seen_at(bo);
  EXPECT_TRUE(result.late == 0 && result.out_of_reach.nodes == 0 && !result.is_unchecked);
}

TEST_F(AVote, IsNotClosedFromAnOldDiskAloneUnlessTheChairInsists) {
  ask();
  ada.run.reset();
  ASSERT_TRUE(vote(bo, "no"));
  ada.side = 1;
  start(ada);
  run_for(5s);
  EXPECT_THAT(refusal(close_at(ada)), HasSubstr("may lack ballots"));
  EXPECT_TRUE(close_at(ada, true));
}

TEST_F(AVote, IsClosedByAChairWhoIsBackAloneIfTheOthersWereNewcomersAndLeftFirst) {
  ask();
  ASSERT_TRUE(vote(bo, "no"));
  for (Machine& each : machines | std::views::reverse) {
    each->leave(now);
    run_for(3s);
    each.run.reset();
  }
  start(ada);
  run_for(5s);
  ASSERT_TRUE(vote_as_guest(ada, 1, 0));
  close();
  expect_everywhere({1, 1, 0});
}

TEST_F(AVote, IsNotClosedFromANewFolderWithASlowClockBesideOneWhoMissedTheBallots) {
  ask();
  const auto leave = [&](Machine& machine) {
    machine->leave(now);
    run_for(3s);
    machine.run.reset();
  };
  leave(di);
  ASSERT_TRUE(vote(bo, "yes") && vote(cy, "yes"));
  for (Machine* each : {&ada, &bo, &cy}) leave(*each);
  ada.disk.clear();
  ada.clock_ahead = -static_cast<int64_t>(kHour);
  start(di);
  start(ada);
  run_for(10s);
  EXPECT_THAT(refusal(close_at(ada)), HasSubstr("may lack ballots"));
  EXPECT_TRUE(close_at(ada, true));

  ASSERT_TRUE(ada->carry_on(now));
  ask("Shall we begin?");
  ASSERT_TRUE(vote(di, "no"));
  close();
}

TEST_F(AVote, IsClosedByADeputyWhoSawItAskedThoughFewAreBackAfterALongBreak) {
  ASSERT_TRUE(act(ada, {Verb::appoint, bo.id().to_string()}));
  for (Machine& each : machines | std::views::reverse) {
    each->leave(now);
    run_for(3s);
    each.run.reset();
  }
  now += 72h;
  start(ada);
  start(bo);
  run_for(10s);
  ask();
  ASSERT_TRUE(vote(ada, "yes"));
  EXPECT_EQ(refusal(close_at(bo)), "");
}

TEST_F(AVote, DISABLED_CountsAChangeOfMindFromAnOldFolderThoughItsNodeRestartsFirst) {
  ask();
  const Bytes backup = bo.disk;
  ASSERT_TRUE(vote(bo, "yes"));
  bo.disk = backup;
  bo.clock_ahead = -static_cast<int64_t>(kHour);
  bo.side = 1;
  start(bo);
  run_for(15s);
  ASSERT_EQ(refusal(vote(bo, "no")), "");
  start(bo);
  heal();
  expect_everywhere({0, 1, 0});
}

TEST_F(AVote, RevivesNoChoiceFromABackupWithARightClock) {
  ask();
  bo.side = 1;
  ASSERT_TRUE(vote(bo, "no"));
  const Bytes backup = bo.disk;
  heal();
  ASSERT_TRUE(vote(bo, "yes"));
  bo.disk = backup;
  start(bo);
  heal();
  expect_everywhere({1, 0, 0});
}

TEST_F(AVote, CountsAChangeOfMindFromAnOldFolderWithASlowClock) {
  ask();
  const Bytes backup = bo.disk;
  ASSERT_TRUE(vote(bo, "yes"));
  bo.disk = backup;
  bo.clock_ahead = -static_cast<int64_t>(kHour);
  bo.side = 1;
  start(bo);
  run_for(15s);
  ASSERT_EQ(refusal(vote(bo, "no")), "");
  heal();
  expect_everywhere({0, 1, 0});
}

TEST_F(AVote, TakesNoBallotThatIsDatedBack) {
  ask();
  ASSERT_TRUE(vote(di, "yes"));
  const Date while_open = today();
  close();
  push_batch(di, Entry::sign(di.run->mesh.identity(), ada->log().key(), 0, Ballot{question, today(), 1}), 1,
             while_open);
  push_batch(di, ballot(0, 1, ada->log().key()), 1, while_open);
  expect_everywhere({1, 0, 0});
  EXPECT_EQ(seen_at(bo).late, 2U);
}

TEST_F(AVote, ThatIsClosedOnBothSidesOfACutIsDisputed) {
  ASSERT_TRUE(act(ada, {Verb::appoint, cy.id().to_string()}));
  ask();
  ASSERT_TRUE(vote(ada, "yes"));
  cy.side = di.side = 1;
  close();
  ASSERT_TRUE(vote(cy, "no") && vote(di, "no") && close_at(cy, true));
  heal();
  expect_everywhere({1, 0, 0});
  EXPECT_EQ(seen_at(di).disputed, (std::vector<Counts>{{1, 2, 0}}));
}

TEST_F(AVote, IsNotOpenedAgainByADismissal) {
  ASSERT_TRUE(act(ada, {Verb::appoint, cy.id().to_string()}));
  ask();
  cy.side = di.side = 1;
  ASSERT_TRUE(vote(di, "no") && close_at(cy, true) && vote(bo, "yes"));
  ASSERT_TRUE(act(cy, {.verb = Verb::ask, .text = "Beyond?"}) && vote(di, "yes"));
  ASSERT_TRUE(act(ada, {Verb::dismiss, cy.id().to_string()}));
  heal();
  expect_everywhere({0, 1, 0});
  const std::vector<Vote> all = bo->teller().all_for(bo.id());
  ASSERT_EQ(all.size(), 2U);
  for (const Vote& each : all) EXPECT_TRUE(each.closed && each.is_void) << each.question;
  EXPECT_EQ(all.back().counts, (Counts{1, 0, 0}));
  EXPECT_EQ(find_poll(bo->log(), "")->question().text, "Beyond?");

  close();
  expect_everywhere({1, 1, 0});
  EXPECT_EQ(seen_at(di).disputed, (std::vector<Counts>{{0, 1, 0}}));
}

TEST_F(AVote, NorIfThatChairWasAppointedAfterTheQuestion) {
  for (const char* text : {"For the first time?", "Again?"}) {
    ask(text);
    ASSERT_TRUE(act(ada, {Verb::appoint, cy.id().to_string()}));
    cy.side = di.side = 1;
    ASSERT_TRUE(vote(di, "no") && close_at(cy, true));
    ASSERT_TRUE(act(ada, {Verb::dismiss, cy.id().to_string()}));
    heal();
    const Vote seen = bo->teller().all_for(bo.id()).back();
    EXPECT_TRUE(seen.closed && seen.is_void) << text;
    EXPECT_EQ(seen.counts, (Counts{0, 1, 0})) << text;
  }
}

TEST_F(AVote, OutlastsTheOtherVoidOrdersOfABusyChair) {
  ASSERT_TRUE(act(ada, {Verb::appoint, cy.id().to_string()}));
  cy.side = di.side = 1;
  for (int each = 0; each < 8; ++each) {
    for (int turn = 0; turn < 50; ++turn)
      ASSERT_TRUE(act(cy, {turn % 2 == 0 ? Verb::mute : Verb::unmute, di.id().to_string()}));
    ASSERT_TRUE(act(cy, {.verb = Verb::ask, .text = fmt::format("Point {}?", each)}));
    ASSERT_TRUE(vote(di, "no") && close_at(cy, true));
  }
  ASSERT_TRUE(act(ada, {Verb::dismiss, cy.id().to_string()}));
  heal();
  run_for(2min);  // so many orders come slowly on these lines
  for (Machine& at : machines) {
    const std::vector<Vote> all = at->teller().all_for(at.id());
    ASSERT_EQ(all.size(), 8U);
    for (const Vote& each : all) EXPECT_EQ(each.counts, (Counts{0, 1, 0})) << each.question;
  }
}

TEST_F(AVote, OutlastsHundredsOfItsOtherVoidVotes) {
  ASSERT_TRUE(act(ada, {Verb::appoint, cy.id().to_string()}));
  cy.side = di.side = 1;
  for (int each = 0; each < 150; ++each) {
    ASSERT_TRUE(act(cy, {.verb = Verb::ask, .text = fmt::format("Point {}?", each)}));
    ASSERT_TRUE(close_at(cy, true));
  }
  ASSERT_TRUE(act(ada, {Verb::dismiss, cy.id().to_string()}));
  heal();
  EXPECT_EQ(polls_in(cy->log()).size(), 150U);
}

TEST_F(AVote, CannotBeClosedByTheFirstOfMoreFormerChairsThanItCanName) {
  ASSERT_TRUE(act(ada, {Verb::appoint, cy.id().to_string()}));
  const Basis term{cy->log().orders().chairs().term_of(cy.id())->id};
  ASSERT_TRUE(act(ada, {Verb::dismiss, cy.id().to_string()}));
  for (size_t each = 0; each < Chairs::kMostNamed; ++each) {
    Machine& other = add();
    run_for(5s);
    ASSERT_TRUE(act(ada, {Verb::appoint, other.id().to_string()}));
    ASSERT_TRUE(act(ada, {Verb::dismiss, other.id().to_string()}));
  }
  ask();
  push(cy, VoteClosed{question, 0, 0, Outcome{{{0}, {9}, {0}}}}, term);
  EXPECT_EQ(bo->log().orders().void_orders_of(cy.id()).size(), 1U);
  EXPECT_FALSE(seen_at(bo).closed);
}

TEST_F(AVote, CannotBeClosedByAChairWhoWasDismissedBeforeIt) {
  ASSERT_TRUE(act(ada, {Verb::appoint, cy.id().to_string()}));
  const Basis term{cy->log().orders().chairs().term_of(cy.id())->id};
  ASSERT_TRUE(act(ada, {Verb::dismiss, cy.id().to_string()}));
  ask();
  push(cy, VoteClosed{question, 0, 0, Outcome{{{0}, {9}, {0}}}}, term);
  EXPECT_EQ(bo->log().orders().void_orders_of(cy.id()).size(), 1U);
  EXPECT_FALSE(seen_at(bo).closed);
}

TEST_F(AVote, ThatWasClosedByADateKeepsItsResult) {
  ask();
  ASSERT_TRUE(vote(bo, "yes"));
  cy.side = di.side = 1;
  ASSERT_TRUE(vote(di, "no"));
  push(ada, VoteClosed{question, today() + 5000, 1},
       Basis{ada->log().orders().chairs().term_of(ada.id())->id});
  run_for(10s);
  ASSERT_TRUE(vote(di, "abstain"));
  heal();
  ada.side = 1;
  ada.clock_ahead = -static_cast<int64_t>(kHour);
  start(ada);
  run_for(5s);
  ASSERT_TRUE(act(ada, {Verb::remove, bo.id().to_string()}));
  expect_everywhere({1, 1, 0});
  EXPECT_EQ(seen_at(ada).since_close, 1U);
}

TEST_F(AVote, KeepsItsResultThoughANamedBallotIsMissing) {
  ask();
  const TallyPage page{0, {{7, {{TallyPage::kCounted}}}}};
  push(ada, VoteClosed{question, 0, 0, Outcome{.counts = {{1}, {0}, {0}}, .first = page}},
       Basis{ada->log().orders().chairs().term_of(ada.id())->id});
  expect_everywhere({1, 0, 0});
  EXPECT_TRUE(seen_at(bo).is_unchecked);
}

TEST_F(AVote, CallsNoBallotLateThatAMissingBatchMayRepeat) {
  ask();
  ASSERT_TRUE(vote(bo, "yes"));
  const TallyPage page{0, {{7, {{TallyPage::kCounted}}}}};
  push(ada, VoteClosed{question, 0, 0, Outcome{.counts = {{1}, {0}, {0}}, .first = page}},
       Basis{ada->log().orders().chairs().term_of(ada.id())->id});
  EXPECT_EQ(seen_at(bo).late, 0U);
}

TEST_F(AVote, IsNotOverturnedByALaterCloseByADate) {
  ask();
  ASSERT_TRUE(vote(bo, "yes"));
  close();
  const Entry late = ballot(2, 1, cy->log().key());
  push_batch(cy, late, 1);
  push(ada, VoteClosed{question, today(), 2}, Basis{ada->log().orders().chairs().term_of(ada.id())->id});
  expect_everywhere({1, 0, 0});
}

TEST_F(AVote, NamesItsBallotsOnAsManyPagesAsItTakes) {
  for (Machine& each : machines) each.run->mesh.set_strength(now, Rate::from_kbps(25'000));
  ask();
  for (uint64_t guest = 0; guest < 300; ++guest, run_for(40ms))
    ASSERT_TRUE(vote_as_guest(machines[guest % 4], guest, guest % 3));
  close();
  run_for(5s);
  expect_everywhere({100, 100, 100});
  EXPECT_GE(bo->history().ballots().pages(), 3U);
  EXPECT_FALSE(seen_at(bo).is_unchecked);
}

TEST_F(AVote, LosesNoBallotToTheSlowClockOfAChairWhoIsAlone) {
  ask();
  ASSERT_TRUE(vote(bo, "no"));
  ada.side = 1;
  ada.clock_ahead = -static_cast<int64_t>(kDay);
  start(ada);
  run_for(5s);
  ASSERT_TRUE(close_at(ada, true));
  heal();
  EXPECT_TRUE(seen_at(bo).closed);
  expect_everywhere({0, 1, 0});
}

TEST_F(AVote, LeavesOutWhoIsRemovedBeforeTheCloseButNotAfter) {
  ask();
  for (Machine* each : {&bo, &cy, &di}) ASSERT_TRUE(vote(*each, "no"));
  ASSERT_TRUE(act(ada, {Verb::remove, di.id().to_string()}));
  expect_everywhere({0, 2, 0});
  close();
  ASSERT_TRUE(act(ada, {Verb::remove, cy.id().to_string()}));
  ASSERT_TRUE(act(ada, {.verb = Verb::admit, .who = di.id().to_string(), .text = "Di"}));
  run_for(10s);
  expect_everywhere({0, 2, 0});
  EXPECT_EQ(seen_at(bo).struck, 1U);
}

TEST_F(AVote, TakesNoBallotThatItsHostHasAlteredAndNoneSpoilsItsBatch) {
  ask();
  const Key& key = ada->log().key();
  push_batch(di, ballot(0, 0, key), 1);
  push_batch(di, ballot(1, 7, key), 7);
  EXPECT_FALSE(di->submit(now, Entry::sign(voter(2), key, 1, Ballot{question, 1, 0})));
  EXPECT_FALSE(vote_as_guest(di, 2, 3));
  ASSERT_TRUE(vote_as_guest(di, 3, 2));
  run_for(2s);
  expect_everywhere({0, 0, 1});
}

TEST_F(AVote, DropsTheVotersThatAChangedNodeMadeUpOnceItIsHidden) {
  ask();
  ASSERT_TRUE(vote(bo, "yes"));
  for (const uint64_t made_up : {0, 1, 2}) push_batch(di, ballot(made_up, 1, ada->log().key()), 1);
  close();
  expect_everywhere({1, 3, 0});
  ASSERT_TRUE(act(ada, {.verb = Verb::remove, .who = di.id().to_string(), .hide = true}));
  expect_everywhere({1, 0, 0});
  EXPECT_EQ(seen_at(cy).struck, 3U);
}

struct AVoteAmidFaults : AVote, testing::WithParamInterface<uint64_t> {
  static constexpr uint64_t kGuests = 12;

  void draw_vote(Machine& at) {
    const auto choice = static_cast<uint8_t>(random.below(3));
    const uint64_t guest = random.below(2 * kGuests);
    const bool is_taken =
        guest < kGuests ? vote_as_guest(at, guest, choice).has_value()
                        : at->act(now, {.verb = Verb::vote, .text = std::to_string(choice + 1)}).has_value();
    if (is_taken) chosen[guest < kGuests ? voter(guest).id() : at.id()].push_back({choice, &at});
    run_for(200ms);  // it is then on that node's disk
  }
  void draw_fault(Machine& at) {
    if (random.chance(0.5)) {
      at.side = static_cast<int>(random.below(2));
    } else if (at.run) {
      at.run.reset();
    } else {
      start(at);
    }
  }

  // The last that a node within reach had taken, or a later one that had come from elsewhere. -1 is for none.
  Counts close_amid_faults() {
    start(ada);
    run_for(15s);
    close_at(ada, true).value();
    for (const auto& [id, ballots] : chosen) {
      may_count[id] = {-1};
      for (const auto& [choice, at] : ballots) {
        if (at->run && at->side == ada.side) may_count[id].clear();
        may_count[id].insert(choice);
      }
    }
    return seen_at(ada).counts;
  }

  Random random{GetParam()};
  std::map<PeerId, std::vector<std::pair<int, const Machine*>>> chosen;
  std::map<PeerId, std::set<int>> may_count;
};

TEST_P(AVoteAmidFaults, EndsEverywhereAsItWasClosedAndListsEachLastChoice) {
  add();
  ask();
  Counts at_close;
  for (int draw = 0; draw < 80; ++draw) {
    if (draw == 60) at_close = close_amid_faults();
    Machine& at = machines[random.below(machines.size())];
    at.run.has_value() && random.chance(0.75) ? draw_vote(at) : draw_fault(at);
    run_for(static_cast<int64_t>(random.below(200)) * 5ms);
  }
  for (Machine& each : machines) start(each);
  heal();
  bo.disk.clear();
  start(bo);
  // It fetches some 70 blocks and all that they list, at 2 kB/s: 7 to 28 s.
  const Instant started_at = now;
  for (Instant asked_at = now;; run_for(100ms)) {
    const std::optional<Verdict> verdict = bo->verdict(Matter::votes, asked_at, now);
    if (verdict && verdict->is_whole() && !verdict->as_of) break;
    if (verdict) asked_at = now;
    ASSERT_LT(now, started_at + 40s) << verdict.value_or(Verdict{}).why;
  }
  Counts counts(3);
  const Poll poll = polls_in(bo->log()).at(0);
  for (const auto& [id, ballots] : chosen) {
    const Voter listed = Count{bo->log(), bo->history().ballots(), poll}.voter(id).value();
    const bool is_counted = listed.fate == Voter::Fate::counted;
    EXPECT_EQ(listed.later.value_or(listed.paper).choice, ballots.back().first);
    EXPECT_THAT(may_count.try_emplace(id, std::set{-1}).first->second,
                testing::Contains(is_counted ? listed.paper.choice : -1));
    if (is_counted) ++counts[listed.paper.choice];
  }
  EXPECT_EQ(counts, at_close);
  EXPECT_GT(chosen.size(), 4U);
  EXPECT_TRUE(seen_at(ada).closed);
  expect_everywhere(counts);
}

INSTANTIATE_TEST_SUITE_P(Seeds, AVoteAmidFaults, testing::Range<uint64_t>(1, 13),
                         testing::PrintToStringParamName());

struct ALargeVote : AVote {
  // All vote within ten seconds. Returns the bytes that each member has sent for each voter.
  double play(size_t nodes, size_t hosts, size_t people) {
    while (machines.size() < nodes) {
      start(machines.emplace_back(static_cast<uint8_t>(machines.size())));
      run_for(100ms);
    }
    for (Machine& each : machines)
      each.run->mesh.set_strength(now, Rate::from_kbps(each.number < hosts ? 25'000 : 3000));
    run_for(15s);
    const auto is_member = [&](size_t number) { return number * nodes % people < nodes; };
    const auto host_of = [&](size_t number) -> Machine& {
      return machines[(number - number * nodes / people) % hosts];
    };
    for (uint32_t number = 0; number < people; ++number, run_for(20ms)) {
      if (is_member(number)) continue;
      Machine& host = host_of(number);
      Pass pass{voter(number).id(), RunTag{number}, host.run->mesh.self().run, today(), "Guest"};
      pass.signature = voter(number).sign(pass.signed_part(host->log().key(), host.id()));
      host->host(now, {pass});
    }
    run_for(30s);
    ask();
    const auto sent = [&] {
      double bytes = 0;
      for (Machine& each : machines) bytes += static_cast<double>(each.run->counters.meeting_bytes_sent);
      return bytes / static_cast<double>(nodes * people);
    };
    const double before = sent();
    const Instant first = now;
    for (size_t number = 0; number < people; ++number) {
      const size_t member = number * nodes / people;
      EXPECT_TRUE(is_member(number)
                      ? machines[member]->act(now, {.verb = Verb::vote, .text = "yes"}).has_value()
                      : vote_as_guest(host_of(number), number, 1).has_value());
      run_for(first + static_cast<int64_t>(number * 10'000 / people) * 1ms - now);
    }
    const Instant last = now;
    const Counts counts{nodes, people - nodes, 0};
    const auto has_all = [&](Machine& each) { return each->teller().shown_to({}).at(0).counts == counts; };
    while (!std::ranges::all_of(machines, has_all) && now < last + 120s) run_for(100ms);
    fmt::print("all have the result {:.1f} s after the last vote, for {:.0f} bytes a voter and member\n",
               to_seconds(now - last), sent() - before);
    expect_everywhere(counts);
    took = now - last;
    return sent() - before;
  }

  Duration took{};
};

TEST_F(ALargeVote, OfHundredsIsCountedEverywhereInSeconds) {
  EXPECT_LT(play(10, 10, 400), 400);
  EXPECT_LE(took, 5s);
}

// These take minutes: run them with --gtest_also_run_disabled_tests.
TEST_F(ALargeVote, DISABLED_OfFiveThousandToo) { EXPECT_LT(play(100, 100, 5000), 300); }
TEST_F(ALargeVote, DISABLED_DoesNotWaitForThinLines) {
  EXPECT_LT(play(130, 42, 2600), 300);
  EXPECT_LE(took, 12s);
}
TEST_F(ALargeVote, DISABLED_AlsoIfMostMembersHaveThinLines) { EXPECT_LT(play(250, 80, 5000), 300); }

}  // namespace
}  // namespace tidemesh::meeting
