#include <gmock/gmock.h>

#include "meeting/assembly.h"
#include "meeting/saved.h"

// Answers in the first call after an upgrade from 0.1.0 or 0.2.0.
namespace tidemesh::meeting {
namespace {

using enum Verdict::Kind;

constexpr Date kMinute = 60'000;

// Six have held a call on the old release. Their folders have its visits, and no later entry.
struct AnOldCall : testing::Test, Assembly {
  AnOldCall() {
    gather(6);
    key = seats[0]->log().key();
    for (Seat& seat : seats | std::views::reverse) leave(seat);
    for (Seat& seat : seats) {
      Bytes orders;
      for_each_record(seat.folder.log, key, [&](const Record& record, size_t offset, size_t length) {
        if (!std::holds_alternative<RanHere>(record) && !std::holds_alternative<StillIn>(record))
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
  void add_guests(const Seat& host, bool are_seen_to_go) {
    for (uint8_t number = 1; number < 10; ++number) {
      const Identity guest{Seed{number, 9}};
      const RunTag run{static_cast<uint32_t>(run_of(host)) + number};
      write(guest, Visit{run, "Guest", began}, 0);
      if (are_seen_to_go) write(Identity{host.seed()}, Departure{guest.id(), run, began + kMinute}, 0);
    }
  }
  void come(std::initializer_list<size_t> numbers, Duration after) {
    now += after;
    for (const size_t number : numbers) start(seats[number]);
    pass(8s);
  }
  void expect(size_t seat, Verdict::Kind kind, size_t silent = 0) {
    for (const Matter matter : {Matter::chat, Matter::attendance}) {
      const Verdict verdict = ask(seats[seat], matter);
      EXPECT_EQ(verdict.kind, kind) << verdict.why;
      EXPECT_EQ(verdict.silent.size(), silent) << verdict.why;
    }
  }

  Key key{};
  Date began = today();
  Date entries = 0;
};

TEST_F(AnOldCall, IsNotWholeAtThoseWhoLeftEarly) {
  leave_in_turn();
  come({0, 1}, 24h);
  expect(0, but_for_silent, 4);
  EXPECT_THAT(ask(seats[0], Matter::chat).why, testing::HasSubstr("no word from Old"));
  EXPECT_EQ(ask(seats[0], Matter::people).kind, whole);
  come({5}, 0s);
  expect(0, whole);
}

TEST_F(AnOldCall, NorIfItLastedSevenHours) {
  for (const Seat& seat : seats)
    write(Identity{seat.seed()}, Visit{run_of(seat), "Old", began, began + 420 * kMinute}, seat.number);
  come({0, 1}, 24h);
  expect(0, but_for_silent, 4);
}

TEST_F(AnOldCall, NorIfTheyHaveMetOnceMoreOnTheOldRelease) {
  leave_in_turn();
  for (const Seat& seat : seats | std::views::take(2))
    write(Identity{seat.seed()},
          Visit{RunTag{(seat.number + 9) << 20}, "Old", began + kDay, began + kDay + 1}, 0);
  come({0, 1}, 24h + 1min);
  expect(0, but_for_silent, 4);
}

TEST_F(AnOldCall, IsWholeThoughGuestsHaveOutlastedTheLastNode) {
  add_guests(seats[5], false);
  leave_in_turn();
  come({0, 5}, 24h);
  expect(0, whole);
}

TEST_F(AnOldCall, AndThoughThatHasCrashed) {
  add_guests(seats[5], false);
  for (const Seat& seat : seats | std::views::take(5))
    write(Identity{seat.seed()}, Visit{run_of(seat), "Old", began, began + kMinute}, seat.number);
  come({0, 5}, 24h);
  expect(0, whole);
}

TEST_F(AnOldCall, NeedsMostOfItsMembersAfterALongBreakButNoneOfItsGuests) {
  add_guests(seats[2], true);
  leave_in_turn();
  come({0, 5}, 48h);
  expect(0, but_for_silent);
  come({1, 2}, 0s);
  expect(0, whole);
}

}  // namespace
}  // namespace tidemesh::meeting
