// Several days of one meeting, drawn from a seed. Whatever clocks, names and orders the later days bring, the
// record of the earlier ones stays as it was. TIDEMESH_DRAWN_SEEDS=FIRST,COUNT plays other seeds.

#include "meeting/drawn_seeds.h"
#include "meeting/exports.h"
#include "meeting/room.h"

namespace tidemesh::meeting {
namespace {

class DrawnPast : public Room, public testing::WithParamInterface<uint64_t> {
 protected:
  static constexpr int kDays = 4;
  static constexpr int kDrawsInACall = 40;

  Laptop& anybody() { return *all[random.below(all.size())]; }
  std::string words() { return fmt::format("Words {}", ++drawn); }
  int64_t wrong_clock() {
    constexpr std::array<int64_t, 5> kErrors{9000, 600'000, 7'200'000, 3 * kDay, 400 * kDay};
    return kErrors[random.below(kErrors.size())] * (random.chance(0.5) ? 1 : -1);
  }

  // Many make no sense, and are refused.
  void draw_order(Laptop& chair) {
    constexpr std::array kVerbs{Verb::admit,     Verb::admit,     Verb::admit, Verb::remove,
                                Verb::captioner, Verb::captioner, Verb::ask,   Verb::close_vote,
                                Verb::appoint,   Verb::dismiss};
    const Verb verb = kVerbs[random.below(kVerbs.size())];
    std::ignore = act(chair, {.verb = verb,
                              .who = anybody().id.to_string(),
                              .text = words(),
                              .days = 1 + static_cast<int64_t>(random.below(30)),
                              .at_once = true});
  }
  void draw_words(Laptop& author) {
    std::ignore = act(author, {.verb = Verb::say, .text = words()});
    std::ignore = act(author, {.verb = Verb::vote, .text = std::to_string(1 + random.below(3))});
    std::ignore = author.run->meeting.caption(now, {words()});
  }

  // The organiser is first in, with any clock.
  void give_orders_alone() {
    ada.ahead_ms = random.chance(0.7) ? wrong_clock() : 0;
    gather(ada);
    for (int draw = 0; draw < 4; ++draw, pass(200ms)) draw_order(ada);
    expect_record_at(ada);
  }
  void hold_call() {
    for (Laptop* each : all | std::views::drop(1)) {
      each->ahead_ms = static_cast<int64_t>(random.below(4000)) - 2000;
      if (each == &di && random.chance(0.3)) each->ahead_ms = wrong_clock();
      if (random.chance(0.3)) each->name = words();
      start(*each);
    }
    pass(15s);
    for (int draw = 0; draw < kDrawsInACall;
         ++draw, pass(static_cast<int64_t>(1 + random.below(8)) * 200ms)) {
      if (random.chance(0.3)) {
        draw_order(random.chance(0.6) ? ada : anybody());
      } else {
        draw_words(anybody());
      }
    }
    // The last votes are closed across a cut.
    mal.side = static_cast<int>(random.below(2));
    draw_words(mal);
    for (const Poll& poll : polls_in(ada.log()))
      std::ignore = act(ada, {.verb = Verb::close_vote, .question = fmt::format("{:016x}", poll.id())});
    pass(2s);
    mal.side = 0;
    // Or what only they hold would join the record on a later day.
    for (const PeerId& id : std::set{ada.log().removed()}) {
      order(ada, {.verb = Verb::admit, .who = id.to_string(), .text = words()});
      // It has removed all the others, and catches up with the first who is back.
      if (!ada.run->meeting.check_caught_up(now)) pass(3s);
    }
    pass(12s);
  }
  void adjourn() {
    for (Laptop* each : all | std::views::reverse) {
      if (each->run->meeting.is_admitted()) expect_record_at(*each);
      each->run->meeting.leave(now);
      pass(1s);
    }
    stop_all();
    start(ada);
    record = exports_of(ada.run->meeting);
    stop(ada);
    now += static_cast<int64_t>(random.chance(0.3) ? 31 : 1) * 24h;
  }

  void expect_record_at(const Laptop& at) const {
    for (auto& [kind, rows] : exports_of(at.run->meeting)) {
      if (!record.contains(kind)) continue;
      const std::vector<std::string>& earlier = record.at(kind);
      for (const std::string& row : earlier) {
        const auto same = std::ranges::find_if(rows, [&](const std::string& each) {
          return each.starts_with(row.substr(0, row.find(':') + 1));
        });
        ASSERT_EQ(same == rows.end() ? "" : *same, row)
            << kind << " at " << at.name << ", the organiser's clock being off by " << ada.ahead_ms;
      }
      std::erase_if(rows, [&](const std::string& row) { return !contains(earlier, row); });
      EXPECT_EQ(rows, earlier) << kind << " at " << at.name;
    }
  }

  Random random{GetParam()};
  const std::array<Laptop*, 5> all{&ada, &bo, &cy, &di, &mal};
  int drawn = 0;
  Exports record;
};

TEST_P(DrawnPast, StaysAsItWas) {
  step = 20ms;
  for (int day = 0; day < kDays && !HasFailure(); ++day) {
    SCOPED_TRACE(day);
    give_orders_alone();
    hold_call();
    adjourn();
  }
  EXPECT_GT(record["chat"].size(), 20U);
}

INSTANTIATE_TEST_SUITE_P(Seeds, DrawnPast, testing::ValuesIn(drawn_seeds(24)),
                         testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(AnOrderIsRedatedPastABallot, DrawnPast, testing::Values(1094));

}  // namespace
}  // namespace tidemesh::meeting
