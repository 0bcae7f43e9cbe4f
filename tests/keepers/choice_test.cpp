#include "keepers/choice.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "base/algorithms.h"
#include "base/random.h"

namespace tidemesh::keepers {
namespace {

// Each word is a rank's letter and a number, in brackets if absent. A keeper's ends with * for a second vote.
std::vector<Candidate> candidates(const std::string& words) {
  std::vector<Candidate> all;
  std::istringstream in{words};
  for (std::string word; in >> word;) {
    const bool is_present = word[0] != '(';
    const std::string name = word.substr(is_present ? 0 : 1, 2);
    const Keeper keeper{
        {{static_cast<uint8_t>(name[1])}}, 1, static_cast<uint8_t>(word.back() == '*' ? 2 : 1), name};
    all.push_back({keeper, static_cast<Rank>(std::string{"xngrc"}.find(name[0])), is_present});
  }
  return all;
}

std::string chosen(const std::string& keepers, const std::string& others = "") {
  std::vector<std::string> words;
  for (const Keeper& each : choose(candidates(keepers), candidates(others)))
    words.push_back(each.name + (each.votes == 2 ? "*" : ""));
  return fmt::format("{}", fmt::join(words, " "));
}

TEST(TheChoice, GivesAChairTheCastingVoteInACallOfTwo) { EXPECT_EQ(chosen("c1", "n2"), "c1* n2"); }

TEST(TheChoice, LetsAChairAndARelayOutvoteThreeMembers) {
  EXPECT_EQ(chosen("c1", "n2 g3 r4 g5 g6"), "c1* r4* g3 g5 g6");
}

TEST(TheChoice, KeepsThoseWhoAreKeepersAheadOfTheirEquals) {
  EXPECT_EQ(chosen("c1 g2 g3 g4 g5", "g6"), "c1 g2 g3 g4 g5");
}

TEST(TheChoice, ReplacesARegularWhoHasGoneAndOtherwiseKeepsItsPlace) {
  EXPECT_EQ(chosen("c1 g2 g3 g4 (g5)", "g6"), "c1 g2 g3 g4 g6");
  EXPECT_EQ(chosen("c1 g2 g3 (g4) (g5)"), "c1 g2 g3 g4 g5");
}

TEST(TheChoice, DropsANewcomerWhoHasGoneOnlyForThoseWhoWillBeBack) {
  EXPECT_EQ(chosen("c1 n2 (n3)"), "c1* n2");
  EXPECT_EQ(chosen("(c1) n2 n3 n4 (n5)"), "c1 n2 n3 n4 n5");
}

TEST(TheChoice, NeverHandsTheMajorityToThoseWhoAreAbsent) { EXPECT_EQ(chosen("(c1) g2 (x3)"), "c1 g2 x3"); }

// Each of ten comes on 90% of days, and they go in any order.
TEST(TheChoice, LacksAMajorityOnUnderTwoDaysInAHundred) {
  for (const bool has_relay : {false, true}) {
    Random random{1};
    std::vector<Candidate> all =
        candidates(fmt::format("c0 {}1 g2 g3 g4 g5 g6 g7 g8 g9", has_relay ? 'r' : 'g'));
    Keepers keepers = choose(std::span{all}.first(1), std::span{all}.subspan(1));
    const auto choose_again = [&] {
      std::vector<Candidate> named;
      std::vector<Candidate> others;
      int present = 0;
      for (const Keeper& keeper : keepers) {
        const Candidate& own =
            *std::ranges::find(all, keeper.id, [](const Candidate& each) { return each.keeper.id; });
        present |= own.is_present ? 1 << named.size() : 0;
        named.push_back({keeper, own.rank, own.is_present});
      }
      std::ranges::copy_if(all, std::back_inserter(others), [&](const Candidate& each) {
        return each.is_present && !contains(keepers, each.keeper.id, &Keeper::id);
      });
      if (!is_majority(keepers, static_cast<Mask>(present))) return false;
      keepers = choose(named, others);
      return true;
    };
    constexpr int kDays = 20'000;
    int lacking = 0;
    for (int day = 0; day < kDays; ++day) {
      for (Candidate& each : all) each.is_present = random.chance(0.9);
      lacking += choose_again() ? 0 : 1;
      std::ranges::shuffle(all, random);
      for (Candidate& each : all) {
        each.is_present = false;
        choose_again();
      }
    }
    fmt::print("{} a relay: {} of {} days\n", has_relay ? "with" : "without", lacking, kDays);
    EXPECT_LT(lacking, kDays / 50);
  }
}

}  // namespace
}  // namespace tidemesh::keepers
