#include <gmock/gmock.h>

#include "meeting/admission.h"
#include "node/gathering.h"

namespace tidemesh::test {
namespace {

using Verb = meeting::Action::Verb;

void retitle(Gathering& call) {
  ASSERT_TRUE(call[0].meeting().act(call.now, {.verb = Verb::title, .text = "Storm"}));
}

void deafen_others(Gathering& call, bool deaf) {
  for (size_t i = 1; i < call.machines.size(); ++i) call.machines[i].deaf = deaf;
}

bool has_title(Node& node) { return node.meeting().log().find<meeting::Title>(); }

TEST(Leaving, WaitsUntilAnotherMemberHoldsTheOrders) {
  Gathering call{3};
  call[0].set_microphone(call.now, true);
  deafen_others(call, true);
  retitle(call);
  call[0].leave(call.now);
  call.run_for(2s);
  EXPECT_FALSE(call[0].has_left());
  EXPECT_FALSE(call[0].publish(call.now, call.now, Track::speech, {}, Bytes(40)));
  deafen_others(call, false);
  call.run_for(4s);
  EXPECT_TRUE(call[0].has_left());
  EXPECT_TRUE(call[0].check_orders_held());
  EXPECT_TRUE(has_title(call[1]) && has_title(call[2]));
}

TEST(Leaving, GivesUpAndSaysSoIfNobodyAnswers) {
  Gathering call{3};
  deafen_others(call, true);
  retitle(call);
  call[0].leave(call.now);
  call.run_for(17s);
  EXPECT_TRUE(call[0].has_left());
  EXPECT_FALSE(call[0].check_orders_held());
}

TEST(Leaving, IsNotHeldUpByOrdersThatHaveSpreadOrByAnEmptyMeeting) {
  Gathering call{3};
  retitle(call);
  call.run_for(2s);
  for (Gathering::Machine& machine : call.machines) machine.deaf = true;
  for (size_t i = 0; i < 3; ++i) call[i].leave(call.now);
  Gathering alone{1};
  retitle(alone);
  alone[0].leave(alone.now);
  for (Gathering* each : {&call, &alone}) {
    each->run_for(1s);
    for (Gathering::Machine& machine : each->machines)
      EXPECT_TRUE(machine.node->has_left() && machine.node->check_orders_held());
  }
}

TEST(Leaving, TheLastHolderOfAnothersOrderWaitsToo) {
  Gathering call{3};
  call.machines[2].deaf = true;
  retitle(call);
  call[0].leave(call.now);
  while (!call[0].has_left()) call.run_for(1ms);
  call.machines[2].deaf = false;
  call[1].leave(call.now);
  call.run_for(5s);
  EXPECT_TRUE(call[1].has_left());
  EXPECT_TRUE(has_title(call[2]));
}

TEST(Leaving, TwoWhoLeaveTogetherDoNotEachCountOnTheOther) {
  Gathering call{3};
  call.machines[2].deaf = true;
  retitle(call);
  call.run_for(400ms);
  for (const size_t each : {0, 1}) call[each].leave(call.now);
  call.run_for(1s);
  call.machines[2].deaf = false;
  call.run_for(4s);
  EXPECT_TRUE(has_title(call[2]));
  for (const size_t each : {0, 1}) EXPECT_TRUE(call[each].has_left() && call[each].check_orders_held());
}

TEST(Leaving, AllAtOnceJustAfterAnOrderIsQuickAndNoFailure) {
  for (const Duration after : {0ms, 30ms, 400ms}) {
    Gathering call{6};
    retitle(call);
    call.run_for(after);
    for (size_t each = 0; each < 6; ++each) call[each].leave(call.now);
    call.run_for(1500ms);
    for (size_t each = 0; each < 6; ++each)
      EXPECT_TRUE(call[each].has_left() && call[each].check_orders_held()) << to_ms(after);
  }
}

TEST(Leaving, OneMembersWordIsNotEnoughWhileAnotherLacksTheOrder) {
  Gathering call{3};
  call.machines[2].deaf = true;
  retitle(call);
  call.run_for(400ms);
  call[0].leave(call.now);
  call.run_for(1s);
  call.machines[1].node.reset();
  call.machines[2].deaf = false;
  call.run_for(4s);
  EXPECT_TRUE(call[0].has_left() && has_title(call[2]));
}

TEST(Leaving, ANodeTakesNoOrderThatItWouldNotWaitFor) {
  Gathering call{3};
  call[0].leave(call.now);
  EXPECT_FALSE(call[0].meeting().act(call.now, {.verb = Verb::title, .text = "Storm"}));
}

TEST(Leaving, ARollOfSixHundredGoesOutWholeFromTheThinnestLine) {
  Gathering call{3};
  const Key key = call[0].meeting().log().key();
  const Identity chair{call[0].insides().config.identity};
  for (int first = 0; first < 600; first += 30) {
    meeting::Register page;
    for (int number = first; number < first + 30; ++number)
      page.listed.push_back(meeting::veil_of(key, PeerId{derive_key({}, std::to_string(number))}));
    for (size_t each = 0; each < 3; ++each)
      const_cast<meeting::Log&>(call[each].meeting().log()).add(meeting::Entry::sign(chair, key, 1, page));
  }
  call[0].set_cap(call.now, Rate::from_kbps(64));
  call.run_for(3s);
  ASSERT_TRUE(call[0].meeting().act(call.now, {Verb::new_link}));
  const meeting::Log& log = call[0].meeting().log();
  size_t rows = 0;
  for (const meeting::Entry* page : log.orders().pages_of(*log.find(meeting::kLink)))
    rows += page->as<meeting::Roll>()->rows.size();
  ASSERT_EQ(rows, 603u);
  call[0].leave(call.now);
  call.run_for(30s);
  EXPECT_TRUE(call[0].has_left() && call[0].check_orders_held());
  for (const size_t each : {1, 2}) {
    EXPECT_EQ(call[each].meeting().log().hash(meeting::Section::orders),
              call[0].meeting().log().hash(meeting::Section::orders));
  }
}

TEST(Leaving, ADismissalIsNotLeftWithTheDismissedAlone) {
  Gathering call{3};
  ASSERT_TRUE(call[0].meeting().act(call.now, {Verb::appoint, call[1].id().to_string()}));
  call.run_for(2s);
  call.machines[2].disk_works = false;
  ASSERT_TRUE(call[0].meeting().act(call.now, {Verb::dismiss, call[1].id().to_string()}));
  call[0].leave(call.now);
  call.run_for(3s);
  EXPECT_FALSE(call[0].has_left());
  call.machines[2].disk_works = true;
  call.run_for(3s);
  EXPECT_TRUE(call[0].has_left() && call[0].check_orders_held());
}

meeting::ChatState state_of_only_message(Node& node, const Member* guest = nullptr) {
  const auto& chat = node.meeting().history().transcript().order();
  EXPECT_EQ(chat.size(), 1u);
  return chat.empty() ? meeting::ChatState::received : node.meeting().state_of(chat.begin()->id, guest);
}

TEST(Sent, IsNotSaidOfAMessageThatItsAuthorHasFetchedBackUntilThreeHaveIt) {
  for (const auto& [members, state] :
       {std::pair{2u, meeting::ChatState::delivered}, {4u, meeting::ChatState::sent}}) {
    Gathering call{members};
    ASSERT_TRUE(call[1].meeting().act(call.now, {.text = "The bridge is down"}));
    call.run_for(2s);
    call.machines[1].disk.clear();
    call.start(1);
    call.run_for(8s);
    EXPECT_EQ(state_of_only_message(call[1]), state);
  }
}

TEST(Sent, CountsNoDiskTwiceWhenItsMemberComesBackWithoutIt) {
  for (const size_t members : {2u, 3u}) {
    Gathering call{members};
    ASSERT_TRUE(call[0].meeting().act(call.now, {.text = "The bridge is down"}));
    for (int lives = 0; lives < 3; ++lives) {
      call.run_for(5s);
      call.machines[1].disk.clear();
      ++call.machines[1].identity;
      call.start(1);
    }
    call.run_for(60s);
    EXPECT_EQ(state_of_only_message(call[0]), meeting::ChatState::delivered) << members;
  }
}

TEST(Sent, IsSaidOnceEnoughHaveJoined) {
  Gathering call{4};
  call.machines[3].node.reset();
  ASSERT_TRUE(call[0].meeting().act(call.now, {.text = "The bridge is down"}));
  call.run_for(5s);
  call.start(3);
  call.run_for(8s);
  EXPECT_EQ(state_of_only_message(call[0]), meeting::ChatState::sent);
}

TEST(Sent, IsNotSaidOfAGuestsMessageAtItsNextHostUntilThreeHaveIt) {
  for (const auto& [members, state] :
       {std::pair{2u, meeting::ChatState::delivered}, {4u, meeting::ChatState::sent}}) {
    Gathering call{members};
    Visitor guest{Gathering::kSecret, 1};
    for (const size_t host : {0, 1}) {
      guest.send(call.now, guest.greet(call.now, call[host]));
      if (host == 0) guest.send(call.now, guest.entry(call.now, meeting::Post{.text = "Hello"}));
      call.run_for(2s);
      const Member self = call[host].guests().member(guest.id).value();
      EXPECT_EQ(state_of_only_message(call[host], &self), state);
    }
  }
}

TEST(Sent, CountsTheDiskOfAMemberToWhomThereIsNoLinkAndOnlyItsDisk) {
  for (const auto& [members, state] :
       {std::pair{3u, meeting::ChatState::delivered}, {4u, meeting::ChatState::sent}}) {
    Gathering call{members};
    call.machines[1].walled = call.machines[2].walled = true;
    call.run_for(4s);
    call.machines[2].disk_works = false;
    ASSERT_TRUE(call[1].meeting().act(call.now, {.text = "The bridge is down"}));
    call.run_for(3s);
    const meeting::History& history = call[1].meeting().history();
    const meeting::EntryId message = history.transcript().order().begin()->id;
    EXPECT_EQ(history.copies(message), members - 2);
    call.machines[2].disk_works = true;
    call.run_for(3s);
    EXPECT_EQ(history.copies(message), members - 1);
    EXPECT_EQ(state_of_only_message(call[1]), state);
  }
}

TEST(Sent, AGuestsMessageIsDeliveredOnceTheOnlyMemberHasSavedIt) {
  Gathering call{1};
  Visitor guest{Gathering::kSecret, 1};
  guest.send(call.now, guest.greet(call.now, call[0]));
  const Member self = call[0].guests().member(guest.id).value();
  call.machines[0].disk_works = false;
  guest.send(call.now, guest.entry(call.now, meeting::Post{.text = "Hello"}));
  call.run_for(1s);
  EXPECT_EQ(state_of_only_message(call[0], &self), meeting::ChatState::sending);
  call.machines[0].disk_works = true;
  call.run_for(1s);
  EXPECT_EQ(state_of_only_message(call[0], &self), meeting::ChatState::delivered);
}

TEST(Sent, AGuestWhoSendsTooFastLeavesNoGapInItsNumbers) {
  Gathering call{1};
  Visitor guest{Gathering::kSecret, 1};
  guest.send(call.now, guest.greet(call.now, call[0]));
  for (uint64_t number = 0; number < 80; ++number, call.run_for(50ms))
    guest.send(call.now, guest.entry(call.now, meeting::Post{.number = number, .text = "Hello"}));
  EXPECT_NE(call.machines[0].receipts.back(), "");
  EXPECT_THAT(call[0].meeting().history().transcript().authors_with_gaps(), testing::IsEmpty());
}

// The host hears nothing until all who have it are leaving.
TEST(Leaving, HandsOverTheMessagesAndVisitsOfOthersToo) {
  for (const Duration gap : {0ms, 300ms}) {
    Gathering call{5};
    call.machines[4].deaf = true;
    const meeting::EntryId message = call[1].meeting().act(call.now, {.text = "The bridge is down"}).value();
    call.run_for(400ms);
    ASSERT_EQ(call[1].meeting().state_of(message), meeting::ChatState::sent);
    call[1].leave(call.now);
    call.run_for(gap);
    for (const size_t each : {0, 2, 3}) call[each].leave(call.now);
    call.run_for(600ms);
    call.machines[4].deaf = false;
    call.run_for(4s);
    EXPECT_TRUE(call[4].meeting().history().archive().contains(message)) << to_ms(gap);
    const std::vector<meeting::Attendee> rows = call[4].meeting().attendance();
    EXPECT_EQ(std::ranges::count(rows, meeting::Attendee::End::left, &meeting::Attendee::end), 4)
        << to_ms(gap);
    for (size_t each = 0; each < 4; ++each) EXPECT_TRUE(call[each].has_left());
  }
}

TEST(Sent, AGuestsReceiptWaitsForADisk) {
  Gathering call{1};
  Gathering::Machine& host = call.machines[0];
  Visitor guest{Gathering::kSecret, 1};
  guest.send(call.now, guest.greet(call.now, call[0]));
  for (const bool mended : {true, false}) {
    host.disk_works = false;
    host.receipts.clear();
    guest.send(call.now, guest.entry(call.now, meeting::Post{.text = "Hello"}));
    call.run_for(2s);
    EXPECT_THAT(host.receipts, testing::IsEmpty());
    host.disk_works = mended;
    call.run_for(10s);
    ASSERT_EQ(host.receipts.size(), 1u);
    EXPECT_EQ(host.receipts[0].empty(), mended);
  }
}

}  // namespace
}  // namespace tidemesh::test
