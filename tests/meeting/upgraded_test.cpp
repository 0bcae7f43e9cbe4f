#include <gmock/gmock.h>

#include "meeting/saved.h"
#include "meeting/series.h"

// Answers in the first call after an upgrade from 0.1.0 or 0.2.0.
namespace tidemesh::meeting {
namespace {

using enum Verdict::Kind;

constexpr Date kMinute = 60'000;

// Six have held a call on the old release. Their folders have its visits, and no later entry.
struct AnOldCall : Series {
  AnOldCall() {
    gather(6);
    order({.verb = Action::Verb::ask, .text = "Move the depot?"});
    key = seats[0]->log().key();
    for (Seat& seat : seats | std::views::reverse) leave(seat);
    for (Seat& seat : seats) {
      Bytes orders;
      for_each_record(seat.folder.log, key, [&](const Record& record, size_t offset, size_t length) {
        if (!std::holds_alternative<RanHere>(record) && !std::holds_alternative<StillIn>(record) &&
            !std::holds_alternative<Pledged>(record))
          Writer{orders}.bytes(ByteView{seat.folder.log}.subspan(offset, length));
      });
      seat.folder = {orders};
    }
    for (const Seat& seat : seats) write(Identity{seat.seed()}, Visit{run_of(seat), "Old", began}, 0);
  }

  static RunTag run_of(const Seat& seat) { return RunTag{(seat.number + 1) << 20}; }
  // It reaches the seats from that one on.
  void write(const Identity& author, Body body, size_t first) {
    const Entry entry = Entry::sign(author, key, began + ++entries, std::move(body));
    for (Seat& seat : seats | std::views::drop(first)) append_record(seat.folder.history, key, entry);
  }
  // Each leaves before the next, and is heard by those who stay.
  void leave_in_turn() {
    for (const Seat& seat : seats)
      write(Identity{seat.seed()}, Visit{run_of(seat), "Old", began, began + kMinute}, seat.number);
  }
  void come(std::initializer_list<size_t> numbers, Duration after) {
    now += after;
    for (const size_t number : numbers) start(seats[number]);
    pass(8s);
  }
  Verdict ask_at(size_t seat) { return ask(seats[seat], Matter::attendance); }

  Key key{};
  Date began = today();
  Date entries = 0;
};

TEST_F(AnOldCall, IsNotWholeUntilTheOrganiserHasNamedKeepers) {
  leave_in_turn();
  come({4, 5}, 24h);
  EXPECT_EQ(ask_at(5).kind, but_for_silent);
  EXPECT_THAT(ask_at(5).why, testing::HasSubstr("the organiser and another member must meet"));
  const EntryId message = say(seats[4]).value();
  pass(5s);
  EXPECT_EQ(seats[4]->state_of(message), ChatState::sending);
  come({0}, 0s);
  EXPECT_FALSE(expect(0, whole).as_of);
  EXPECT_EQ(seats[4]->state_of(message), ChatState::delivered);
  const auto row = [](const Attendee& each) {
    return std::tuple{each.id, each.arrived, each.left, each.end};
  };
  EXPECT_TRUE(std::ranges::equal(seats[0]->attendance(), seats[5]->attendance(), {}, row, row));
}

TEST_F(AnOldCall, IsCalledUnprovedInTheFirstCallAfterIt) {
  leave_in_turn();
  come({0, 1}, 24h);
  EXPECT_THAT(ask_at(1).why, testing::HasSubstr("earlier release"));
  for (const size_t number : {1, 0}) leave(seats[number]);
  come({0, 1}, 24h);
  EXPECT_EQ(ask_at(1).why, "");
}

TEST_F(AnOldCall, IsSavedByTheKeepersAsMembersBringIt) {
  leave_in_turn();
  come({0, 1}, 24h);
  come({5}, 0s);
  const auto old = seats[5]->archive().between(Section::visits, {}, {began + kHour, 0});
  EXPECT_EQ(old.size(), 12U);
  for (const Archive::Item& item : old)
    EXPECT_TRUE(seats[1]->history().holdings().is_saved(item.position.second));
}

TEST_F(AnOldCall, LeavesAVoteThatIsClosedOnlyOnceAllWhoWereThereAreBack) {
  leave_in_turn();
  come({0, 1}, 24h);
  EXPECT_THAT(close_vote().error().message, testing::HasSubstr("an earlier release"));
  come({2, 3, 4, 5}, 0s);
  ASSERT_TRUE(close_vote());
  pass(1s);
  EXPECT_EQ(vote_at(0).out_of_reach.nodes, 0U);
}

TEST_F(AnOldCall, LeavesAVoteWhoseHastyCloseNamesThoseWhoAreNotBack) {
  leave_in_turn();
  come({0, 1}, 24h);
  ASSERT_TRUE(close_vote(0, true));
  pass(1s);
  EXPECT_EQ(vote_at(0).out_of_reach.nodes, 4U);
}

}  // namespace
}  // namespace tidemesh::meeting
