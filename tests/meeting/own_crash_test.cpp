#include <gmock/gmock.h>

#include "meeting/assembly.h"

// A node that is back from a crash with all of its folder does not name itself as silent.
namespace tidemesh::meeting {
namespace {

struct AnOwnCrash : testing::Test, Assembly {
  AnOwnCrash() {
    gather(2);
    leave(seats[1]);
  }
  void expect_nobody_silent(const Verdict& verdict) {
    EXPECT_THAT(verdict.silent, testing::IsEmpty()) << verdict.why;
  }
};

TEST_F(AnOwnCrash, IsMadeGoodBeforeTheFirstAnswer) {
  for (const Duration turn : {1ms, 3ms, 7ms, 11ms, 13ms}) {
    step = turn;
    start(seats[0]);
    for (const Instant began = now; now < began + 4s; pass(step)) {
      if (const std::optional<Verdict> verdict = seats[0]->verdict(Matter::chat, began, now))
        expect_nobody_silent(*verdict);
    }
  }
}

TEST_F(AnOwnCrash, AlsoIfTheNextRunDiesBetweenItsLogAndItsHistory) {
  for (int writes = 1; writes < 4; ++writes) {
    start(seats[0]);
    Bytes history;
    for (int each = 0; each < writes; ++each) {
      history = seats[0].folder.history;
      for (const Instant end = now + 6s; now < end && seats[0].folder.history == history;) pass(step);
    }
    seats[0].folder.history = history;
    start(seats[0]);
    pass(6s);
    expect_nobody_silent(ask(seats[0], Matter::chat));
  }
  start(seats[1]);
  pass(6s);
  for (const Seat& seat : seats) EXPECT_EQ(ask(seat, Matter::attendance).kind, Verdict::Kind::whole);
}

}  // namespace
}  // namespace tidemesh::meeting
