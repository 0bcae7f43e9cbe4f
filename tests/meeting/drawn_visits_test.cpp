// A meeting of eight in which crashes, lost and old folders, sleeps and cuts are drawn from a seed. The times
// in the attendance are judged by when each run truly ended. TIDEMESH_DRAWN_SEEDS=FIRST,COUNT plays other
// seeds.

#include <fmt/ranges.h>

#include "meeting/drawn_seeds.h"
#include "meeting/history_rig.h"
#include "meeting/room.h"

namespace tidemesh::meeting {
namespace {

constexpr size_t kMembers = 8;
constexpr int kDraws = 40;
// As docs/usage.md promises of `last heard`, and a second for the looking.
constexpr Date kMostLate = 31'000;
constexpr Date kMostEarly = 11'000;
// Time for all to give up those who have gone, even cameras, and for each watcher to have had its turn.
constexpr Duration kQuiet = 170s;
// Time for a run to hear that it was given up, and to deny it.
constexpr Date kBackInTouchWithin = 60'000;

class DrawnVisits : public Room, public testing::WithParamInterface<uint64_t> {
 protected:
  DrawnVisits() {
    step = 20ms;
    for (Laptop* each : {&ada, &bo, &cy, &di, &mal}) seats_.push_back({each});
    while (seats_.size() < kMembers) seats_.push_back({&laptop("")});
  }

  void play() {
    has_cuts_ = random_.chance(0.5);
    loss_ = random_.chance(0.5) ? 0.02 : 0;
    for (Seat& seat : seats_) switch_on(seat);
    wait(12s);
    for (Seat& seat : seats_) back_up(seat);
    for (int draw = 0; draw < kDraws; ++draw) {
      draw_event(seats_[random_.below(kMembers)]);
      wait(static_cast<int64_t>(random_.below(random_.chance(0.3) ? 60'000 : 5000)) * 1ms);
    }
    cut(1);
    loss_ = 0;
    for (Seat& seat : seats_) {
      seat.laptop->asleep = false;
      if (!seat.laptop->run && random_.chance(0.8)) come_back(seat);
    }
    wait(kQuiet);
  }

  void judge() {
    for (const Seat& seat : seats_) {
      if (!seat.laptop->run || seat.laptop->run->mesh.linked().empty()) continue;
      const Meeting& meeting = seat.laptop->run->meeting;
      const std::vector<Attendee> rows = meeting.attendance();
      for (const Life& life : lives_) judge_end(life, rows);
      judge_guests(meeting, rows);
    }
    EXPECT_TRUE(broken_.empty()) << story_ << fmt::to_string(fmt::join(broken_, "\n"));
  }

 private:
  // One run of a node. Its name is its own.
  struct Life {
    std::string name;
    PeerId id;
    Date ended = 0;
    Date troubled_since = 0;  // by a sleep or a cut, after which it has not been in touch for long
    Date troubled_until = 0;
    bool has_old_folder_back = false;
    std::vector<PeerId> guests{};
  };
  struct Seat {
    Laptop* laptop;
    size_t life = 0;
    Bytes backup{};
    Seed backups_key{};
  };

  // The story.

  void tell(const Seat& seat, std::string_view what) {
    story_ += fmt::format("{:7} ms  {} {}\n", today() - kToday, seat.laptop->name, what);
  }

  void draw_event(Seat& seat) {
    if (!seat.laptop->run) return come_back(seat);
    if (std::exchange(seat.laptop->asleep, false)) return tell(seat, "wakes");
    const uint64_t draw = random_.below(has_cuts_ ? 20 : 15);
    if (draw < 7) {
      kill(seat);
      if (draw < 3) come_back(seat);
    } else if (draw == 7) {
      leave(seat);
    } else if (draw == 8) {
      back_up(seat);
    } else if (draw == 9) {
      black_out();
    } else if (draw < 15) {
      bring_guest(seat);
    } else if (draw < 19) {
      cut(draw < 17 ? 1 : 2);
    } else {
      tell(seat, "sleeps");
      seat.laptop->asleep = true;
    }
  }

  void switch_on(Seat& seat) {
    Laptop& own = *seat.laptop;
    seat.life = lives_.size();
    own.name = fmt::format("{}.{}", &seat - seats_.data(), seat.life);
    lives_.push_back({own.name, own.id});
    start(own, seat.life > 0);
    const bool has_camera = random_.chance(0.3);
    own.run->mesh.set_tracks(now, has_camera, false);
    tell(seat, has_camera ? "starts, with a camera" : "starts");
  }

  void come_back(Seat& seat) {
    Laptop& own = *seat.laptop;
    if (const uint64_t draw = random_.below(4); draw == 0) {
      tell(seat, "has an empty folder");
      std::tie(own.disk, own.seed) = std::pair{Bytes{}, derive_key(own.seed, own.name)};
    } else if (draw == 1) {
      tell(seat, "has an old folder");
      std::tie(own.disk, own.seed) = std::tie(seat.backup, seat.backups_key);
      for (Life& life : lives_) life.has_old_folder_back |= life.id == Identity{own.seed}.id();
    }
    own.id = Identity{own.seed}.id();
    switch_on(seat);
  }

  void back_up(Seat& seat) {
    tell(seat, "is backed up");
    Writer{seat.laptop->disk}.bytes(seat.laptop->run->meeting.take_unsaved().records);
    std::tie(seat.backup, seat.backups_key) = std::tie(seat.laptop->disk, seat.laptop->seed);
  }

  void kill(Seat& seat) {
    tell(seat, "stops");
    lives_[seat.life].ended = today();
    stop(*seat.laptop);
  }

  void leave(Seat& seat) {
    tell(seat, "leaves");
    seat.laptop->run->meeting.leave(now);
    wait(200ms);
    seat.laptop->run->mesh.leave(now);
    wait(200ms);
    kill(seat);
  }

  void black_out() {
    for (Seat& seat : seats_) {
      if (seat.laptop->run) kill(seat);
    }
    for (Seat& seat : seats_) {
      if (random_.chance(0.8)) come_back(seat);
    }
  }

  void cut(uint64_t sides) {
    std::vector<int> drawn;
    for (Seat& seat : seats_) drawn.push_back(seat.laptop->side = static_cast<int>(random_.below(sides)));
    story_ += fmt::format("{:7} ms  sides {}\n", today() - kToday, drawn);
  }

  void bring_guest(Seat& seat) {
    Meeting& host = seat.laptop->run->meeting;
    const Identity guest{derive_key({}, std::to_string(++guests_))};
    Pass ticket{guest.id(), RunTag{guests_}, seat.laptop->run->mesh.self().run, today(), "Guest"};
    ticket.signature = guest.sign(ticket.signed_part(key, seat.laptop->id));
    host.host(now, {ticket});
    wait(500ms);
    if (rows_of(guest.id(), host).empty()) return;
    tell(seat, "has seated a guest");
    lives_[seat.life].guests.push_back(guest.id());
  }

  void wait(Duration time) {
    pass(time, [&] {
      const bool is_cut =
          std::ranges::any_of(seats_, [](const Seat& each) { return each.laptop->side != 0; });
      for (const Seat& seat : seats_) {
        if (!seat.laptop->run) continue;
        Life& life = lives_[seat.life];
        if (is_cut || seat.laptop->asleep) life.troubled_until = today();
        if (life.troubled_since == 0) life.troubled_since = life.troubled_until;
        if (today() > life.troubled_until + kBackInTouchWithin) life.troubled_since = life.troubled_until = 0;
      }
    });
  }

  void deliver(const Laptop& from, Laptop& to, Instant arrived, Datagram& datagram) override {
    if (!random_.chance(loss_)) Room::deliver(from, to, arrived, datagram);
  }

  // The judge.

  void expect(bool holds, const Life& life, const std::string& complaint) {
    if (!holds) broken_.insert(fmt::format("seed {}: {} {}", GetParam(), life.name, complaint));
  }

  void judge_end(const Life& life, const std::vector<Attendee>& rows) {
    const auto row = std::ranges::find(rows.rbegin(), rows.rend(), life.name, &Attendee::name);
    if (row == rows.rend() || row->left == 0) return;
    const Date shown = row->left - kToday;
    if (life.ended == 0) return expect(false, life, fmt::format("is there, but ends at {} ms", shown));
    const Date slack = row->end == Attendee::End::last_heard && row->witness != Witness::note ? kMostLate : 0;
    expect(row->witness == Witness::hearsay || row->left <= life.ended + slack, life,
           fmt::format("ends too late, at {} ms", shown));
    expect(row->witness == Witness::note ||
               row->left + kMostEarly >= (life.troubled_since ? life.troubled_since : life.ended),
           life, fmt::format("ends too early, at {} ms", shown));
  }

  // Nothing can show that a node was there of which nobody has heard, or that its folder is a recent copy.
  void judge_guests(const Meeting& meeting, const std::vector<Attendee>& rows) {
    const std::vector<Silent> named = meeting.silent_nodes(now);
    for (const Life& life : lives_) {
      if (life.has_old_folder_back || !contains(rows, life.name, &Attendee::name)) continue;
      const bool is_named =
          contains(named, life.id, &Silent::id) || contains(meeting.view(now).attendance_missed, life.id);
      for (const PeerId& guest : life.guests)
        expect(is_named || contains(rows, guest, &Attendee::id), life, "had a guest of whom nothing is said");
    }
  }

  Random random_{GetParam()};
  std::vector<Seat> seats_;
  std::vector<Life> lives_;
  std::string story_;
  std::set<std::string> broken_;
  uint32_t guests_ = 0;
  double loss_ = 0;
  bool has_cuts_ = false;
};

TEST_P(DrawnVisits, EndWhenTheyDidOrSayThatNobodyKnows) {
  play();
  judge();
}

INSTANTIATE_TEST_SUITE_P(Seeds, DrawnVisits, testing::ValuesIn(drawn_seeds(24)),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace tidemesh::meeting
