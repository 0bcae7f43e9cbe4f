// Three chairs close a meeting again and again, with rolls of several pages that come late or never. Who is
// in is known from the story alone, and is checked at every step. TIDEMESH_DRAWN_SEEDS=FIRST,COUNT plays
// other seeds.

#include <numeric>

#include "meeting/room.h"

namespace tidemesh::meeting {
namespace {

constexpr int kDraws = 30;
constexpr uint64_t kAbsent = 120;  // they were in earlier today, and fill the rolls

class DrawnClosings : public Room, public testing::WithParamInterface<uint64_t> {
 protected:
  void play() {
    begin();
    for (int draw = 0; draw < kDraws && broken_.empty(); ++draw) {
      random_.chance(0.55) ? draw_closing() : draw_other();
      wait(random_.chance(0.15) ? between(10s, 25s) : between(0s, 3s));
    }
    for (Laptop* each : members_) {
      if (!each->run) come_back(*each);
    }
    wait(45s);
    for (const Laptop* each : members_) {
      if (!each->run->mesh.is_serving()) report(each->name + " never catches up");
      if (each->log().hash(Section::orders) != ada.log().hash(Section::orders))
        report(each->name + " ends with other orders");
    }
    EXPECT_EQ(broken_, "") << story_;
  }

 private:
  struct Withheld {
    Instant until;
    std::vector<Entry> closing_and_page;
  };

  // Some first come while a chair is away. One key passes the first closing by the smuggler's late badge.
  void begin() {
    step = 20ms;
    loss_ = random_.chance(0.5) ? 0.02 : 0;
    share_of_links_ = 0.5 * static_cast<double>(random_.below(3));
    gather(ada, bo, cy, smuggler_);
    for (const Laptop* deputy : {&bo, &cy}) order(ada, Verb::appoint, *deputy);
    pass(3s);
    stop(ada);
    for (int more = 0; more < 3; ++more) members_.push_back(&laptop(fmt::format("Member {}", more)));
    if (random_.chance(0.5)) members_.back()->ahead_ms = random_.chance(0.5) ? 7'200'000 : -7'200'000;
    for (Laptop* each : members_ | std::views::drop(3)) start(*each);
    pass(10s);
    for (uint64_t first = 0; first < kAbsent; first += Badges::kMostGiven) {
      Badges batch{1 + first, RunTag{1}, today()};
      for (uint64_t number = first; number < first + Badges::kMostGiven; ++number)
        batch.given.push_back({veil_of(key, stranger(number)), today()});
      hand_to_all(signed_by(*members_[1 + random_.below(3)], kLatestDate, batch));
    }
    stop(smuggler_);
    pass(30s);
    const Entry late = badge_by(smuggler_, smuggled_, today() - 1000);
    order(bo, draw_order());
    pass(3s);
    hand_to_all(signed_by(smuggler_, kLatestDate, late.body));
    hand_to_all(signed_by(di, kLatestDate, badge_by(di, smuggled_, today() + 10'000).body));
    gather(ada, mal);
    pass(10s);
  }
  void hand_to_all(const Entry& entry) {
    for (Laptop* each : members_) {
      if (each->run) offer(const_cast<Log&>(each->log()), entry);
    }
  }

  Action draw_order() {
    return {.verb = random_.chance(share_of_links_) ? Verb::new_link : Verb::door,
            .door = random_.chance(0.5) ? DoorMode::locked : DoorMode::waiting_room};
  }

  void draw_closing() {
    for (int crossing = random_.chance(0.2) ? 2 : 1; crossing > 0; --crossing) {
      Laptop& chair = *members_[random_.below(3)];
      if (!chair.run) return come_back(chair);
      const bool crashes = random_.chance(0.5) && running() > 4;
      Writer{chair.disk}.bytes(chair.run->meeting.take_unsaved().records);
      const Log::ById before = chair.log().by_id(Section::orders);
      const Action action = draw_order();
      if (!act(chair, action)) continue;
      tell(chair, action.verb == Verb::door ? "closes the door" : "replaces the link");
      if (crashes) crash_with_pages(chair, before);
    }
  }

  void crash_with_pages(Laptop& chair, const Log::ById& before) {
    std::vector<Entry> entries;
    for (const auto& [id, entry] : chair.log().by_id(Section::orders)) {
      if (!before.contains(id))
        entries.insert(entry->as<Closing>() ? entries.begin() : entries.end(), *entry);
    }
    const bool has_saved = random_.chance(0.5);
    has_saved ? stop(chair) : chair.run.reset();
    tell(chair, has_saved ? "crashes, with its roll saved" : "crashes, with nothing saved");
    withheld_.push_back({now, {entries.front()}});
    for (const Entry& page : entries | std::views::drop(1)) {
      const uint64_t fate = random_.below(3);
      if (fate < 2) withheld_.push_back({now + (fate == 0 ? 0s : between(0s, 30s)), {entries.front(), page}});
    }
  }

  void draw_other() {
    Laptop& member = *members_[random_.below(members_.size())];
    if (!member.run) return come_back(member);
    if (member.log().is_chair(member.id) && random_.chance(0.3)) {
      if (act(member, {Verb::remove, smuggler_.id.to_string()})) tell(member, "removes the smuggler");
    } else if (random_.chance(0.5) && running() > 4) {
      tell(member, "crashes");
      stop(member);
    } else {
      tell(member, "is cut off");
      member.side = 1;
      draw_closing();
      wait(between(1s, 12s));
      member.side = 0;
      tell(member, "is back in touch");
    }
  }

  void come_back(Laptop& member) {
    tell(member, "starts");
    start(member, true);
  }

  void wait(Duration time) {
    pass(time, [&] {
      std::erase_if(withheld_, [&](const Withheld& each) {
        Laptop* taker = now < each.until ? nullptr : members_[random_.below(members_.size())];
        if (!taker || !taker->run) return false;
        taker->run->meeting.take_orders(now, each.closing_and_page, [] { return true; });
        return true;
      });
      ++steps_;
      for (const Laptop* at : members_) {
        if (at->run) check(*at);
      }
    });
  }

  void check(const Laptop& at) {
    if (at.run->meeting.standing(now) > Standing::admitted) report(at.name + " puts itself out");
    // Nothing else changes a standing but a timer.
    const uint64_t version = at.run->meeting.version();
    if (!at.run->mesh.is_serving() || (std::exchange(checked_[&at], version) == version && steps_ % 25 != 0))
      return;
    for (const Laptop* each : members_) {
      if (each->run && standing(*each, at) != Standing::admitted) report(at.name + " puts out " + each->name);
    }
    if (standing(mal, at) == Standing::admitted) report(at.name + " lets the stranger in");
    if (at.log().is_removed(smuggler_.id) && at.run->meeting.standing(smuggled_) == Standing::admitted)
      report(at.name + " keeps in whom the smuggler brought");
    if (at.run->meeting.standing(stranger(steps_ / 25 % kAbsent)) != Standing::admitted)
      report(at.name + " would not let somebody back who has been in");
  }

  void deliver(const Laptop& from, Laptop& to, Instant arrived, Datagram& datagram) override {
    if (!random_.chance(loss_)) Room::deliver(from, to, arrived, datagram);
  }
  ptrdiff_t running() const {
    return std::ranges::count_if(members_, [](const Laptop* each) { return each->run != nullptr; });
  }
  Duration between(Duration least, Duration most) {
    return least + static_cast<int64_t>(random_.below(static_cast<uint64_t>((most - least) / 1ms))) * 1ms;
  }
  void tell(const Laptop& who, std::string_view what) {
    story_ += fmt::format("{:7} ms  {} {}\n", today() - kToday, who.name, what);
  }
  void report(const std::string& what) {
    if (broken_.empty()) broken_ = fmt::format("{} at {} ms", what, today() - kToday);
  }

  Random random_{GetParam()};
  std::vector<Laptop*> members_{&ada, &bo, &cy, &di};  // the first three chair
  Laptop& smuggler_ = laptop("Smuggler");
  const PeerId smuggled_ = stranger(kAbsent);
  std::vector<Withheld> withheld_;
  std::map<const Laptop*, uint64_t> checked_;
  double loss_ = 0;
  double share_of_links_ = 0;
  uint64_t steps_ = 0;
  std::string story_;
  std::string broken_;
};

TEST_P(DrawnClosings, NobodyWhoIsInIsPutOutAndNobodyElseGetsIn) { play(); }

std::vector<uint64_t> seeds() {
  unsigned long long first = 1, count = 12;
  if (const char* chosen = std::getenv("TIDEMESH_DRAWN_SEEDS"))
    std::sscanf(chosen, "%llu,%llu", &first, &count);
  std::vector<uint64_t> all(count);
  std::iota(all.begin(), all.end(), first);
  return all;
}

INSTANTIATE_TEST_SUITE_P(Seeds, DrawnClosings, testing::ValuesIn(seeds()), testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(GainsaidClaim, DrawnClosings, testing::Values(41000012, 41000134, 41000222),
                         testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(LongChain, DrawnClosings, testing::Values(42000272),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace tidemesh::meeting
