#pragma once

#include <deque>

#include "meeting/meeting.h"
#include "meeting/rig.h"
#include "meeting/saved.h"

namespace tidemesh::meeting {

// A few members with no media, on a network with no delay, in virtual time.
class Room : public testing::Test {
 protected:
  using Verb = Action::Verb;

  struct Run {
    Run(MeshConfig mesh_config, Config config, Instant now)
        : mesh(mesh_config, counters, now),
          meeting(mesh_config.identity, mesh_config.invitation, std::move(config), mesh, counters, now) {}
    Counters counters;
    Mesh mesh;
    Meeting meeting;
  };
  struct Laptop;
  struct Waiting {
    const Laptop* from;
    Instant since;
    Datagram datagram;
  };
  struct Laptop {
    std::string name;
    Seed seed;
    Address address;
    PeerId id = Identity{seed}.id();
    Bytes disk{};
    std::optional<Seed> ticket{};
    int64_t ahead_ms = 0;
    int side = 0;  // of a cut
    bool organises = false;
    bool asleep = false;
    bool sends_media = true;  // as far as its counters show
    std::unique_ptr<Run> run{};
    std::vector<Waiting> socket{};  // what has come while it was asleep
    Date started = 0;               // by its own clock

    const Log& log() const { return run->meeting.log(); }
  };

  Laptop& laptop(std::string name) {
    const auto number = static_cast<uint8_t>(laptops_.size() + 1);
    return laptops_.emplace_back(
        Laptop{std::move(name), Seed{number, 1}, Address::v4(0xc6120000u + number, 7400)});
  }

  // The first laptop is the organiser's. Each knows the addresses of all that are on, and `knows_all` of the
  // rest too.
  void start(Laptop& own, bool knows_all = false) {
    Invitation invitation{kSecret};
    invitation.ticket = own.ticket;
    for (const Laptop& other : laptops_) {
      if (other.run || (knows_all && &other != &own)) invitation.doors.push_back(other.address);
    }
    Config config{today() + static_cast<Date>(own.ahead_ms), own.disk};
    if (&own == &laptops_.front() || own.organises) config.organiser_key = kOrganiserKey;
    own.started = config.date;
    own.asleep = false;
    own.socket.clear();
    own.run = std::make_unique<Run>(
        MeshConfig{own.seed, Seed{++runs_, 2}, invitation, own.name, {own.address}}, std::move(config), now);
    own.run->mesh.set_strength(now, Rate::from_kbps(2000));
  }
  void stop(Laptop& own) {
    Writer{own.disk}.bytes(own.run->meeting.take_unsaved().records);
    own.run.reset();
  }
  void gather(auto&... laptops) {
    (start(laptops), ...);
    pass(6s);
  }
  void catch_up(const Laptop& own) {
    for (const Instant end = now + 3s; now < end && !own.run->meeting.check_caught_up(now);) pass(step);
  }
  void stop_all() {
    for (Laptop& each : laptops_) {
      if (each.run) stop(each);
    }
  }

  void pass(
      Duration time, const std::function<void()>& at_each_step = [] {}) {
    for (const Instant end = now + time; now < end; now += step, at_each_step()) {
      for (Laptop& each : laptops_) {
        if (each.run && !each.asleep) take_turn(each);
      }
    }
  }

  Result<EntryId> act(Laptop& chair, const Action& action) { return chair.run->meeting.act(now, action); }
  // It must be taken, and has a moment to spread.
  void order(Laptop& chair, const Action& action) {
    const Result<EntryId> outcome = act(chair, action);
    EXPECT_TRUE(outcome) << outcome.error().message;
    pass(200ms);
  }
  void order(Laptop& chair, Verb verb, const Laptop& about) { order(chair, {verb, about.id.to_string()}); }
  // What a changed node could sign and send. An order is as an old log has it.
  Entry signed_by(const Laptop& author, Stamp stamp, Body body) const {
    return Entry::sign(Identity{author.seed}, key, stamp, std::move(body));
  }
  // It names its author's latest appointment, and all that `knower` holds on its subject.
  Entry ordered_by(const Laptop& chair, Body body, const Laptop* knower = nullptr) const {
    const Log& log = (knower ? *knower : chair).log();
    Draft draft = draft_of(log, std::move(body));
    for (const Entry* word : log.orders().chairs().entries_about(chair.id)) {
      if (!word->as<Dismissal>()) draft.basis->term = word->id;
    }
    return Entry::sign(Identity{chair.seed}, key, today(), draft.body, draft.basis);
  }
  // It is of that issuer's latest stay.
  Entry badge_by(const Laptop& issuer, const PeerId& holder, Date date, uint64_t place = 200) const {
    return signed_by(
        issuer, today(),
        Badges{place, RunTag{1}, date, {}, {{veil_of(key, holder), date}}, false, issuer.started});
  }
  void push(Laptop& from, const Entry& entry) {
    for (const Peer peer : from.run->mesh.linked()) from.run->mesh.post(peer, encode(Pushed{entry}));
  }

  Standing standing(const Laptop& of, const Laptop& at) const { return at.run->meeting.standing(of.id); }
  void expect_everywhere(const Laptop& of, Standing expected) const {
    for (const Laptop& at : laptops_) {
      if (!at.run || &at == &of) continue;
      EXPECT_EQ(standing(of, at), expected) << of.name << " at " << at.name;
    }
  }
  void expect_same_orders(const Laptop& first, const auto&... others) const {
    for (const Laptop* other : {&others...})
      EXPECT_EQ(other->log().hash(Section::orders), first.log().hash(Section::orders)) << other->name;
  }
  Date today() const { return kToday + static_cast<Date>((now - kStart) / 1ms); }

  virtual void deliver(const Laptop& from, Laptop& to, Instant arrived, Datagram& datagram) {
    to.run->mesh.handle_datagram(now, arrived, from.address,
                                 MutableBytes{datagram.bytes}.first(datagram.size));
    to.run->meeting.handle_letters(now);
  }

 private:
  static constexpr size_t kSocketHolds = 100;

  void take_turn(Laptop& own) {
    auto& [counters, mesh, meeting] = *own.run;
    for (Waiting& each : std::exchange(own.socket, {})) deliver(*each.from, own, each.since, each.datagram);
    counters.sent_symbol_bytes += own.sends_media;
    mesh.handle_timeout(now);
    meeting.notice_absence(now);
    while (const std::optional<MeshEvent> event = mesh.poll_event()) meeting.handle(now, *event);
    meeting.handle_timeout(now);
    if (disks_work && meeting.has_unsaved()) {
      const Meeting::Unsaved unsaved = meeting.take_unsaved();
      Writer{own.disk}.bytes(unsaved.records);
      meeting.confirm_saved(unsaved.version);
    }
    for (Datagram out; mesh.poll_transmit(now, out);) {
      const auto to = std::ranges::find(laptops_, out.to, &Laptop::address);
      if (to == laptops_.end() || !to->run || to->side != own.side) continue;
      if (!to->asleep && to->socket.empty()) {
        deliver(own, *to, now, out);
      } else if (to->socket.size() < kSocketHolds) {
        to->socket.push_back({&own, now, out});
      }
    }
  }

  static constexpr Instant kStart{1000s};
  std::deque<Laptop> laptops_;
  uint8_t runs_ = 0;

 protected:
  Instant now = kStart;
  Duration step = 5ms;
  bool disks_work = false;  // otherwise they are written only at a stop, and the keepers save nothing
  const Key key = Log{kSecret}.key();
  Laptop& ada = laptop("Ada");
  Laptop& bo = laptop("Bo");
  Laptop& cy = laptop("Cy");
  Laptop& di = laptop("Di");
  Laptop& mal = laptop("Mal");
};

}  // namespace tidemesh::meeting
