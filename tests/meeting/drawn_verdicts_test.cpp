#include <fmt/format.h>

#include <cstdlib>

#include "meeting/assembly.h"
#include "meeting/history_rig.h"

// Every node is asked for every kind of answer all the time, through cuts, crashes and bad disks. An answer
// that is called whole must have all that any node called saved before the question.
namespace tidemesh::meeting {
namespace {

constexpr std::array kMatters{Matter::chat, Matter::attendance, Matter::votes, Matter::transcript};

class Story : public Assembly {
 public:
  explicit Story(uint64_t seed) { random.seed(seed); }

  void begin(size_t count) {
    gather(count);
    pass(count > 20 ? 30s : 0s);
    ASSERT_TRUE(seats[0]->act(now, {.verb = Action::Verb::ask, .text = "Move the depot?"}));
    ASSERT_TRUE(seats[0]->act(now, {Action::Verb::captioner, seats[count - 1].id().to_string()}));
    pass(3s);
  }

  // Somebody writes at `writers`, if given, or else anywhere.
  void play(Duration time, std::span<const size_t> writers = {}) {
    for (const Instant end = now + time; now < end && !testing::Test::HasFailure(); pass(100ms)) {
      if (draw(4) == 0) write(seats[writers.empty() ? draw(seats.size()) : writers[draw(writers.size())]]);
      note_saved();
      for (Seat& seat : seats) {
        if (is_up(seat) && seat.number % asks_one_in == 0) interrogate(seat);
      }
    }
  }

  void do_harm() {
    Seat& seat = seats[draw(seats.size())];
    const size_t harm = draw(10);
    harms_ += fmt::format("\n{} ms: harm {} to N{}", (now - kStart) / 1ms, harm, seat.number);
    if (harm < 2) {
      for (Seat& each : seats) each.side = static_cast<int>(draw(3));
    } else if (harm < 4) {
      heal();
    } else if (!seat.run) {
      restart(seat);
    } else if (harm == 4) {
      copies_[seat.number] = seat.folder;
    } else if (harm == 5) {
      seat.is_paused = !seat.is_paused;
    } else if (harm == 6) {
      if (is_up(seat)) begin_to_leave(seat);
    } else if (harm == 7 && seats.size() < 9) {
      add(draw(2) == 0).side = seat.side;
    } else {
      seat.run.reset();
      if (draw(2) == 0) restart(seat);
    }
  }

  void heal() {
    for (Seat& each : seats) each.side = 0;
  }

  // Unless a majority of the keepers may have lost their folders.
  void expect_whole_once_all_are_back() {
    heal();
    for (Seat& seat : seats) seat.is_paused = false;
    play(20s);
    for (Seat& seat : seats) {
      if (!seat.run) start(seat);
    }
    play(30s);
    pass(15s);
    for (const Seat& seat : seats) {
      const Verdict verdict = ask(seat, kMatters[draw(kMatters.size())]);
      EXPECT_TRUE((verdict.is_whole() && !verdict.as_of) || has_lost_a_folder_)
          << seat.number << ": " << verdict.why;
    }
  }

  size_t draw(size_t below) { return random() % below; }

  bool spoils_folders = false;
  size_t asks_one_in = 1;
  std::array<size_t, 3> verdicts{};  // by kind

 private:
  struct Taken {
    EntryId id;
    uint32_t seat;
    Instant saved_at = kNever;
  };

  static bool is_up(const Seat& seat) { return seat.run && !seat.is_paused && !seat.run->is_leaving; }

  void note(const Seat& seat, EntryId id) { taken_.push_back({id, seat.number}); }

  void write(Seat& seat) {
    if (!is_up(seat) || seat->standing(now) != Standing::admitted) return;
    const Matter matter = kMatters[draw(3)];
    if (seat->caption(now, {.text = "A line", .done = true}))
      note(seat, seat->history().captions().arrivals().back()->id);
    if (matter == Matter::attendance) {
      if (draw(4) == 0) seat_guest(seat);
      const auto visits = seat->archive().between(Section::visits, {}, kBeyondAll);
      for (const Archive::Item& item : visits.last(std::min<size_t>(visits.size(), 4)))
        note(seat, item.position.second);
      return;
    }
    const Result<EntryId> id =
        matter == Matter::chat
            ? say(seat)
            : seat->act(now, {.verb = Action::Verb::vote, .text = draw(2) == 0 ? "Yes" : "No"});
    if (id) note(seat, *id);
  }

  void note_saved() {
    for (Taken& each : taken_) {
      const auto knows = [&](const Seat& seat) {
        return seat.run && seat->history().holdings().is_saved(each.id);
      };
      if (each.saved_at == kNever && std::ranges::any_of(seats, knows)) each.saved_at = now;
    }
  }

  void interrogate(Seat& seat) {
    std::map<Matter, Instant>& questions = asked_at_[seat->self().run];
    for (const Matter matter : kMatters) {
      const Instant asked_at = questions.try_emplace(matter, now).first->second;
      const std::optional<Verdict> verdict = seat->verdict(matter, asked_at, now);
      if (!verdict) continue;
      questions.erase(matter);
      ++verdicts[static_cast<size_t>(verdict->kind)];
      if (!verdict->is_whole()) continue;
      // It names no earlier moment than it must.
      const Date last = seat->history().holdings().chain().tip()->block.date;
      ASSERT_EQ(verdict->as_of.value_or(last), last);
      const Instant named =
          verdict->as_of ? kStart + static_cast<int64_t>(*verdict->as_of - kToday) * 1ms : asked_at;
      for (const Taken& each : taken_) {
        ASSERT_TRUE(each.saved_at >= named || holds(seat.run->meeting, each.id))
            << fmt::format("N{} asked for matter {} at {} ms, and lacks what N{} had saved at {} ms",
                           seat.number, static_cast<int>(matter), (asked_at - kStart) / 1ms, each.seat,
                           (each.saved_at - kStart) / 1ms)
            << harms_;
      }
    }
  }

  void restart(Seat& seat) {
    const size_t fate = spoils_folders ? draw(6) : 6;
    harms_ += fmt::format(", which starts with fate {}", fate);
    Bytes& file = fate == 0 ? seat.folder.log : seat.folder.history;
    has_lost_a_folder_ |= fate < 4;
    if (fate < 2 && file.size() > 600)
      std::fill_n(file.begin() + static_cast<ptrdiff_t>(draw(file.size() - 512)), 512, 0);
    if (fate == 2) seat.folder = {};
    if (fate == 3 && copies_.contains(seat.number)) seat.folder = copies_.at(seat.number);
    if (fate == 2 || fate == 3) seat.folder.home = ++homes_;
    start(seat);
  }

  std::vector<Taken> taken_;
  std::map<RunTag, std::map<Matter, Instant>> asked_at_;
  std::map<uint32_t, Folder> copies_;
  uint64_t homes_ = 1;
  std::string harms_;
  bool has_lost_a_folder_ = false;
};

uint64_t setting(const char* name, uint64_t usual) {
  const char* given = std::getenv(name);
  return given != nullptr ? std::stoull(given) : usual;
}

// How many verdicts there were of each kind.
std::array<size_t, 3> tell_story(uint64_t seed) {
  SCOPED_TRACE(fmt::format("seed {}", seed));
  Story story{seed};
  story.step = 20ms;
  story.spoils_folders = seed % 2 == 0;
  story.begin(4 + story.draw(3));
  story.loss = story.draw(2) == 0 ? 0 : 0.03;
  for (int harms = 0; harms < 20; ++harms) {
    story.do_harm();
    story.play(static_cast<int64_t>(1 + story.draw(story.draw(5) == 0 ? 400 : 40)) * 100ms);
  }
  story.expect_whole_once_all_are_back();
  return story.verdicts;
}

TEST(DrawnAnswers, AreWholeAfterARunThatBeganOutOfTouchHasCrashed) { tell_story(50185); }

TEST(DrawnAnswers, AreWholeWheneverTheyAreCalledSo) {
  const uint64_t first = setting("TIDEMESH_FIRST_SEED", 1);
  std::array<size_t, 3> verdicts{};
  // Few stories have a partial answer, so it plays on until one has had.
  const uint64_t least = setting("TIDEMESH_SEEDS", 6);
  const auto plays = [&](uint64_t told) { return told < least + (std::ranges::min(verdicts) == 0 ? 40 : 0); };
  for (uint64_t seed = first; plays(seed - first) && !HasFailure(); ++seed)
    std::ranges::transform(verdicts, tell_story(seed), verdicts.begin(), std::plus{});
  fmt::print("whole, but for silent, partial: {}\n", fmt::join(verdicts, ", "));
  EXPECT_THAT(verdicts, testing::Each(testing::Gt(0U)));
}

void cut_off(size_t few, size_t some, size_t all) {
  Story story{setting("TIDEMESH_FIRST_SEED", 1)};
  story.step = 25ms;
  story.asks_one_in = all / 10 + 1;
  story.begin(all);
  story.play(1s);
  for (size_t place = 1; place <= few + some; ++place) story.seats[all - place].side = place <= few ? 1 : 2;
  story.play(45s, std::array{all - 1, all - 2, all - few - 1, size_t{1}});
  story.heal();
  story.play(40s, std::array{size_t{1}});
  for (const Matter matter : kMatters) {
    const Verdict verdict = story.ask(story.seats[all / 2], matter);
    EXPECT_TRUE(verdict.is_whole()) << verdict.why;
  }
  fmt::print("whole, but for silent, partial: {}\n", fmt::join(story.verdicts, ", "));
}

TEST(DrawnAnswers, HaveWhatTheSmallestOfThreeSidesTook) { cut_off(2, 9, 26); }
TEST(DrawnAnswers, ComeWithinTwoSecondsToAHundredWhoAskAtOnce) {
  Story story{1};
  story.step = 25ms;
  story.begin(100);
  story.loss = 0.01;
  const Instant asked_at = story.now;
  std::vector<Assembly::Seat*> asking;
  for (Assembly::Seat& seat : story.seats) asking.push_back(&seat);
  for (; !asking.empty() && story.now <= asked_at + 2s; story.pass(50ms)) {
    std::erase_if(asking, [&](const Assembly::Seat* seat) {
      const std::optional<Verdict> verdict = (*seat)->verdict(Matter::chat, asked_at, story.now);
      return verdict && verdict->is_whole() && !verdict->as_of;
    });
  }
  EXPECT_THAT(asking, testing::IsEmpty());
}

TEST(DrawnAnswers, DISABLED_HaveWhatTenOfSixHundredTook) { cut_off(10, 0, 600); }

// For the figures in docs/history.md.
TEST(DrawnAnswers, DISABLED_TakeSoLong) {
  for (const size_t count : {5, 100, 300, 600}) {
    if (setting("TIDEMESH_NODES", count) != count) continue;
    Story story{1};
    story.step = 25ms;
    story.begin(count);
    for (const Action::Verb verb : {Action::Verb::say, Action::Verb::vote}) {
      std::vector<int64_t> times;
      for (; times.size() < 20; story.pass(1s)) {
        const Assembly::Seat& seat = story.seats[story.draw(count)];
        const Instant written_at = story.now;
        const EntryId id = seat->act(story.now, {.verb = verb, .text = "Yes"}).value();
        while (!seat->history().holdings().is_saved(id)) story.pass(story.step);
        times.push_back((story.now - written_at) / 1ms);
      }
      std::ranges::sort(times);
      fmt::print("{} nodes, saving a {}: median {} ms, longest {} ms\n", count,
                 verb == Action::Verb::say ? "message" : "ballot", times[times.size() / 2], times.back());
    }
    for (const auto& [loss, askers] :
         {std::pair{0.0, size_t{1}}, {0.01, 1}, {0.01, count / 5}, {0.01, count}}) {
      story.loss = loss;
      std::vector<int64_t> times;
      size_t others = 0;
      while (times.size() + others < 20) {
        story.pass(1s);
        std::set<size_t> asking;
        while (asking.size() < askers) asking.insert(story.draw(count));
        for (const Instant asked_at = story.now; !asking.empty(); story.pass(50ms)) {
          std::erase_if(asking, [&](size_t number) {
            const auto verdict = story.seats[number]->verdict(Matter::chat, asked_at, story.now);
            if (verdict && verdict->is_whole()) times.push_back((story.now - asked_at) / 1ms);
            others += verdict && !verdict->is_whole() ? 1 : 0;
            return verdict.has_value();
          });
        }
      }
      std::ranges::sort(times);
      EXPECT_EQ(others, 0U);
      if (times.empty()) continue;
      fmt::print("{} nodes, loss {}, {} ask at once: median {} ms, longest {} ms\n", count, loss, askers,
                 times[times.size() / 2], times.back());
    }
  }
}

}  // namespace
}  // namespace tidemesh::meeting
