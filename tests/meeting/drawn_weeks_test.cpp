#include "meeting/drawn_seeds.h"
#include "meeting/oracle.h"

// Weeks of drawn calls, held to the oracle.
namespace tidemesh::meeting {
namespace {

class Weeks : public Assembly {
 public:
  explicit Weeks(uint64_t seed) {
    random.seed(seed);
    step = 25ms;
    const size_t count = 2 + draw(8);
    const bool has_relay = count > 2 && draw(2) == 0;
    for (; seats.size() < count; pass(100ms)) add(has_relay && seats.size() == 1);
    pass(5s);
    if (draw(2) == 0)
      std::ignore = seats[0]->act(now, {Action::Verb::appoint, seats.back().id().to_string()});
    // Whoever is not admitted is given only the calls that they were in.
    for (const Seat& seat : seats) {
      if (draw(4) != 0) std::ignore = seats[0]->act(now, {Action::Verb::admit, seat.id().to_string()});
    }
    attendance_percent_ = 50 + 10 * draw(5);
    has_wrong_clocks_ = draw(3) == 0;
    has_bad_disks_ = draw(2) == 0;
    loss = draw(3) == 0 ? 0.03 : 0;
  }

  void hold_calls(int count) {
    for (int call = 0; call < count && oracle.failure.empty(); ++call) {
      for (size_t events = 3 + draw(6); events > 0; --events) {
        disturb();
        play(static_cast<int64_t>(2 + draw(draw(4) == 0 ? 150 : 30)) * 100ms);
      }
      if (call % 4 == 3) meet_in_full();
      end_call();
      // A second call of the day, a night, or a weekend.
      now += std::array{3h, 24h, 24h, 24h, 72h}[draw(5)];
      begin_call();
    }
  }

  Oracle oracle{*this};
  std::string story;
  size_t carried_on = 0;

 private:
  struct Questions {
    RunTag run{};
    std::map<Matter, Instant> asked_at{};
    std::optional<CloseWait> close{};
  };

  size_t draw(size_t below) { return random() % below; }
  static bool is_up(const Seat& seat) { return seat.run && !seat.is_paused && !seat.run->is_leaving; }
  std::vector<Seat*> shuffled() {
    std::vector<Seat*> all;
    for (Seat& seat : seats) all.push_back(&seat);
    std::ranges::shuffle(all, random);
    return all;
  }
  void tell(const Seat& seat, std::string_view what) {
    story += fmt::format("\n{}: N{} {}", oracle.time_of(now), seat.number, what);
  }

  void begin_call() {
    for (Seat& seat : seats) seat.side = 0;
    if (draw(5) == 0) cut();
    for (Seat* seat : shuffled()) {
      if (draw(100) >= attendance_percent_) continue;
      come(*seat);
      play(static_cast<int64_t>(draw(draw(4) == 0 ? 60 : 10)) * 100ms);
    }
  }

  // Once all are back and faults have ended, every answer is whole. Only lost disks may take the organiser.
  void meet_in_full() {
    play(3s);
    for (Seat& seat : seats) {
      come(seat);
      seat.side = 0;
      seat.is_disk_stalled = false;
    }
    play(3s);
    for (Seat& seat : seats) come(seat);
    play(25s);
    if (!oracle.failure.empty()) return;
    if (has_bad_disks_ && !is_whole_now(seats[0]) && seats[0]->carry_on(now)) {
      tell(seats[0], "carries on");
      oracle.note_carried_on(seats[0]);
      ++carried_on;
      play(10s);
    }
    const Seat& seat = seats[draw(seats.size())];
    if (!is_whole_now(seat) && oracle.failure.empty())
      oracle.failure =
          fmt::format("all are here, and N{} is not whole: {}", seat.number, ask(seat, Matter::chat).why);
  }
  bool is_whole_now(const Seat& seat) {
    const Verdict verdict = ask(seat, Matter::chat);
    return verdict.is_whole() && !verdict.as_of;
  }

  // What is still running at the end sleeps through the night.
  void end_call() {
    for (Seat* seat : shuffled()) {
      go(*seat);
      play(static_cast<int64_t>(draw(draw(4) == 0 ? 40 : 5)) * 100ms);
    }
    play(2s);
    for (Seat& seat : seats) seat.is_paused = true;
  }

  void come(Seat& seat) {
    seat.is_paused = false;
    if (seat.run) return tell(seat, "is awake");
    tell(seat, "starts");
    const size_t fate = has_bad_disks_ ? draw(12) : 12;
    if (fate == 0) {
      tell(seat, "has an empty disk");
      seat.folder = {.home = ++homes_};
    } else if (fate == 1 || (fate == 2 && backups_.contains(seat.number))) {
      tell(seat, fate == 1 ? "has a copy of its folder" : "has an old backup");
      if (fate == 2) seat.folder = backups_.at(seat.number);
      seat.folder.home = ++homes_;
    } else if (Bytes& file = fate == 3 ? seat.folder.log : seat.folder.history;
               fate < 5 && file.size() > 600) {
      tell(seat, "has a bad sector");
      std::fill_n(file.begin() + static_cast<ptrdiff_t>(draw(file.size() - 512)), 512, 0);
    }
    const int64_t error_ms = std::array<int64_t, 3>{60'000, 7 * kHour, 9 * kDay}[draw(3)];
    seat.ahead_ms = has_wrong_clocks_ && draw(4) == 0 ? (draw(2) == 0 ? error_ms : -error_ms) : 0;
    oracle.fastest_clock_ms = std::max(oracle.fastest_clock_ms, seat.ahead_ms);
    start(seat);
  }

  void go(Seat& seat) {
    if (!is_up(seat)) return;
    const size_t way = draw(4);
    tell(seat, way == 0 ? "sleeps" : way == 1 ? "crashes" : "leaves");
    if (way == 0) seat.is_paused = true;
    if (way == 1) seat.run.reset();
    if (way > 1) begin_to_leave(seat);
  }

  void cut() {
    for (Seat& seat : seats) {
      seat.side = static_cast<int>(draw(2));
      if (seat.side != 0) tell(seat, "is cut off");
    }
  }

  void disturb() {
    Seat& seat = seats[draw(seats.size())];
    const size_t event = draw(12);
    if (event == 0) cut();
    if (event == 1 || event == 2) {
      tell(seat, "sees all cuts heal");
      for (Seat& each : seats) each.side = 0;
    }
    if (event == 3 || event == 4) go(seat);
    if (event == 5 || event == 6) come(seat);
    if (event == 7) backups_[seat.number] = seat.folder;
    if (event == 8) tell(seat, (seat.is_disk_stalled ^= true) ? "has a stalled disk" : "can write again");
  }

  void play(Duration time) {
    for (const Instant end = now + time; now < end && oracle.failure.empty();) {
      pass(100ms);
      oracle.look();
      if (Seat& seat = seats[draw(seats.size())]; is_up(seat) && draw(3) == 0) write(seat);
      for (Seat& seat : seats) {
        if (is_up(seat)) read(seat);
      }
    }
  }

  Questions& questions_of(const Seat& seat) {
    Questions& questions = questions_[seat.number];
    if (questions.run != seat->self().run) questions = {seat->self().run};
    return questions;
  }

  void write(Seat& seat) {
    std::vector<Poll> open = polls_in(seat->log());
    std::erase_if(open, [](const Poll& poll) { return poll.closed.has_value(); });
    const EntryId question = open.empty() ? 0 : open[draw(open.size())].id();
    Action action{.text = draw(2) == 0 ? "Yes" : "No", .question = fmt::format("{:016x}", question)};
    const size_t kind = draw(8);
    if (kind == 0 && seat->log().is_chair(seat.id()) && open.size() < 2) {
      std::ignore =
          seat->act(now, {.verb = Action::Verb::ask, .text = fmt::format("Question {}?", ++asked_)});
    } else if (kind == 1 && question != 0 && !questions_of(seat).close) {
      action.verb = Action::Verb::close_vote;
      if (const auto wait = CloseWait::begin(now, seat.run->meeting, seat.id(), action))
        questions_of(seat).close = *wait;
    } else if (kind < 6 && question != 0) {
      action.verb = Action::Verb::vote;
      if (const Result<EntryId> batch = seat->act(now, action)) oracle.note_ballot(seat, question, *batch);
    } else if (const auto visits = seat->archive().between(Section::visits, {}, kBeyondAll);
               draw(4) == 0 && !visits.empty()) {
      const EntryId id = visits[visits.size() - 1 - draw(std::min<size_t>(visits.size(), 8))].position.second;
      if (!seat->archive().stub_for(id)) oracle.note_visit(seat, id);  // or it is of ballots
      if (seat->serves_guests()) seat_guest(seat);
    } else if (const Result<EntryId> id = say(seat)) {
      oracle.note_message(seat, *id);
    }
  }

  void read(Seat& seat) {
    Questions& questions = questions_of(seat);
    for (const Matter matter : {Matter::chat, Matter::attendance, Matter::votes}) {
      if (!questions.asked_at.contains(matter) && draw(10) != 0) continue;
      const Instant asked_at = questions.asked_at.try_emplace(matter, now).first->second;
      const std::optional<Verdict> verdict = seat->verdict(matter, asked_at, now);
      if (!verdict) continue;
      questions.asked_at.erase(matter);
      oracle.check_answer(seat, matter, asked_at, *verdict);
    }
    const auto close = questions.close ? questions.close->poll(now, seat.run->meeting) : std::nullopt;
    if (!close) return;
    questions.close.reset();
    if (!*close || !seat->act(now, **close)) return;
    tell(seat, "closes a vote");
    ++oracle.counts.closes;
  }

  size_t attendance_percent_ = 0;
  bool has_wrong_clocks_ = false;
  bool has_bad_disks_ = false;
  uint64_t homes_ = 1;
  size_t asked_ = 0;
  std::map<uint32_t, Folder> backups_;
  std::map<uint32_t, Questions> questions_;
};

TEST(DrawnWeeks, ConfirmNoLateBallotOnceTheOrganiserHasCarriedOnFromBeforeItsClose) {
  Weeks weeks{20075};
  weeks.hold_calls(4);
  EXPECT_EQ(weeks.oracle.failure, "") << weeks.story;
}

TEST(DrawnWeeks, ConfirmNoBallotAtANodeWhoseDamagedLogHasLostItsClose) {
  Weeks weeks{30161};
  weeks.hold_calls(12);
  EXPECT_EQ(weeks.oracle.failure, "") << weeks.story;
}

TEST(DrawnWeeks, NoWholeAnswerOrClosedVoteLacksWhatWasSaved) {
  Oracle::Counts sum;
  size_t carried_on = 0;
  for (const uint64_t seed : drawn_seeds(4)) {
    Weeks weeks{seed};
    weeks.hold_calls(12);
    EXPECT_EQ(weeks.oracle.failure, "") << "seed " << seed << weeks.story;
    sum.confirmed += weeks.oracle.counts.confirmed;
    sum.whole += weeks.oracle.counts.whole;
    carried_on += weeks.carried_on;
    sum.as_of_now += weeks.oracle.counts.as_of_now;
    sum.not_whole += weeks.oracle.counts.not_whole;
    sum.closes += weeks.oracle.counts.closes;
  }
  fmt::print(
      "{} writes confirmed, {} answers whole ({} as of now) and {} not, {} closes, carried on {} times\n",
      sum.confirmed, sum.whole, sum.as_of_now, sum.not_whole, sum.closes, carried_on);
  EXPECT_THAT((std::array{sum.confirmed, sum.whole, sum.not_whole, sum.closes}),
              testing::Each(testing::Gt(0U)));
}

}  // namespace
}  // namespace tidemesh::meeting
