#pragma once

#include <fmt/format.h>

#include "meeting/assembly.h"
#include "meeting/history_rig.h"
#include "meeting/votes/close_wait.h"

namespace tidemesh::meeting {

// One call after another. The first seat is the organiser's.
struct Series : testing::Test, Assembly {
  using Numbers = std::initializer_list<size_t>;

  // The organiser leaves last.
  void end_call() {
    for (Seat& seat : seats | std::views::reverse) {
      if (seat.run) leave(seat);
    }
  }
  void begin_call(Numbers numbers, Duration after = 24h) {
    now += after;
    for (const size_t number : numbers) start(seats[number]);
    pass(6s);
  }
  // They are in their second call, in which all have come.
  void gather_regulars(size_t count, bool second_is_relay = false) {
    for (; seats.size() < count; pass(100ms)) add(second_is_relay && seats.size() == 1);
    pass(6s);
    end_call();
    now += 24h;
    for (Seat& seat : seats) start(seat);
    pass(8s);
  }
  void cut_off(Numbers numbers) {
    for (const size_t number : numbers) seats[number].side = 1;
  }
  void heal() {
    for (Seat& seat : seats) seat.side = 0;
    pass(30s);
  }

  void order(const Action& action) {
    ASSERT_TRUE(seats[0]->act(now, action));
    pass(3s);
  }
  void vote(Numbers numbers, const std::string& choice) {
    for (const size_t number : numbers)
      ASSERT_TRUE(seats[number]->act(now, {.verb = Action::Verb::vote, .text = choice}));
    pass(3s);
  }
  // The close that the chair may give now.
  Result<Action> stop_vote(size_t chair = 0, bool at_once = false) {
    const Meeting& meeting = seats[chair].run->meeting;
    CloseWait wait = CloseWait::begin(now, meeting, seats[chair].id(),
                                      {.verb = Action::Verb::close_vote, .at_once = at_once})
                         .value();
    for (;; pass(step)) {
      if (const std::optional<Result<Action>> close = wait.poll(now, meeting)) return *close;
    }
  }
  Result<EntryId> close_vote(size_t chair = 0, bool at_once = false) {
    return stop_vote(chair, at_once).and_then([&](const Action& close) {
      return seats[chair]->act(now, close);
    });
  }
  Vote vote_at(size_t number) { return seats[number]->view(now).votes.at(0); }

  // Returns the last verdict.
  Verdict expect(size_t number, Verdict::Kind kind, Duration within = Verdict::kLongestWait) {
    Verdict verdict;
    for (const Matter matter : {Matter::chat, Matter::attendance, Matter::votes, Matter::transcript}) {
      const Instant asked_at = now;
      verdict = ask(seats[number], matter);
      EXPECT_EQ(verdict.kind, kind) << number << ": " << verdict.why;
      EXPECT_LE(now - asked_at, within) << number;
    }
    return verdict;
  }
  // A majority is here, so no earlier moment will do.
  void expect_whole_now(size_t number, Duration within = Verdict::kLongestWait) {
    for (const Matter matter : {Matter::chat, Matter::attendance, Matter::votes, Matter::transcript}) {
      const Instant asked_at = now;
      const Verdict verdict = ask(seats[number], matter);
      EXPECT_TRUE(verdict.is_whole() && !verdict.as_of) << number << ": " << verdict.why;
      EXPECT_LE(now - asked_at, within) << number;
    }
  }
  std::vector<std::string> keepers_at(size_t number) {
    std::vector<std::string> names;
    for (const keepers::Keeper& each : seats[number]->history().holdings().chain().keepers())
      names.push_back(each.name);
    return names;
  }
};

}  // namespace tidemesh::meeting
