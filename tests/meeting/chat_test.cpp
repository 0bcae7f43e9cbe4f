// No flood takes a message from anybody, and a chair can put one out of sight.

#include "meeting/gathering.h"
#include "meeting/history_rig.h"

namespace tidemesh::meeting {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using Verb = Action::Verb;

class TheChat : public Gathering {
 protected:
  Machine& add_strong() {
    Machine& machine = add();
    machine.run->mesh.set_strength(now, Rate::from_kbps(25'000));
    return machine;
  }
  static Identity guest(uint64_t number) { return Identity{derive_key({}, std::to_string(number))}; }

  // It is there for long enough to be given a badge.
  void host_guests(Machine& host, uint64_t first, uint64_t count) {
    for (const Hosting::Stage stage : {Hosting::Stage::here, Hosting::Stage::gone}) {
      for (uint64_t number = first; number < first + count; ++number) {
        Pass pass{guest(number).id(), RunTag{static_cast<uint32_t>(number + 1)}, host.run->mesh.self().run,
                  today()};
        pass.signature = guest(number).sign(pass.signed_part(host->log().key(), host.id()));
        host->host(now, {pass, stage});
      }
      run_for(3s);
    }
  }
  Entry post(const Identity& author, uint64_t number, const std::string& text) {
    return Entry::sign(author, machines[0]->log().key(), today(), Post{RunTag{1}, number, 0, "", text});
  }
  // They come to that node alone, and it passes them on as it is asked.
  void flood(Machine& at, uint64_t keys, uint64_t each) {
    for (uint64_t key = 0; key < keys; ++key) {
      const Identity author = guest(key);
      for (uint64_t number = 0; number < each; ++number)
        ASSERT_TRUE(give(at.run->meeting, post(author, number, "flood")));
    }
  }
  void wait_until_alike(Machine& one, Machine& other) {
    const auto hash = [](Machine& at) { return at->history().archive().hash(Section::chat); };
    for (int seconds = 0; seconds < 120 && hash(one) != hash(other); ++seconds) run_for(1s);
    run_for(3s);
  }
};

// Each of these has really come, through an open door, and none has been removed.
TEST_F(TheChat, ReachesALatecomerWholeThoughACrowdHasFloodedIt) {
  Machine& ada = add_strong();
  for (uint64_t number = 0; number < 500; ++number)
    give(ada.run->meeting, post(Identity{Seed{0, 1}}, number, "honest"));
  host_guests(ada, 0, 40);
  flood(ada, 40, 500);
  run_for(20s);
  Machine& bo = add_strong();
  EXPECT_FALSE(bo->is_complete(Section::chat, now));
  wait_until_alike(ada, bo);
  for (int restarts = 0; restarts < 2; ++restarts, start(bo), run_for(5s)) {
    EXPECT_EQ(messages_at(bo.run->meeting), 20'500u);
    EXPECT_EQ(std::ranges::count(chat_at(bo.run->meeting), "honest"), 500);
    EXPECT_TRUE(bo->is_complete(Section::chat, now));
    EXPECT_THAT(bo->view(now).chat_missed, IsEmpty());
  }
}

TEST_F(TheChat, IsWholeOnBothSidesOfACutBeyondWhichItWasFlooded) {
  Machine &ada = add_strong(), &bo = add_strong();
  bo.side = 1;
  run_for(10s);
  flood(bo, 2, 1100);
  ASSERT_TRUE(say(ada, "Where are they?"));
  run_for(20s);
  bo.side = 0;
  wait_until_alike(ada, bo);
  for (Machine* each : {&ada, &bo}) EXPECT_EQ(messages_at(each->run->meeting), 2201u);
}

TEST_F(TheChat, ShowsAMessageThatNobodyHasAsMissing) {
  Machine &ada = add_strong(), &bo = add_strong();
  for (const uint64_t number : {0, 2}) give(bo.run->meeting, post(kCy, number, "report"));
  run_for(12s);
  EXPECT_THAT(ada->view(now).chat_missed, ElementsAre(kCy.id()));
  give(bo.run->meeting, post(kCy, 1, "report"));
  run_for(5s);
  EXPECT_THAT(ada->view(now).chat_missed, IsEmpty());
}

TEST_F(TheChat, KeepsNoLatecomerWaitingForAMessageThatNobodyHas) {
  Machine& ada = add_strong();
  for (const uint64_t number : {0, 2}) give(ada.run->meeting, post(kCy, number, "report"));
  run_for(70s);
  Machine& late = add_strong();
  run_for(5s);
  EXPECT_TRUE(late->is_complete(Section::chat, now));
  EXPECT_THAT(late->view(now).chat_missed, ElementsAre(kCy.id()));
}

// A host's real guests and a flooder's keys write the same entries, so only the chair's order tells them
// apart.
struct AHostsGuests : TheChat {
  void SetUp() override {
    add_strong();
    Machine& host = add_strong();
    ASSERT_TRUE(say(machines[0], "welcome"));
    ASSERT_TRUE(say(host, "flood"));
    host_guests(host, 0, 50);
    flood(host, 50, 10);
    wait_until_alike(machines[0], host);
  }
  void remove(bool hide) {
    ASSERT_TRUE(act(machines[0], {.verb = Verb::remove, .who = machines[1].id().to_string(), .hide = hide}));
  }
};

TEST_F(AHostsGuests, StayInSightWhenItIsRemoved) {
  remove(false);
  EXPECT_EQ(chat_at(machines[0].run->meeting).size(), 502u);
}

TEST_F(AHostsGuests, AreOutOfSightWithItOnceAChairHidesItAndNoneIsDeleted) {
  remove(true);
  Machine& late = add_strong();
  wait_until_alike(machines[0], late);
  for (Machine* each : {&machines[0], &late}) {
    EXPECT_THAT(chat_at(each->run->meeting), ElementsAre("welcome"));
    EXPECT_EQ(messages_at(each->run->meeting), 502u);
  }
  ASSERT_TRUE(act(machines[0], {.verb = Verb::admit, .who = machines[1].id().to_string(), .text = "Bo"}));
  EXPECT_EQ(chat_at(late.run->meeting).size(), 502u);
}

TEST_F(TheChat, RefusesAMessageThatItsQuotaHasNoRoomForAndTakesEverybodyElses) {
  Machine &ada = add_strong(), &host = add_strong();
  host_guests(host, 0, 3);
  const std::string text(kMaxChatBytes, 'x');
  for (uint64_t number = 0; number * kMaxChatBytes < Quotas::kBytes; ++number) {
    const Entry entry = entry_by(guest(number % 2).id(), number, Post{RunTag{1}, number / 2, 0, "", text});
    for (Machine* each : {&ada, &host}) ASSERT_TRUE(give(each->run->meeting, entry));
    if (number % 1000 == 0) run_for(10ms);
  }
  const Result<> refused = host->submit(now, post(guest(2), 0, "hello"));
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.error().message, HasSubstr("ask a chair to admit you"));
  const EntryId own = say(host, "hello").value();
  EXPECT_TRUE(holds(ada.run->meeting, own));
  ASSERT_TRUE(act(ada, {.verb = Verb::admit, .who = guest(2).id().to_string(), .text = "Cy"}));
  EXPECT_TRUE(host->submit(now, post(guest(2), 0, "hello")));
}

}  // namespace
}  // namespace tidemesh::meeting
