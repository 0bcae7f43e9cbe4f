#include "keepers/chain.h"

#include <gmock/gmock.h>

namespace tidemesh::keepers {
namespace {

const PeerId kOrganiser{{99}};
const Keeper kAda{{{1}}, 1};
const Keeper kBo{{{2}}, 2};

struct Told {
  Block block;
  PeerId author;
};

Told after(const Told& last, const PeerId& author, Block block) {
  block.number = last.block.number + 1;
  block.previous = last.block.digest();
  return {std::move(block), author};
}

struct AChain : testing::Test {
  static void tell(Chain& to, std::span<const Told> blocks) {
    for (const auto& [block, author] : blocks) to.add(block, author, block.digest());
    to.set_organiser(kOrganiser);
  }

  Chain chain;
  const Told root{{.era = 1, .keepers = {kAda}}, kOrganiser};
  const Told second = after(root, kAda.id, {.ids = {7}, .stops = {70}});
  const Told handover = after(second, kAda.id, {.keepers = {kBo}});
};

TEST_F(AChain, EndsTheSameInEveryOrderOfItsBlocks) {
  const Told abandoned = after(handover, kBo.id, {.ids = {8}});
  const Told carried_on = after(second, kOrganiser, {.era = 3, .keepers = {kAda}});
  const std::array all{root, second, handover, abandoned, carried_on};
  std::array<size_t, 5> order{0, 1, 2, 3, 4};
  do {
    Chain each;
    for (const size_t place : order) tell(each, std::span{all}.subspan(place, 1));
    ASSERT_EQ(each.tip()->digest, carried_on.block.digest());
    ASSERT_EQ(each.saved_in(7), 2U);
    ASSERT_EQ(each.stopped_in(70), 2U);
    ASSERT_EQ(each.saved_in(8), std::nullopt);
  } while (std::ranges::next_permutation(order).found);
}

TEST_F(AChain, TakesABlockOnlyFromAKeeperOfItsPlace) {
  tell(chain, std::array{root, second, handover, after(handover, kAda.id, {.ids = {8}}),
                         after(handover, kOrganiser, {.ids = {9}})});
  EXPECT_EQ(chain.length(), 3U);
}

TEST_F(AChain, TakesARootOnlyFromTheOrganiser) {
  tell(chain, std::array{root, after(root, kAda.id, {.era = 3, .keepers = {kBo}}),
                         Told{{.era = 4, .keepers = {kBo}}, kBo.id}});
  EXPECT_EQ(chain.tip()->digest, root.block.digest());
}

TEST_F(AChain, IsNotKeptFromABlockByAStrangerWhoTellsOfItFirst) {
  tell(chain, std::array{Told{second.block, kBo.id}, second, root});
  EXPECT_EQ(chain.saved_in(7), 2U);
}

TEST_F(AChain, SavesNothingBeyondAGap) {
  tell(chain, std::array{root, handover, after(handover, kBo.id, {.ids = {8}})});
  EXPECT_EQ(chain.length(), 1U);
  EXPECT_EQ(chain.saved_in(8), std::nullopt);
}

}  // namespace
}  // namespace tidemesh::keepers
