#include "meeting/history/reunion.h"

#include "meeting/history_rig.h"
#include "meeting/room.h"

namespace tidemesh::meeting {
namespace {

using AHealedCut = Room;

TEST_F(AHealedCut, LeavesTheChatIncompleteUntilWhatWasSaidBeyondItHasCome) {
  gather(ada, bo, cy, di);
  cy.side = di.side = 1;
  pass(5s);
  for (uint64_t number = 0; number < 50; ++number)
    ASSERT_TRUE(
        give(cy.run->meeting, signed_by(cy, today() + number, Post{RunTag{1}, number, 0, "Cy", "x"})));
  pass(100s);
  const Meeting& meeting = ada.run->meeting;
  ASSERT_TRUE(meeting.is_complete(Section::chat, now));

  cy.side = di.side = 0;
  const Instant end = now + 30s;
  while (ada.run->mesh.linked().size() < 2 && now < end) pass(10ms);
  pass(150ms);
  for (; meeting.history().archive().size(Section::chat) < 50 && now < end; pass(10ms))
    ASSERT_FALSE(meeting.is_complete(Section::chat, now));
  pass(5s);
  EXPECT_LT(now, end);
  EXPECT_TRUE(meeting.is_complete(Section::chat, now));
}

// Whoever is `far` can never reach Cy, Di or Mal, and hears of them only through the others.
class BeyondACut : public Room {
 protected:
  void deliver(const Laptop& from, Laptop& to, Instant arrived, Datagram& datagram) override {
    const auto is_beyond = [&](const Laptop& each) { return &each == &cy || &each == &di || &each == &mal; };
    if (!(&from == far && is_beyond(to)) && !(&to == far && is_beyond(from)))
      Room::deliver(from, to, arrived, datagram);
  }
  void talk(Laptop& author) {
    for (const uint64_t end = said + 50; said < end; ++said) {
      const Post post{RunTag{static_cast<uint32_t>(said + 1)}, 0, 0, author.name, "x"};
      ASSERT_TRUE(give(author.run->meeting, signed_by(author, today() + said, post)));
    }
  }
  void cut_for(Duration time) {
    cy.side = di.side = 1;
    pass(5s);
    talk(cy);
    pass(time - 5s);
  }
  static bool hears_of(const Laptop& at, const Laptop& other) {
    const std::optional<Peer> peer = at.run->mesh.find(other.id);
    return peer && !at.run->mesh.is_suspected(*peer);
  }
  // From the turn after it has heard that somebody is back.
  void heal_and_expect_no_part_for_the_whole(const Laptop& at) {
    const Meeting& meeting = at.run->meeting;
    ASSERT_TRUE(meeting.is_complete(Section::chat, now));
    ASSERT_FALSE(hears_of(at, cy));
    cy.side = di.side = mal.side = 0;
    const Instant end = now + 20s;
    while (!hears_of(at, cy) && now < end) pass(10ms);
    pass(110ms);
    while (!meeting.is_complete(Section::chat, now) && now < end) pass(10ms);
    EXPECT_LT(now, end);
    EXPECT_EQ(meeting.history().archive().size(Section::chat), said);
  }

  const Laptop* far = nullptr;
  uint64_t said = 0;
};

TEST_F(BeyondACut, WhatWasSaidIsAwaitedByANodeThatHadNoLinkAcross) {
  far = &bo;
  gather(ada, bo, cy, di);
  cut_for(100s);
  heal_and_expect_no_part_for_the_whole(bo);
}

TEST_F(BeyondACut, AndByOneThatCameMeanwhile) {
  far = &bo;
  gather(ada, cy, di, laptop("Eve"));
  cut_for(60s);
  gather(bo);
  heal_and_expect_no_part_for_the_whole(bo);
}

TEST_F(BeyondACut, AndEachTimeThatTheCutRecurs) {
  gather(ada, bo, cy, di);
  for (int time = 0; time < 10; ++time) {
    cut_for(20s);
    heal_and_expect_no_part_for_the_whole(ada);
  }
}

TEST_F(BeyondACut, AndThoughAThirdSideHasNothingToTell) {
  far = &bo;
  Laptop &eve = laptop("Eve"), &flo = laptop("Flo");
  gather(ada, bo, cy, di, eve, flo);
  eve.side = flo.side = 2;
  cut_for(100s);
  eve.side = flo.side = 0;
  heal_and_expect_no_part_for_the_whole(bo);
}

TEST_F(BeyondACut, SomebodyWhoWasAloneAndSaidNothingHoldsNobodyUp) {
  far = &bo;
  gather(ada, bo, cy);
  for (int more = 0; more < 10; ++more) start(laptop(fmt::format("Member {}", more)));
  for (const bool sleeps : {false, true}) {
    pass(30s);
    cy.side = 1;
    cy.asleep = sleeps;
    pass(60s);
    ASSERT_FALSE(hears_of(bo, cy));
    cy.side = 0;
    cy.asleep = false;
    for (const Instant end = now + 15s; now < end; pass(10ms))
      ASSERT_TRUE(bo.run->meeting.is_complete(Section::chat, now)) << sleeps;
    EXPECT_TRUE(hears_of(bo, cy));
  }
  cut_for(60s);
  heal_and_expect_no_part_for_the_whole(bo);
}

TEST_F(BeyondACut, ButOneWhoSaidSomethingDoes) {
  far = &bo;
  gather(ada, bo, cy);
  for (int more = 0; more < 10; ++more) start(laptop(fmt::format("Member {}", more)));
  pass(30s);
  cut_for(60s);
  heal_and_expect_no_part_for_the_whole(bo);
}

TEST_F(BeyondACut, SoDoTwoWhoWereAloneBeforeTheyMetAndTalked) {
  far = &bo;
  gather(ada, bo, cy, di);
  for (int more = 0; more < 10; ++more) start(laptop(fmt::format("Member {}", more)));
  pass(30s);
  cy.side = 1;
  di.side = 2;
  pass(20s);
  di.side = 1;
  pass(40s);
  ASSERT_TRUE(hears_of(cy, di));
  cut_for(30s);
  heal_and_expect_no_part_for_the_whole(bo);
}

TEST(ThoseWhoSayThatTheyAreBack, AreAwaitedForHalfOfTheTimeHoweverManyKeysTheyHave) {
  Returns returns;
  int awaited = 0;
  uint32_t runs = 0;
  for (Instant now{1000s}; now < Instant{4600s}; now += 1s) {
    returns.add(now, RunTag{++runs});
    returns.tick(now, [](RunTag) { return true; });
    awaited += returns.awaits_any() ? 1 : 0;
  }
  EXPECT_NEAR(awaited, 1860, 15);
}

TEST(AMemberWhoComesAndGoesAndNeverAnswers, IsAwaitedForAQuarterOfTheTime) {
  Reunion reunion;
  int awaited = 0;
  for (Instant now{1000s}; now < Instant{1600s}; now += 1s) {
    reunion.note_lost(RunTag{1});
    reunion.note_linked(now, RunTag{1});
    awaited += reunion.is_under_way(now) ? 1 : 0;
  }
  EXPECT_EQ(awaited, 150);
}

}  // namespace
}  // namespace tidemesh::meeting
