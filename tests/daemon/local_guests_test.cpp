#include "session/local_guests.h"

#include <gmock/gmock.h>

#include "client/codec.h"
#include "node/gathering.h"

namespace tidemesh {
namespace {

// A client of the second node brings people in. The first node chairs, and listens.
class PeopleOfAClient : public testing::Test {
 protected:
  using Standing = api::GuestStanding;
  using Order = meeting::Action::Verb;

  PeopleOfAClient() { all[0].watch(all.now, {}); }

  void bring(uint8_t number) {
    ASSERT_TRUE(guests->set(all.now, {number, Seed{number}, true, fmt::format("Caller {}", number)}));
  }
  void run_for(Duration time, bool speaking = false) {
    for (const Instant end = all.now + time; all.now < end; all.run_for(20ms)) {
      if (speaking) {
        ASSERT_TRUE(guests->speak(all.now, all.now, {.number = 1, .data = Bytes(40, 1)}));
      }
      Bytes out;
      guests->tend(all.now, out);
      api::Splitter splitter{api::kMaxNoticeBytes};
      splitter.append(out);
      while (const std::optional<ByteView> message = splitter.next()) {
        const auto state = std::get<api::GuestState>(api::decode_notice(*message).value());
        told[state.number] = state;
      }
    }
  }
  // Of fifty.
  size_t frames_heard() {
    all.machines[0].played = 0;
    run_for(1s, true);
    run_for(200ms);
    return all.machines[0].played;
  }
  void order(meeting::Action action) {
    if (action.verb != Order::door && action.verb != Order::new_link) action.who = told[1].id.to_string();
    ASSERT_TRUE(all[0].meeting().act(all.now, action));
    run_for(2s);
  }

  test::Gathering all{2};
  std::optional<LocalGuests> guests{std::in_place, all[1]};
  std::map<uint32_t, api::GuestState> told;
};

TEST_F(PeopleOfAClient, WaitAtTheDoorAndAreHeardOnlyWhileAChairAllows) {
  order({.verb = Order::door, .door = meeting::DoorMode::waiting_room});
  bring(1);
  run_for(2s);
  EXPECT_EQ(told[1].standing, Standing::waiting);
  EXPECT_EQ(all[0].meeting().view(all.now).waiting.at(0).name, "Caller 1");
  EXPECT_EQ(frames_heard(), 0);
  order({Order::admit});
  EXPECT_EQ(frames_heard(), 50);
  order({Order::mute});
  EXPECT_TRUE(told[1].muted);
  EXPECT_EQ(frames_heard(), 0);
  order({Order::unmute});
  EXPECT_EQ(frames_heard(), 50);
  EXPECT_EQ(all.machines[0].missed, 0);
  order({Order::remove});
  EXPECT_EQ(told[1].standing, Standing::removed);
  EXPECT_EQ(frames_heard(), 0);
}

TEST_F(PeopleOfAClient, RaiseAHandAndLeaveAVisit) {
  bring(1);
  run_for(2s);
  ASSERT_TRUE(guests->set_hand(all.now, {1, true}));
  run_for(1s);
  EXPECT_TRUE(told[1].hand);
  EXPECT_THAT(all[0].meeting().view(all.now).hands, testing::ElementsAre(told[1].id));
  order({Order::lower_hand});
  EXPECT_FALSE(told[1].hand);

  ASSERT_TRUE(guests->drop(all.now, {1}));
  run_for(10s);
  EXPECT_EQ(all[0].meeting().view(all.now).people.size(), 2);
  EXPECT_EQ(std::ranges::count(all[0].meeting().attendance(), "Caller 1", &meeting::Attendee::name), 1);
}

TEST_F(PeopleOfAClient, HaveOneVoteEach) {
  bring(1);
  run_for(2s);
  ASSERT_TRUE(all[0].meeting().act(all.now, {.verb = Order::ask, .text = "Move the depot?"}));
  run_for(1s);
  EXPECT_EQ(told[1].choices, 3);
  for (const uint8_t choice : {0, 4}) EXPECT_FALSE(guests->vote(all.now, {1, told[1].question, choice}));
  for (const uint8_t choice : {1, 2}) ASSERT_TRUE(guests->vote(all.now, {1, told[1].question, choice}));
  run_for(2s);
  EXPECT_THAT(all[0].meeting().view(all.now).votes.at(0).counts, testing::ElementsAre(0, 1, 0));

  ASSERT_TRUE(
      all[0].meeting().act(all.now, {.verb = Order::ask, .text = "Send?", .choices = {"2 vans", "3 vans"}}));
  run_for(1s);
  EXPECT_EQ(told[1].choices, 0) << "a 2 could mean either";
}

TEST_F(PeopleOfAClient, ComeBackThroughALockedDoorAfterTheirNodeHasRestarted) {
  bring(1);
  run_for(5s);
  order({.verb = Order::door, .door = meeting::DoorMode::locked});
  guests.reset();
  all.start(1);
  guests.emplace(all[1]);
  bring(1);
  bring(2);
  run_for(10s);
  EXPECT_EQ(told[1].standing, Standing::admitted);
  EXPECT_EQ(told[2].standing, Standing::locked_out);
  EXPECT_EQ(frames_heard(), 50);
}

TEST_F(PeopleOfAClient, WaitAtTheDoorIfTheirNodeHasOnlyAReplacedLink) {
  order({Order::new_link});
  bring(1);
  run_for(2s);
  EXPECT_EQ(told[1].standing, Standing::waiting);

  guests->disconnect(all.now);
  guests.emplace(all[0]);
  bring(2);
  run_for(2s);
  EXPECT_EQ(all[1].meeting().standing(told[2].id), meeting::Standing::admitted);
}

TEST_F(PeopleOfAClient, WaitForASeatWhenTheirNodeIsFull) {
  for (uint8_t number = 1; number <= 65; ++number) bring(number);
  run_for(2s);
  EXPECT_EQ(told[64].standing, Standing::admitted);
  EXPECT_EQ(told[65].standing, Standing::no_room);
  ASSERT_TRUE(guests->drop(all.now, {1}));
  run_for(2s);
  EXPECT_EQ(told[65].standing, Standing::admitted);
}

TEST_F(PeopleOfAClient, NeedANameAndKeepTheirKey) {
  for (const std::string& name : {std::string{}, std::string(65, 'a'), std::string{"\xff"}})
    EXPECT_FALSE(guests->set(all.now, {.number = 1, .name = name}));
  EXPECT_FALSE(guests->set_hand(all.now, {1, true}));
  bring(1);
  EXPECT_FALSE(guests->set(all.now, {1, Seed{2}, true, "Another"}));
}

}  // namespace
}  // namespace tidemesh
