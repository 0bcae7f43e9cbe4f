// A meeting of eight in which orders, chat and faults are drawn from a seed. history.h judges it.
// TIDEMESH_DRAWN_SEEDS=FIRST,COUNT plays other seeds, and a failure prints the whole story.

#include <fmt/ranges.h>

#include <algorithm>
#include <cstring>
#include <numeric>

#include "meeting/history.h"
#include "meeting/history_rig.h"
#include "meeting/room.h"

namespace tidemesh::meeting {
namespace {

using history::Item;
using history::kMembers;

constexpr int kDraws = 90;
constexpr size_t kFirstDeputy = 2;  // before them come the organiser, and one who may have a copy of the key
constexpr size_t kFounders = 6;     // the others first come later, by the first link
// Time for all to give up those who have gone, and to find those who are back.
constexpr Duration kQuiet = 45s;

class Drawn : public Room, public testing::WithParamInterface<uint64_t> {
 protected:
  Drawn() {
    step = 20ms;
    for (Laptop* each : {&ada, &bo, &cy, &di, &mal}) seats_.push_back({each});
    while (seats_.size() < kMembers) seats_.push_back({&laptop(fmt::format("Member {}", seats_.size()))});
  }

  void play(std::optional<int> flood_at = std::nullopt) {
    bo.organises = random_.chance(0.3);
    loss_ = random_.chance(0.5) ? 0.02 : 0;
    has_wrong_clocks_ = random_.chance(0.5);
    for (size_t member = 0; member < kFounders; ++member) switch_on(member);
    wait(10s);
    for (const size_t deputy : {kFirstDeputy, kFirstDeputy + 1}) give(0, Verb::appoint, deputy);
    wait(3s);
    if (random_.chance(0.3)) give_a_long_past(kFirstDeputy);
    for (int draw = 0; draw < kDraws; ++draw) {
      if (draw == flood_at) flood();
      if (random_.chance(0.04)) draw_race();
      random_.chance(0.55) ? draw_action() : draw_fault();
      wait(random_.chance(0.06)  ? between(10s, 40s)
           : random_.chance(0.5) ? between(0s, 200ms)
                                 : between(0s, 3s));
    }
    end_faults();
    history_.at_the_end = answers();
    let_all_in();
    history_.with_all_in = answers();
  }

  void expect_promises_kept() const {
    const std::vector<std::string> broken = history::broken_promises(history_);
    EXPECT_TRUE(broken.empty()) << story_
                                << fmt::format("seed {}: {}", GetParam(),
                                               fmt::join(broken, fmt::format("\nseed {}: ", GetParam())));
  }

 private:
  struct Disk {
    Bytes bytes;
    std::set<size_t> items;
  };
  struct Write {
    Meeting::Unsaved unsaved;
    bool replaces;
    Instant ends_at;
    std::vector<size_t> confirms;
  };
  // A laptop, with what a daemon would keep for it.
  struct Seat {
    Laptop* laptop;
    int runs = 0;
    Disk backup{};
    std::optional<Write> write{};
    bool write_failed = false;
    bool compacts = false;
    Instant disk_full_until = kLongAgo;
    std::vector<size_t> unconfirmed{};
    std::vector<std::pair<size_t, OrderCustody::Wait>> spreading{};
    std::optional<OrderCustody::Wait> leaving{};
    Instant gone_at = kNever;
    uint64_t visits = 0;       // that this run has begun
    history::Members heard{};  // since the last glance
    uint64_t archive_version = 0;
    bool clock_was_wrong = false;
    history::Members served{};
    history::Members has_admitted{};  // since the last glance
    uint64_t orders_seen = 0;
  };
  // What an item is in the log and on the disk.
  struct Trace {
    std::vector<EntryId> ids;
    Entry last;
    std::array<Instant, kMembers> obeyed_since;
  };

  Laptop& at(size_t member) { return *seats_[member].laptop; }
  Meeting& meeting(size_t member) { return at(member).run->meeting; }
  bool is_awake(size_t member) { return at(member).run && !at(member).asleep; }
  size_t number_of(const PeerId& id) {
    return static_cast<size_t>(std::ranges::find(seats_, id, [](const Seat& s) { return s.laptop->id; }) -
                               seats_.begin());
  }
  int64_t time_ms() const { return static_cast<int64_t>(today() - kToday); }
  Duration between(Duration least, Duration most) {
    return least + static_cast<int64_t>(random_.below(static_cast<uint64_t>((most - least) / 1ms))) * 1ms;
  }
  std::optional<size_t> any(const std::function<bool(size_t)>& fits) {
    std::vector<size_t> members;
    for (size_t member = 0; member < kMembers; ++member) {
      if (fits(member)) members.push_back(member);
    }
    return members.empty() ? std::nullopt : std::optional{members[random_.below(members.size())]};
  }
  void tell(size_t member, std::string_view what) {
    story_ += fmt::format("{:7} ms  {} {}\n", time_ms(), member, what);
  }

  // The users.

  bool can_act(size_t member) {
    return is_awake(member) && !seats_[member].leaving && seats_[member].gone_at == kNever &&
           meeting(member).standing(now) == Standing::admitted;
  }

  // Chance alone seldom has a deputy remove somebody just as it is dismissed across a cut.
  void draw_race() {
    const size_t deputy = kFirstDeputy + random_.below(2);
    if (!can_act(0) || !can_act(deputy) || !ada.log().is_chair(at(deputy).id)) return;
    do cut(2);
    while (at(deputy).side == ada.side);
    give(deputy, Verb::remove, kFirstDeputy + 2 + random_.below(kMembers - kFirstDeputy - 2));
    give(0, Verb::dismiss, deputy);
    wait(between(0s, 8s));
  }

  void draw_action() {
    const uint64_t draw = random_.below(20);
    const std::optional<size_t> by = any([&](size_t member) {
      return can_act(member) && (draw < 5   ? true
                                 : draw < 9 ? meeting(member).organiser_key().has_value()
                                            : at(member).log().is_chair(at(member).id));
    });
    if (!by) return;
    const size_t deputy = kFirstDeputy + random_.below(2);
    const size_t other = kFirstDeputy + 1 + random_.below(kMembers - kFirstDeputy - 1);
    if (draw < 5) return say(*by);
    if (draw < 9)
      return give(*by, at(*by).log().is_chair(at(deputy).id) ? Verb::dismiss : Verb::appoint, deputy);
    if (draw < 15) return give(*by, draw < 12 ? Verb::remove : Verb::admit, other);
    if (draw < 17) return give(*by, random_.chance(0.5) ? Verb::mute : Verb::unmute, kFounders - 1);
    give(*by, draw == 17 ? Verb::title : draw == 18 ? Verb::door : Verb::new_link, 0);
  }

  void say(size_t by) {
    const std::string text = fmt::format("#{}", history_.items.size());
    const Result<EntryId> id = act(at(by), {.verb = Verb::say, .text = text});
    if (!id) return;
    const Entry message = meeting(by).history().archive().find(*id).value();
    note({Item::Kind::message, by, time_ms(), "chat", text}, {&message});
  }

  void give(size_t by, Verb verb, size_t about) {
    Item item{Item::Kind::order, by, time_ms()};
    const Log::ById before = at(by).log().by_id(Section::orders);
    for (size_t number = 0; number < traces_.size(); ++number) {
      const EntryId id = traces_[number].ids.back();
      // One page ends a term, and is all that an appointment needs in order to follow that dismissal.
      const bool follows =
          verb == Verb::appoint && history_.items[number].dismisses == about &&
          std::ranges::any_of(traces_[number].ids, [&](EntryId page) { return before.contains(page); });
      if (follows || before.contains(id) || before.contains(~id)) item.knew.insert(number);
    }
    for (const Attendee& each : meeting(by).attendance()) {
      const size_t member = number_of(each.id);
      if (member < kFounders && meeting(by).standing(each.id) != Standing::removed) item.knew_of.set(member);
    }
    const bool names_somebody = verb != Verb::title && verb != Verb::door && verb != Verb::new_link;
    // Certificates are to outlast the error of every clock, since a node that hears no chair judges them by
    // its own.
    const history::Members admitted = admitted_at(by);
    const Action action{.verb = verb,
                        .who = names_somebody ? at(about).id.to_string() : "",
                        .text = fmt::format("#{}", history_.items.size()),
                        .days = 366,
                        .door = static_cast<DoorMode>(random_.below(3)),
                        .at_once = random_.chance(0.3)};
    const bool has_just_heard = std::ranges::any_of(at(by).run->mesh.linked(), [&](Peer peer) {
      return seats_[by].heard[number_of(at(by).run->mesh.member(peer).id)];
    });
    const Result<EntryId> done = act(at(by), action);
    if (!done) return tell(by, "is refused: " + done.error().message);

    item.needs_no_chair = verb == Verb::appoint || verb == Verb::dismiss;
    if (verb == Verb::dismiss) item.dismisses = about;
    if (verb == Verb::appoint) item.appoints = about;
    item.needs_news = (verb == Verb::dismiss || verb == Verb::new_link) && !action.at_once &&
                      !at(by).run->mesh.members().empty();
    item.has_just_heard = has_just_heard;
    if (has_roll(action) && verb != Verb::dismiss) item.let_in = admitted_at(by) & ~admitted;
    item.subject = verb == Verb::title                           ? "title"
                   : verb == Verb::door                          ? "door"
                   : verb == Verb::new_link                      ? "link"
                   : item.needs_no_chair                         ? fmt::format("chair {}", about)
                   : verb == Verb::remove || verb == Verb::admit ? fmt::format("member {}", about)
                                                                 : fmt::format("microphone {}", about);
    item.value = orders_at(by)[item.subject];
    // Two others who agree can talk a chair out of its own date.
    item.dated_right =
        !seats_[by].clock_was_wrong && std::ranges::count(seats_, true, &Seat::clock_was_wrong) < 2;
    item.strictness =
        verb == Verb::door ? static_cast<int>(action.door) : int{verb == Verb::remove || verb == Verb::mute};
    item.lets_in =
        verb == Verb::admit || verb == Verb::unmute || (verb == Verb::door && action.door == DoorMode::open);
    std::vector<const Entry*> entries;
    for (const auto& [id, entry] : at(by).log().by_id(Section::orders)) {
      if (!before.contains(id) && !entry->as<Roll>() &&
          entry->author == (item.needs_no_chair ? kOrganiser.id() : at(by).id))
        entries.push_back(entry);
    }
    std::ranges::sort(entries, {}, &Entry::subject);
    seats_[by].spreading.emplace_back(history_.items.size(), meeting(by).order_custody().begin_wait(now));
    note(std::move(item), entries);
  }

  history::Members admitted_at(size_t member) {
    history::Members admitted;
    for (size_t other = 0; other < kMembers; ++other)
      admitted[other] = meeting(member).standing(at(other).id) == Standing::admitted;
    return admitted;
  }

  history::Members chairs_at(size_t member) {
    history::Members chairs;
    for (size_t other = 0; other < kMembers; ++other) chairs[other] = at(member).log().is_chair(at(other).id);
    return chairs;
  }

  // So many orders that a dismissal takes several pages.
  void give_a_long_past(size_t deputy) {
    for (uint64_t number = 0; number < 80; ++number)
      act(at(deputy), {.verb = Verb::admit, .who = stranger(number).to_string(), .text = "Responder"});
    wait(8s);
  }

  void note(Item item, const std::vector<const Entry*>& entries) {
    tell(item.by, fmt::format("{} {}", item.subject, item.value));
    Trace& trace = traces_.emplace_back();
    for (const Entry* entry : entries) trace.ids.push_back(entry->id);
    trace.last = *entries.back();
    // A first appointment is the same entry each time that it is given.
    for (size_t member = 0; member < kMembers && item.appoints; ++member)
      item.on[member] = item.ever_on[member] =
          !std::ranges::search(at(member).disk, trace.last.signature).empty();
    trace.obeyed_since.fill(kNever);
    seats_[item.by].unconfirmed.push_back(history_.items.size());
    history_.items.push_back(std::move(item));
  }

  // The faults.

  void draw_fault() {
    const uint64_t draw = random_.below(20);
    if (draw < 7) {
      const std::optional<size_t> member = any([&](size_t each) { return !is_awake(each); });
      if (member) at(*member).run ? wake(*member) : come_back(*member);
      return;
    }
    if (draw < 10) return cut(random_.chance(0.5) ? 1 : 2 + random_.below(2));
    const std::optional<size_t> member = any([&](size_t each) { return is_awake(each); });
    if (!member) return;
    Seat& seat = seats_[*member];
    if (draw < 13) return kill(*member);
    if (draw == 13) {
      tell(*member, "leaves");
      if (seat.gone_at == kNever) seat.leaving = meeting(*member).order_custody().begin_wait(now);
    } else if (draw == 14) {
      tell(*member, "sleeps");
      at(*member).asleep = true;
    } else if (draw == 15) {
      tell(*member, "has a full disk");
      seat.disk_full_until = now + between(1s, 20s);
    } else if (draw == 16) {
      tell(*member, "is backed up, and compacts its log");
      seat.backup = {at(*member).disk, {}};
      for (size_t number = 0; number < traces_.size(); ++number) {
        if (history_.items[number].on[*member]) seat.backup.items.insert(number);
      }
      seat.compacts = true;
    } else if (draw == 17 && random_.chance(0.4)) {
      for (size_t each = 0; each < kMembers; ++each) {
        if (at(each).run) kill(each);
      }
      for (size_t each = 0; each < kMembers; ++each) {
        if (random_.chance(0.5)) come_back(each);
      }
    } else if (has_wrong_clocks_) {
      constexpr std::array<int64_t, 6> kErrorsInHours{0, 0, 2, -5, 24 * 30, -24 * 90};
      at(*member).ahead_ms =
          kErrorsInHours[random_.below(kErrorsInHours.size())] * static_cast<int64_t>(kHour);
      seat.clock_was_wrong |= at(*member).ahead_ms != 0;
      tell(*member, fmt::format("has its clock {} ms ahead", at(*member).ahead_ms));
      meeting(*member).set_date(now, today() + static_cast<Date>(at(*member).ahead_ms));
    }
  }

  // More than a section holds, and later than all of it. It would take minutes to spread, so every node is
  // handed it: now, or when it next starts.
  void flood() {
    const bool of_badges = random_.chance(0.5);
    Stamp after = 0;
    for (size_t member = 0; member < kMembers; ++member) {
      if (at(member).run) after = std::max(after, at(member).log().next_stamp(today()) - kToday);
    }
    for (uint64_t number = 1000; number < 9300; ++number)
      flood_.push_back(entry_by(stranger(number), after + number, of_badges ? Body{Badges{}} : Register{}));
    story_ += fmt::format("{:7} ms  a flood of {}\n", time_ms(), of_badges ? "badges" : "registers");
    for (size_t member = 0; member < kMembers; ++member) {
      if (at(member).run) hand_flood_to(member);
    }
  }

  void hand_flood_to(size_t member) {
    for (const Entry& entry : flood_) offer(const_cast<Log&>(at(member).log()), entry);
  }

  void cut(uint64_t sides) {
    std::vector<int> drawn;
    for (Seat& seat : seats_) drawn.push_back(seat.laptop->side = static_cast<int>(random_.below(sides)));
    story_ += fmt::format("{:7} ms  sides {}\n", time_ms(), drawn);
  }

  // A write that is not synced yet may be lost, whole, or torn at any byte.
  void kill(size_t member) {
    Seat& seat = seats_[member];
    const bool writes = seat.write && !seat.write->replaces && now >= seat.disk_full_until;
    const ByteView records = writes ? ByteView{seat.write->unsaved.records} : ByteView{};
    const size_t kept = std::min<size_t>(random_.below(2 * records.size() + 1), records.size());
    tell(member, fmt::format("is killed, with {} of {} bytes written", kept, records.size()));
    append(member, records.first(kept));
    at(member).run.reset();
  }

  void come_back(size_t member) {
    if (const uint64_t draw = random_.below(8); draw < 2 && seats_[member].runs > 0) {
      tell(member, draw == 0 ? "has lost its disk" : "has its backup for a disk");
      const Disk disk = draw == 0 ? Disk{} : seats_[member].backup;
      at(member).disk = disk.bytes;
      for (size_t number = 0; number < traces_.size(); ++number) {
        history_.items[number].on[member] = disk.items.contains(number);
        history_.items[number].obeyed_by.reset(member);
      }
    }
    switch_on(member);
  }

  void switch_on(size_t member) {
    tell(member, "starts");
    Seat& seat = seats_[member];
    seat = {.laptop = seat.laptop,
            .runs = seat.runs + 1,
            .backup = std::move(seat.backup),
            .disk_full_until = seat.disk_full_until,
            .clock_was_wrong = seat.clock_was_wrong};
    start(at(member), member != 0 || seat.runs > 1);
    hand_flood_to(member);
  }

  void wake(size_t member) {
    tell(member, "wakes");
    at(member).asleep = false;
    wait(step);
  }

  void end_faults() {
    cut(1);
    loss_ = 0;
    for (size_t member = 0; member < kMembers; ++member) {
      seats_[member].disk_full_until = kLongAgo;
      if (at(member).run && at(member).asleep) wake(member);
    }
    // Whatever is only in memory is lost, at some nodes or at all.
    const double share_killed = random_.chance(0.5) ? 1 : 0.3;
    wait(between(0s, 3s));
    for (size_t member = 0; member < kMembers; ++member) {
      const bool is_leaving = seats_[member].leaving || seats_[member].gone_at != kNever;
      if (at(member).run && (is_leaving || random_.chance(share_killed))) kill(member);
    }
    for (size_t member = 0; member < kMembers; ++member) {
      if (!at(member).run) switch_on(member);
    }
    wait(kQuiet);
  }

  // Those who come in may bring more orders.
  void let_all_in() {
    for (int round = 0; round < 4 && !answers_of(0).admits.all(); ++round) {
      for (size_t member = 0; member < kMembers; ++member) {
        if (meeting(0).standing(at(member).id) != Standing::admitted)
          act(ada, {.verb = Verb::admit, .who = at(member).id.to_string(), .text = "Back", .days = 366});
      }
      pass(kQuiet);
    }
  }

  // The daemons.

  void wait(Duration time) {
    pass(time, [&] {
      for (size_t member = 0; member < kMembers; ++member) {
        if (is_awake(member)) follow_admissions(member);
        if (is_awake(member)) tend_disk(member);
        if (is_awake(member)) follow_confirmations(member);
        if (is_awake(member)) go_on_leaving(member);
      }
      if (time_ms() % history::kGlanceMs == 0) glance();
    });
  }

  void append(size_t member, ByteView records) {
    Writer{at(member).disk}.bytes(records);
    // A record is its length, its body and a checksum.
    size_t whole = 0;
    for (Reader in{records}; in.bytes(in.u16() + sizeof(uint64_t)), in.ok();)
      whole = records.size() - in.rest().size();
    for (size_t number = 0; number < traces_.size() && whole > 0; ++number) {
      const Signature& signature = traces_[number].last.signature;
      if (std::ranges::search(records.first(whole), signature).empty()) continue;
      history_.items[number].on.set(member);
      history_.items[number].ever_on.set(member);
    }
  }

  void tend_disk(size_t member) {
    Seat& seat = seats_[member];
    if (seat.write && now >= seat.write->ends_at) {
      const Write write = *std::exchange(seat.write, std::nullopt);
      seat.write_failed = now < seat.disk_full_until;
      if (seat.write_failed) return;
      if (write.replaces) at(member).disk.clear();
      append(member, write.unsaved.records);
      meeting(member).confirm_saved(write.unsaved.version);
      for (const size_t number : write.confirms) history_.items[number].confirmed = true;
    }
    if (seat.write || !(seat.write_failed || seat.compacts || meeting(member).has_unsaved())) return;
    const bool replaces = std::exchange(seat.compacts, false);
    seat.write = {meeting(member).take_unsaved(replaces || seat.write_failed), replaces,
                  now + (seat.write_failed || random_.chance(0.2) ? between(500ms, 2s) : 20ms),
                  std::exchange(seat.unconfirmed, {})};
  }

  void promise_copies(size_t number, size_t copies) {
    Item& item = history_.items[number];
    item.copies_promised = copies;
    tell(item.by, fmt::format("is told that {} {} is safe", item.subject, item.value));
    item.copies_then = history::Members{item.ever_on}.reset(item.by).count();
  }

  void follow_confirmations(size_t member) {
    std::erase_if(seats_[member].spreading, [&](auto& each) {
      const std::optional<Result<>> held = meeting(member).order_custody().outcome(now, each.second);
      if (held && *held && !meeting(member).order_custody().has_lost_chair() &&
          !at(member).run->mesh.members().empty() &&
          at(member).log().by_id(Section::orders).contains(traces_[each.first].ids.back()))
        promise_copies(each.first, 1);
      return held.has_value();
    });
  }

  void go_on_leaving(size_t member) {
    Seat& seat = seats_[member];
    if (seat.leaving &&
        (!meeting(member).is_admitted() || meeting(member).order_custody().outcome(now, *seat.leaving))) {
      seat.leaving.reset();
      meeting(member).leave(now);
      seat.gone_at = now + 400ms;
    }
    if (seat.gone_at != kNever && now + 200ms >= seat.gone_at) at(member).run->mesh.leave(now);
    if (now >= seat.gone_at) kill(member);
  }

  // What is seen from outside.

  void deliver(const Laptop& from, Laptop& to, Instant arrived, Datagram& datagram) override {
    if (random_.chance(loss_)) return;
    if (arrived == now) seats_[number_of(to.id)].heard.set(number_of(from.id));
    const Archive& archive = to.run->meeting.history().archive();
    const uint64_t before = archive.arrivals();
    Room::deliver(from, to, arrived, datagram);
    // A letter can also prompt a node to write an entry of its own.
    const auto has_come = [&](const Archive::Item& item) {
      if (item.arrival < before) return false;
      const std::optional<Entry> entry = archive.find(item.position.second);
      return !entry || entry->author != to.id;  // a stub is never a node's own
    };
    for (const Section section : kHistorySections) {
      if (archive.arrivals() != before && arrived == now &&
          std::ranges::any_of(archive.between(section, {}, kBeyondAll), has_come))
        seats_[number_of(from.id)].served.set(number_of(to.id));
    }
  }

  // One order can let somebody in, and the next put them out, between two glances.
  void follow_admissions(size_t member) {
    const uint64_t orders = at(member).log().hash(Section::orders);
    if (std::exchange(seats_[member].orders_seen, orders) != orders)
      seats_[member].has_admitted |= admitted_at(member);
  }

  void glance() {
    std::array<history::Glance, kMembers>& glances = history_.glances.emplace_back();
    for (size_t member = 0; member < kMembers; ++member) {
      Seat& seat = seats_[member];
      history::Glance& own = glances[member];
      own = {.awake = is_awake(member), .run = seat.runs, .side = at(member).side};
      own.served = std::exchange(seat.served, {});
      own.has_admitted = std::exchange(seat.has_admitted, {});
      seat.heard.reset();
      if (!own.awake) continue;
      Mesh& mesh = at(member).run->mesh;
      own.admitted = mesh.is_serving();
      own.shuts_out = ~admitted_at(member);
      own.chairs = chairs_at(member);
      for (const Peer peer : mesh.linked()) {
        if (mesh.is_serving()) own.served.set(number_of(mesh.member(peer).id));
      }
      follow_items(member);
    }
  }

  std::vector<Entry> words_on_visits(size_t member) {
    const Archive& archive = meeting(member).history().archive();
    std::vector<Entry> words;
    for (const Archive::Item& item : archive.between(Section::visits, {}, kBeyondAll)) {
      const std::optional<Entry> entry = archive.find(item.position.second);
      if (entry && entry->as<Attended>()) words.push_back(*entry);
    }
    return words;
  }

  // Whether a watcher has said that this visit's run went during it.
  bool was_seen_to_go(size_t member, const Entry& word, Date before) {
    const Attended& visit = *word.as<Attended>();
    const auto is_of_it = [&](const LastHeard::Run& each) {
      return each.run == visit.run && each.until >= visit.arrived && each.until > visit.outlasts &&
             each.until < before;
    };
    const Archive& archive = meeting(member).history().archive();
    for (const Archive::Item& item : archive.between(Section::visits, {}, kBeyondAll)) {
      const std::optional<Entry> entry = archive.find(item.position.second);
      const auto* heard = entry && entry->author != word.author ? entry->as<LastHeard>() : nullptr;
      if (heard && heard->witness != Witness::note && std::ranges::any_of(heard->runs, is_of_it)) return true;
    }
    return false;
  }

  void follow_visit(size_t member) {
    Seat& seat = seats_[member];
    const uint64_t version = meeting(member).history().archive().version();
    if (std::exchange(seat.archive_version, version) == version) return;
    for (const Entry& word : words_on_visits(member)) {
      const Attended& visit = *word.as<Attended>();
      if (visit.run != at(member).run->mesh.self().run || visit.visit < seat.visits) continue;
      seat.visits = visit.visit + 1;
      note({Item::Kind::visit, member, time_ms(), "visit", name_of_visit(word)}, {&word});
    }
  }

  void follow_items(size_t member) {
    const Log& log = at(member).log();
    follow_visit(member);
    for (size_t number = 0; number < traces_.size(); ++number) {
      Item& item = history_.items[number];
      Trace& trace = traces_[number];
      if (item.kind == Item::Kind::message && item.by == member && item.copies_promised == 0) {
        if (holds(meeting(member), trace.ids.back()) &&
            meeting(member).state_of(trace.ids.back()) == ChatState::sent)
          promise_copies(number, Custody::kCopies);
      }
      if (!item.is_removal() || item.by == member) continue;
      const Entry* held = log.orders().find(trace.ids.back());
      const bool obeys = at(member).run->mesh.is_serving() && log.is_chair(at(item.by).id) && held &&
                         log.orders().counts(*held);
      trace.obeyed_since[member] = obeys ? std::min(trace.obeyed_since[member], now) : kNever;
      if (obeys && item.on[member] && now >= trace.obeyed_since[member] + 3s) item.obeyed_by.set(member);
    }
  }

  // One run can pay several visits, and can correct the date of each.
  std::string name_of_visit(const Entry& word) {
    const Attended& visit = *word.as<Attended>();
    return fmt::format("{}/{:x}/{}", number_of(word.author), static_cast<uint32_t>(visit.run), visit.visit);
  }

  std::map<std::string, std::string> orders_at(size_t member) {
    const Log& log = at(member).log();
    std::map<std::string, std::string> orders;
    if (const Title* title = log.find<Title>()) orders["title"] = title->text;
    if (!log.all<Door>().empty()) orders["door"] = std::to_string(static_cast<int>(door_mode(log)));
    if (const std::optional<PeerId> ticket = current_ticket(log)) orders["link"] = ticket->to_string();
    for (size_t other = 0; other < kMembers; ++other) {
      const PeerId& id = at(other).id;
      if (log.orders().chairs().has_chaired(id))
        orders[fmt::format("chair {}", other)] = log.is_chair(id) ? "yes" : "no";
      if (log.find<Mute>(id)) orders[fmt::format("microphone {}", other)] = is_muted(log, id) ? "off" : "on";
      if (const Entry* order = log.find({kTopic<Certificate>, id}))
        orders[fmt::format("member {}", other)] =
            order->as<Removal>() ? "removed" : order->as<Certificate>()->name;
    }
    return orders;
  }

  history::Answers answers_of(size_t member) {
    history::Answers own{.orders = orders_at(member)};
    own.complete =
        meeting(member).is_complete(Section::chat, now) && meeting(member).is_complete(Section::visits, now);
    own.admits = admitted_at(member);
    own.chairs = chairs_at(member);
    own.chat = chat_at(meeting(member));
    const std::vector<Entry> words = words_on_visits(member);
    std::map<std::string, uint64_t> revisions;  // the last of each visit
    for (const Entry& word : words) {
      uint64_t& last = revisions[name_of_visit(word)];
      last = std::max(last, word.as<Attended>()->revision);
    }
    const std::vector<Attendee> rows = meeting(member).attendance();
    std::set<std::string> joined;
    for (const Attendee& each : rows) {
      const auto fits = [&](const Entry& entry) {
        return entry.author == each.id && entry.as<Attended>()->arrived == each.arrived &&
               entry.as<Attended>()->revision == revisions[name_of_visit(entry)];
      };
      // Two visits can begin at one date. A row too many still names one of them twice.
      auto word = std::ranges::find_if(words, [&](const Entry& entry) {
        return fits(entry) && !contains(own.visits, name_of_visit(entry));
      });
      if (word == words.end()) word = std::ranges::find_if(words, fits);
      own.visits.push_back(word == words.end() ? "made up" : name_of_visit(*word));
      own.attendance.push_back(fmt::format("{} {} {}", own.visits.back(), each.arrived, each.left));
      // A run that was long alone begins another visit, which shares the row if nobody saw it go.
      for (const Entry& later : word == words.end() ? std::vector<Entry>{} : words) {
        const Attended &first = *word->as<Attended>(), &next = *later.as<Attended>();
        if (next.run == first.run && next.visit > first.visit &&
            next.arrived > each.arrived + kLongestAbsence && (each.left == 0 || next.arrived < each.left) &&
            !was_seen_to_go(member, *word, next.arrived))
          joined.insert(name_of_visit(later));
      }
    }
    for (const std::string& name : joined) {
      if (!contains(own.visits, name)) own.visits.push_back(name);
    }
    return own;
  }

  std::array<history::Answers, kMembers> answers() {
    std::array<history::Answers, kMembers> all;
    for (size_t member = 0; member < kMembers; ++member) {
      all[member] = answers_of(member);
      tell(member, fmt::format("ends with {}, admits {}, linked {}", all[member].orders,
                               all[member].admits.to_string(), at(member).run->mesh.linked().size()));
    }
    return all;
  }

  history::History history_;
  std::string story_;
  Random random_{GetParam()};
  std::vector<Seat> seats_;
  std::vector<Trace> traces_;  // one for each item
  std::vector<Entry> flood_;
  double loss_ = 0;
  bool has_wrong_clocks_ = false;
};

TEST_P(Drawn, AllEndAlikeNothingConfirmedIsLostAndNobodyShutOutIsServed) {
  play();
  expect_promises_kept();
}

using DrawnWithAFlood = Drawn;

TEST_P(DrawnWithAFlood, AllEndAlikeNothingConfirmedIsLostAndNobodyShutOutIsServed) {
  play(static_cast<int>(Random{~GetParam()}.below(kDraws)));
  expect_promises_kept();
}

std::vector<uint64_t> seeds(unsigned long long count) {
  unsigned long long first = 1;
  if (const char* chosen = std::getenv("TIDEMESH_DRAWN_SEEDS"))
    std::sscanf(chosen, "%llu,%llu", &first, &count);
  std::vector<uint64_t> all(count);
  std::iota(all.begin(), all.end(), first);
  return all;
}

INSTANTIATE_TEST_SUITE_P(Seeds, Drawn, testing::ValuesIn(seeds(24)), testing::PrintToStringParamName());
// These found faults in earlier rules.
INSTANTIATE_TEST_SUITE_P(SignedAgain, Drawn, testing::Values(78104, 82049),
                         testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(BeforeTheWitness, Drawn, testing::Values(25000194),
                         testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(VoidRoll, Drawn, testing::Values(512), testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(AddsNoLeaver, Drawn, testing::Values(909, 1120), testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(RemovedClaimant, Drawn, testing::Values(3464), testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(LongGrounds, Drawn, testing::Values(3742), testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(RollLetGo, Drawn, testing::Values(5547), testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(BadgeRedated, Drawn, testing::Values(74019), testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(BetweenPages, Drawn, testing::Values(920760), testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(PagesMissing, Drawn, testing::Values(931168, 931303),
                         testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(LateGoodbye, Drawn, testing::Values(1520861), testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(BetweenDismissals, Drawn, testing::Values(36200022),
                         testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(TooLateToWitness, Drawn, testing::Values(36301352),
                         testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(TwoVisitsAtOneDate, Drawn, testing::Values(36310580, 36322706),
                         testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(BadgeRefused, Drawn, testing::Values(36310960), testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(BetweenGlances, Drawn, testing::Values(36320860), testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(SlowGoodbye, Drawn, testing::Values(36320574), testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(OwnRollStandsIn, Drawn, testing::Values(36321428),
                         testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(AfterOnePage, Drawn, testing::Values(36500284), testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(ClockSetWhileAlone, Drawn, testing::Values(51100066),
                         testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(FourthLink, Drawn, testing::Values(36600761), testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(Seeds, DrawnWithAFlood, testing::ValuesIn(seeds(3)),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace tidemesh::meeting
