// Seven people give orders, come, leave, crash, return with old or empty disks, are cut off and have wrong
// clocks. In a third of the histories one of them cheats. The outcome is then compared with what truly
// happened, which no rule can read. TIDEMESH_MODEL_SEEDS=FIRST,COUNT plays other seeds.

#include <fmt/format.h>

#include <numeric>

#include "meeting/room.h"

namespace tidemesh::meeting {
namespace {

constexpr Duration kQuiet = 70s;
constexpr Duration kAllHeardOut = 280s;  // the chairs have amended their closings by then
// Somebody who is served within this of a closing may fall on either side of it.
constexpr Duration kBlur = 300ms;

class Model : public Room, public testing::WithParamInterface<uint64_t> {
 protected:
  struct Given {
    Entry order;
    Instant at;
    std::set<EntryId> knew;
    bool is_forged = false;
  };
  struct Truth {
    Bytes backup{};
    std::vector<Instant> served_at{};  // each step at which an honest node had it as a linked member
    std::vector<Instant> left_at{};
    bool was_removed = false;
  };

  Model() {
    step = 20ms;
    people = {&ada, &bo, &cy, &di, &laptop("Ed"), &laptop("Flo"), &mal};
    for (uint64_t number = 0; number < 3; ++number) made_up.push_back(stranger(number));
  }

  void play() {
    for (Laptop* each : {&ada, &bo, people[2 + random.below(4)]}) start(*each);
    live(8s);
    give(ada, {Verb::appoint, bo.id.to_string()});
    for (uint64_t left = 15 + random.below(55); left > 0; --left) {
      draw();
      live(random.chance(0.12) ? 15s : 100ms + static_cast<int64_t>(random.below(3000)) * 1ms);
    }
    for (Laptop* each : people) {
      each->side = 0;
      if (!each->run && (each == &ada || random.chance(0.8))) come(*each);
    }
    live(is_heard_out ? kAllHeardOut : kQuiet);
    orders_at_rest = ada.log().hash(Section::orders);
    live(10s);
  }

  // Counts how often each property had something to say, so that none holds for want of cases.
  void need(const std::string& property, bool applies, bool holds, const std::string& about = "") {
    if (!applies) return;
    ++applied[property];
    EXPECT_TRUE(holds) << story << "seed " << GetParam() << ": " << property << ": " << about;
  }
  static void TearDownTestSuite() {
    for (const auto& [property, count] : applied) fmt::print("{:8} {}\n", count, property);
  }

  void judge_agreement();
  void judge_subjects();
  void judge_dismissals();
  void judge_closing(const Given& closing);
  void judge_grounds();
  void judge() {
    judge_agreement();
    judge_subjects();
    judge_dismissals();
    for (const Given& each : given) {
      if (each.order.as<Closing>() &&
          contains(ada.log().orders().live(each.order.subject()), each.order.id, &Entry::id))
        judge_closing(each);
    }
    judge_grounds();
  }

 private:
  bool is_honest(const Laptop& own) const { return !has_cheat || &own != &mal; }
  Laptop& anybody(size_t from = 0) { return *people[from + random.below(people.size() - from)]; }
  void tell(const Laptop& who, const std::string& what) {
    story += fmt::format("{:7} ms  {} {}\n", today() - kToday, who.name, what);
  }
  std::string name_of(const PeerId& id) const {
    const auto found = std::ranges::find(people, id, &Laptop::id);
    return found == people.end() ? "a made-up key" : (*found)->name;
  }

  void live(Duration time) {
    pass(time, [&] {
      for (const Laptop* at : people) {
        if (!at->run || at->run->meeting.standing(now) != Standing::admitted) continue;
        note_service(at->id);
        for (const Peer peer : at->run->mesh.linked()) note_service(at->run->mesh.member(peer).id);
        if (std::exchange(badges_seen[at->id], at->log().hash(Section::badges)) == badges_seen[at->id])
          continue;
        for (const Entry& batch : at->log().all<Badges>()) signed_by_then.try_emplace(batch.id, now);
      }
    });
  }
  void note_service(const PeerId& id) {
    if (std::vector<Instant>& at = truth[id].served_at; at.empty() || at.back() != now) at.push_back(now);
  }

  void come(Laptop& own) {
    const uint64_t disk = random.below(12);
    if (disk < 2 && !own.disk.empty()) {
      own.disk = disk == 0 ? Bytes{} : truth[own.id].backup;
      has_lost_disk = true;
    }
    if (!tickets.empty() && random.chance(0.3)) own.ticket = tickets[random.below(tickets.size())];
    tell(own, disk == 0 ? "comes with an empty disk" : disk == 1 ? "comes with an old disk" : "comes");
    start(own, true);
  }

  void go(Laptop& own, bool says_goodbye) {
    tell(own, says_goodbye ? "leaves" : "crashes");
    if (says_goodbye) {
      own.run->meeting.leave(now);
      live(200ms);
      own.run->mesh.leave(now);
      live(100ms);
      truth[own.id].left_at.push_back(now);
    }
    last_stop_at = now;
    own.ticket = own.run->meeting.ticket();
    stop(own);
  }

  void give(Laptop& chair, Action action) {
    std::set<EntryId> knew;
    for (const Entry* order : chair.log().by_id(Section::orders) | std::views::values)
      knew.insert(order->name());
    action.at_once = true;
    action.days = 366;
    action.text = fmt::format("#{}", given.size());
    if (!act(chair, action)) return;
    tell(chair, fmt::format("gives verb {} door {} on {}", static_cast<int>(action.verb),
                            static_cast<int>(action.door),
                            action.who.empty() ? "all" : name_of(*PeerId::parse(action.who))));
    for (const Entry* order : chair.log().by_id(Section::orders) | std::views::values) {
      if (!knew.contains(order->name())) given.push_back({*order, now, knew});
      if (order->as<Removal>()) truth[order->subject().who].was_removed = true;
    }
    if (action.verb == Verb::new_link) tickets.push_back(*chair.run->meeting.ticket());
  }

  void cheat() {
    const Date date = random.chance(0.5) ? today() - kHour : random.chance(0.5) ? 1 : kLatestDate;
    const auto send = [&](const Entry& entry) {
      offer(const_cast<Log&>(mal.log()), entry);
      push(mal, entry);
    };
    const uint64_t what = random.below(3);
    tell(mal, fmt::format("cheats in way {}", what));
    if (what == 0)
      return send(badge_by(mal, made_up[random.below(made_up.size())], date, 1 + random.below(200)));
    if (what == 1) {
      has_lied_of_age = true;
      for (const Entry* closing : closings_in_effect(mal.log().orders())) {
        for (const Peer peer : mal.run->mesh.linked())
          mal.run->mesh.post(peer, encode(Aged{closing->id, kHour}));
      }
      return;
    }
    const std::array<Body, 3> bodies{Door{}, Removal{anybody(1).id}, Title{"Mine"}};
    const Entry draft = ordered_by(mal, bodies[random.below(bodies.size())]);
    Entry order = Entry::sign(Identity{mal.seed}, key, date, draft.body, draft.basis);
    if (order.as<Removal>()) truth[order.subject().who].was_removed = true;
    if (order.as<Removal>() && random.chance(0.5))
      order.countersign(Identity{random.chance(0.5) ? mal.seed : Seed{77}}, key);
    given.push_back({order, now, {}, true});
    send(order);
  }

  void draw_order() {
    Laptop& chair = anybody(0).run && random.chance(0.5) ? anybody() : *people[random.below(2)];
    if (!chair.run) return;
    const std::string who = anybody(1).id.to_string();
    const std::array<Action, 11> actions{{{.verb = Verb::door},
                                          {.verb = Verb::door},
                                          {.verb = Verb::door, .door = DoorMode::waiting_room},
                                          {.verb = Verb::door, .door = DoorMode::locked},
                                          {.verb = Verb::door, .door = DoorMode::locked},
                                          {Verb::new_link},
                                          {Verb::admit, who},
                                          {Verb::remove, who},
                                          {Verb::title},
                                          {Verb::mute, who},
                                          {Verb::unmute, who}}};
    give(chair, actions[random.below(actions.size())]);
  }

  void draw() {
    Laptop& own = anybody();
    const uint64_t roll = random.below(100);
    if (!own.run) return come(own);
    if (!is_honest(own) && roll < 50) return cheat();
    if (roll < 16) return go(own, random.chance(0.5));
    if (roll < 28) {
      for (Laptop* each : people) each->side = roll < 24 ? static_cast<int>(random.below(2)) : 0;
      for (const Laptop* each : people) story += each->side == 0 ? "" : each->name + " ";
      story += "are cut off\n";
    } else if (roll < 32) {
      truth[own.id].backup = own.disk;
      Writer{own.disk}.bytes(own.run->meeting.take_unsaved().records);
    } else if (roll < 40 && has_wrong_clocks) {
      constexpr std::array<int64_t, 5> kErrorsMs{0, -20'000, 20'000, -36'000'000, 36'000'000};
      own.ahead_ms = kErrorsMs[random.below(kErrorsMs.size())];
      tell(own, fmt::format("is {} ms ahead", own.ahead_ms));
      own.run->meeting.set_date(now, today() + static_cast<Date>(own.ahead_ms));
    } else if (roll < 50 && ada.run) {
      const Laptop& deputy = *std::array{&bo, &bo, &cy, &mal}[random.below(4)];
      give(ada, {ada.log().is_chair(deputy.id) ? Verb::dismiss : Verb::appoint, deputy.id.to_string()});
    } else {
      draw_order();
    }
  }

  std::vector<PeerId> all_keys() const {
    std::vector<PeerId> keys = made_up;
    for (const Laptop* each : people) keys.push_back(each->id);
    return keys;
  }
  bool was_in_at(const PeerId& id, const Given& closing, bool counts_goodbyes);
  bool has_sound_badge(const PeerId& id, const Entry& closing, Instant before) const;

  inline static std::map<std::string, size_t> applied;
  Random random{GetParam()};
  const bool has_cheat = GetParam() % 3 == 0;
  const bool has_wrong_clocks = random.chance(0.5);
  const bool is_heard_out = GetParam() % 2 == 1;
  std::vector<Laptop*> people;
  std::vector<PeerId> made_up;
  std::vector<Seed> tickets;
  std::vector<Given> given;
  std::map<PeerId, Truth> truth;
  std::map<PeerId, uint64_t> badges_seen;
  std::map<EntryId, Instant> signed_by_then;
  Instant last_stop_at = kLongAgo;
  bool has_lost_disk = false;
  bool has_lied_of_age = false;
  uint64_t orders_at_rest = 0;
  std::string story;
};

void Model::judge_agreement() {
  const auto verdicts = [&](const Laptop& at) {
    std::string words =
        at.run->meeting.view(now).title + std::to_string(static_cast<int>(door_mode(at.log())));
    for (const PeerId& id : all_keys()) {
      words += fmt::format(" {}:{:d}{:d}{:d}", name_of(id),
                           standing_of(at.log(), id, today()) == Standing::admitted, at.log().is_chair(id),
                           is_muted(at.log(), id));
      for (const Stop& stop : stops_of(at.log(), id)) words += fmt::format("+{:x}", stop.id % 256);
    }
    return words;
  };
  need("the nodes come to rest", is_heard_out, ada.log().hash(Section::orders) == orders_at_rest);
  for (const Laptop* at : people) {
    if (!at->run || !is_honest(*at) || at == &ada) continue;
    const bool is_in = standing(*at, ada) == Standing::admitted;
    need("each knows whether it is in", true, at->run->meeting.is_admitted() == is_in, at->name);
    need("all members agree, and hide no stop", is_in, verdicts(*at) == verdicts(ada),
         at->name + "\n" + verdicts(*at) + "\n" + verdicts(ada));
  }
}

// By who truly knew of what. No clock comes into it.
void Model::judge_subjects() {
  const Ledger& ledger = ada.log().orders();
  std::map<Subject, std::vector<const Given*>> subjects;
  for (const Given& each : given) {
    const Entry* held = ledger.find(each.order.name());
    if (held && !each.order.as<Roll>()) subjects[held->subject()].push_back(&each);
  }
  const auto strictness = [](const Entry& order) {
    return order.subject() == kDoor ? static_cast<int>(mode_of(order)) : int{is_stop(order)};
  };
  for (const auto& [subject, orders] : subjects) {
    const auto is_plain = [&](const Given* each) { return !each->is_forged && ledger.counts(each->order); };
    const Entry* in_force = ada.log().find(subject);
    if (!std::ranges::all_of(orders, is_plain) || !in_force) continue;
    std::set<EntryId> known;
    for (const Given* each : orders | std::views::reverse) {
      for (const Given* earlier : orders) {
        if (each->knew.contains(earlier->order.id)) known.insert(earlier->order.id);
      }
    }
    // A chair who knew of one that was lost since may have replaced more than it held.
    const bool is_whole = std::ranges::count(given, subject, [](const Given& each) {
                            return each.order.subject();
                          }) == std::ssize(orders);
    int strictest = 0;
    for (const Given* each : orders) {
      if (!known.contains(each->order.id)) strictest = std::max(strictest, strictness(each->order));
    }
    need("only a chair who knew of an order undoes it", is_whole, strictness(*in_force) == strictest);
    need("an order that was answered is not in force", true, !known.contains(in_force->name()));
    need("the last order wins, or the chairs are warned", true,
         say_the_same(*in_force, *ledger.find(orders.back()->order.id)) ||
             !ada.run->meeting.view(now).unsure_orders.empty());
  }
}

void Model::judge_dismissals() {
  const Log& log = ada.log();
  for (const Given& each : given) {
    const Entry* held = log.orders().find(each.order.name());
    if (Chairs::is_about(each.order) || each.order.as<Roll>()) continue;
    const bool counts = held && log.orders().counts(*held);
    const PeerId& author = each.order.author;
    bool was_appointed = author == ada.id, was_dismissed = false, was_seen = false, was_seen_by_all = true;
    for (const Given& word : given) {
      if (Chairs::is_about(word.order) != author) continue;
      was_appointed |= !word.order.as<Dismissal>();
      if (!word.order.as<Dismissal>() || !log.by_id(Section::orders).contains(word.order.id)) continue;
      was_dismissed = true;
      was_seen |= word.knew.contains(each.order.name());
      was_seen_by_all &= word.knew.contains(each.order.name()) && !each.knew.contains(word.order.id);
    }
    need("only a chair's order counts", !was_appointed, !counts);
    const bool is_out = was_dismissed && !log.is_chair(author);
    need("what the organiser had seen outlasts a dismissal", is_out && was_seen_by_all && !each.is_forged,
         counts);
    const bool has_honest_witness =
        held && held->witness && held->witness->by != author && name_of(held->witness->by) != "a made-up key";
    need("a dismissed chair adds nothing alone", is_out && !was_seen && !has_honest_witness, !counts);
    const View view = ada.run->meeting.view(now);
    const bool was_taken_back = std::ranges::any_of(given, [&](const Given& later) {
      return later.order.author == author && later.order.subject() == each.order.subject() &&
             later.knew.contains(each.order.name());
    });
    const bool is_open = held && !log.orders().is_replaced(held->subject(), *held) &&
                         !log.is_removed(author) && !was_taken_back;
    need("the chairs are told of a closing that is void",
         is_open && !counts && held->as<Closing>() &&
             !(held->subject() == kDoor && door_mode(log) == mode_of(*held)),
         !view.void_orders.empty());
  }
}

// Somebody served it before then, and for a door it had not left since.
bool Model::was_in_at(const PeerId& id, const Given& closing, bool counts_goodbyes) {
  const Truth& own = truth[id];
  Instant since = kLongAgo;
  for (const Instant left : own.left_at) {
    if (counts_goodbyes && closing.order.subject() == kDoor && left < closing.at) since = left;
  }
  return std::ranges::any_of(own.served_at,
                             [&](Instant at) { return at > since && at < closing.at + kBlur; });
}

// From the organiser, or from an honest member on that roll who has not been removed.
bool Model::has_sound_badge(const PeerId& id, const Entry& closing, Instant before) const {
  const Log& log = ada.log();
  return std::ranges::any_of(log.badges().badges_of(veil_of(key, id)), [&](const BadgeBook::Badge& badge) {
    const Entry* page = log.orders().page_for(closing, badge.issuer->name);
    const auto is_its = [&](const RollRow& row) { return row.name == badge.issuer->name && row.in != 0; };
    const bool is_on_roll =
        badge.issuer->id == ada.id || (page && std::ranges::any_of(page->as<Roll>()->rows, is_its));
    return badge.given && signed_by_then.contains(badge.entry->id) &&
           signed_by_then.at(badge.entry->id) < before && is_on_roll && !log.is_removed(badge.issuer->id) &&
           !(has_cheat && badge.issuer->id == mal.id);
  });
}

void Model::judge_closing(const Given& closing) {
  const Log& log = ada.log();
  const Entry& order = *log.orders().find(closing.order.id);
  const bool is_first = order.as<Closing>()->continues.empty();
  for (const Laptop* each : people) {
    const PeerId& id = each->id;
    Clearance clearance{log, veil_of(key, id), &id, today()};
    const bool clears = clearance.clears(order);
    if (clearance.has_used_ticket() || id == order.author) continue;
    const Truth& own = truth[id];
    const bool must_stay =
        is_first && !own.was_removed && own.left_at.empty() && has_sound_badge(id, order, closing.at);
    need("whoever was in stays in", must_stay && !has_wrong_clocks && !has_lied_of_age && !has_lost_disk,
         clears, each->name);
    need("or else is told why it waits", must_stay && !has_lied_of_age && !clears,
         clearance.doubt() != Doubt::none, each->name);
    // A goodbye counts only if it has reached somebody who kept it.
    const Entry* goodbye = log.find({kTopic<Goodbye>, id, 1});
    const bool was_in =
        was_in_at(id, closing, goodbye && own.left_at.size() == 1 && !has_lost_disk && !has_wrong_clocks);
    need("with right clocks no latecomer stays in", !was_in && !has_wrong_clocks, !clears, each->name);
    need("nor with wrong ones, if the stopwatches ran",
         !was_in && has_wrong_clocks && last_stop_at < closing.at, !clears, each->name);
    need("whoever has slipped in is shown to the chairs", !was_in && clears,
         clearance.let_in_by().has_value(), each->name);
  }
  for (const PeerId& id : has_cheat ? made_up : std::vector<PeerId>{}) {
    Clearance clearance{log, veil_of(key, id), &id, today()};
    const bool clears = clearance.clears(order);
    need("an outsider brings nobody in", truth[mal.id].served_at.empty() && !is_exempt(log, mal.id, today()),
         !clears);
    need("a removed member's late badges end with it", log.is_removed(mal.id),
         !clears || !clearance.let_in_by());
  }
}

void Model::judge_grounds() {
  for (const PeerId& id : all_keys()) {
    Log newcomer{kSecret};
    for (const Entry* entry : grounds_for(ada.log(), id, today())) offer(newcomer, *entry);
    const Standing standing = standing_of(ada.log(), id, today());
    const bool is_in = standing == Standing::admitted;
    need("its grounds are enough for a newcomer", is_closed(ada.log()) || !is_in,
         (standing_of(newcomer, id, today()) == Standing::admitted) == is_in, name_of(id));
  }
}

TEST_P(Model, TheRecordSaysWhatTrulyHappenedOrThatItCannotTell) {
  play();
  judge();
}

std::vector<uint64_t> seeds() {
  unsigned long long first = 1, count = 30;
  if (const char* chosen = std::getenv("TIDEMESH_MODEL_SEEDS"))
    std::sscanf(chosen, "%llu,%llu", &first, &count);
  std::vector<uint64_t> all(count);
  std::iota(all.begin(), all.end(), first);
  return all;
}

INSTANTIATE_TEST_SUITE_P(Seeds, Model, testing::ValuesIn(seeds()), testing::PrintToStringParamName());

}  // namespace
}  // namespace tidemesh::meeting
