#include <fmt/format.h>

#include <cstdlib>

#include "meeting/assembly.h"
#include "meeting/history_rig.h"

// Every node is asked for every kind of answer all the time, through cuts, crashes and bad disks. An answer
// that is called whole must have all that any run took before the question, if the asker then knew of that
// run.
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
      note_visits();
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
      copies_[seat.number] = {seat.folder, now};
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

  // Unless a folder has gone back in time, with all that it knew of a run.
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
      EXPECT_TRUE(verdict.is_whole() || has_lost_a_folder_) << seat.number << ": " << verdict.why;
    }
  }

  size_t draw(size_t below) { return random() % below; }

  bool spoils_folders = false;
  size_t asks_one_in = 1;
  std::array<size_t, 3> verdicts{};  // by kind

 private:
  struct Taken {
    Matter matter;
    Instant at;
    uint32_t seat;
    RunTag run;
    std::function<bool(const Meeting&)> is_at;
  };
  struct Asker {
    std::map<RunTag, Instant> known;
    std::map<Matter, Instant> asked_at;
  };

  static bool is_up(const Seat& seat) { return seat.run && !seat.is_paused && !seat.run->is_leaving; }

  void note(Matter matter, const Seat& seat, EntryId id) {
    taken_.push_back(
        {matter, now, seat.number, seat->self().run, [id](const Meeting& at) { return holds(at, id); }});
  }

  void write(Seat& seat) {
    if (!is_up(seat) || seat->standing(now) != Standing::admitted) return;
    const Matter matter = kMatters[draw(3)];
    if (seat->caption(now, {.text = "A line", .done = true}))
      note(Matter::transcript, seat, seat->history().captions().arrivals().back()->id);
    if (matter == Matter::attendance) {
      if (draw(4) == 0) seat_guest(seat);
      return;
    }
    const Result<EntryId> id =
        matter == Matter::chat
            ? say(seat)
            : seat->act(now, {.verb = Action::Verb::vote, .text = draw(2) == 0 ? "Yes" : "No"});
    if (id) note(matter, seat, *id);
  }

  void note_visits() {
    for (const Seat& seat : seats) {
      if (!seat.run) continue;
      const auto seats_of = [id = seat->self().id, run = seat->self().run](const Meeting& at) {
        const Attendance::Run* known = at.history().attendance().find(id, run);
        return known != nullptr ? known->seats.size() + known->visits.size() : 0;
      };
      const size_t count = seats_of(seat.run->meeting);
      if (std::exchange(visits_[seat->self().run], count) == count) continue;
      taken_.push_back({Matter::attendance, now, seat.number, seat->self().run,
                        [=](const Meeting& at) { return seats_of(at) >= count; }});
    }
  }

  void interrogate(Seat& seat) {
    Asker& asker = askers_[seat->self().run];
    asker.known.try_emplace(seat->self().run, now);
    for (const Peer peer : seat.run->mesh.members())
      asker.known.try_emplace(seat.run->mesh.member(peer).run, now);
    for (const Taken& each : taken_) {
      if (each.matter == Matter::attendance && !asker.known.contains(each.run) &&
          each.is_at(seat.run->meeting))
        asker.known.emplace(each.run, now);
    }
    for (const Matter matter : kMatters) {
      const Instant asked_at = asker.asked_at.try_emplace(matter, now).first->second;
      const std::optional<Verdict> verdict = seat->verdict(matter, asked_at, now);
      if (!verdict) continue;
      asker.asked_at.erase(matter);
      ++verdicts[static_cast<size_t>(verdict->kind)];
      if (!verdict->is_whole()) continue;
      for (const Taken& each : taken_) {
        const auto known = asker.known.find(each.run);
        if (each.matter != matter || each.at >= asked_at || known == asker.known.end() ||
            known->second > asked_at)
          continue;
        ASSERT_TRUE(each.is_at(seat.run->meeting))
            << fmt::format("N{} asked for matter {} at {} ms, and lacks what N{} took at {} ms", seat.number,
                           static_cast<int>(matter), (asked_at - kStart) / 1ms, each.seat,
                           (each.at - kStart) / 1ms)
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
    if (fate == 3 && copies_.contains(seat.number)) {
      // No node can know of a snapshot of its whole disk. One that was made during a run seals that run as of
      // then.
      const auto& [folder, made_at] = copies_.at(seat.number);
      seat.folder = folder;
      std::set<RunTag> in_the_copy;
      for (const Taken& each : taken_) {
        if (each.seat == seat.number && askers_[each.run].known[each.run] <= made_at)
          in_the_copy.insert(each.run);
      }
      std::erase_if(taken_, [&, at = made_at](const Taken& each) {
        return in_the_copy.contains(each.run) && each.at >= at;
      });
    }
    start(seat);
  }

  std::vector<Taken> taken_;
  std::map<RunTag, size_t> visits_;
  std::map<RunTag, Asker> askers_;
  std::map<uint32_t, std::pair<Folder, Instant>> copies_;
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
  for (uint64_t seed = first; seed < first + setting("TIDEMESH_SEEDS", 6) && !HasFailure(); ++seed)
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
TEST(DrawnAnswers, DISABLED_HaveWhatTenOfSixHundredTook) { cut_off(10, 0, 600); }

// For the figures in docs/history.md.
TEST(DrawnAnswers, DISABLED_TakeSoLong) {
  for (const size_t count : {5, 100, 300, 600}) {
    if (setting("TIDEMESH_NODES", count) != count) continue;
    Story story{1};
    story.step = 25ms;
    story.begin(count);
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
