#pragma once

#include <deque>
#include <random>

#include "meeting/meeting.h"
#include "meeting/rig.h"

namespace tidemesh::meeting {

// Any number of members in virtual time, each with a folder of two files. The first is the organiser.
class Assembly {
 public:
  struct Run {
    Run(const MeshConfig& config, Config meeting_config, Instant now)
        : mesh(config, counters, now),
          meeting(config.identity, config.invitation, std::move(meeting_config), mesh, counters, now) {}
    Counters counters;
    Mesh mesh;
    Meeting meeting;
    bool is_leaving = false;
    Instant gone_at = kNever;
  };
  struct Folder {
    Bytes log;
    Bytes history;
    uint64_t home = 1;
  };
  struct Seat {
    uint32_t number = 0;
    std::unique_ptr<Run> run;
    Folder folder;
    int side = 0;  // of a cut
    bool is_relay = false;
    bool is_paused = false;
    bool is_disk_stalled = false;  // a crash then loses what it has not written
    int64_t ahead_ms = 0;          // its wall clock, from its next start
    Rate strength = Rate::from_kbps(5000);

    Seed seed() const { return {static_cast<uint8_t>(number), 1, static_cast<uint8_t>(number >> 8)}; }
    PeerId id() const { return Identity{seed()}.id(); }
    Address address() const { return Address::v4(0xc6120001U + number, 7400); }
    Meeting* operator->() const { return &run->meeting; }
  };

  Date today() const { return kToday + static_cast<Date>((now - kStart) / 1ms); }

  Seat& add(bool is_relay = false) {
    Seat& seat = seats.emplace_back();
    seat.number = static_cast<uint32_t>(seats.size() - 1);
    seat.is_relay = is_relay;
    by_address_[seat.address()] = &seat;
    start(seat);
    return seat;
  }
  void gather(size_t count) {
    for (; seats.size() < count; pass(100ms)) add();
    pass(6s);
  }

  void start(Seat& seat) {
    Invitation link{.secret = kSecret};
    for (const Seat& other : seats) {
      const bool is_near = other.number < 4 || other.number + 3 - seat.number < 7;
      if (&other != &seat && is_near) link.doors.push_back(other.address());
    }
    Config config{today() + static_cast<Date>(seat.ahead_ms), seat.folder.log};
    if (seat.number == 0) config.organiser_key = kOrganiserKey;
    config.home = seat.folder.home;
    config.joined = !seat.is_relay;
    config.is_relay = seat.is_relay;
    config.read_history = [&seat](uint64_t offset, size_t length) { return read(seat, offset, length); };
    ++starts_;
    const Seed entropy{static_cast<uint8_t>(starts_), 2, static_cast<uint8_t>(starts_ >> 8),
                       static_cast<uint8_t>(random())};
    seat.is_paused = seat.is_disk_stalled = false;
    seat.run = std::make_unique<Run>(
        MeshConfig{seat.seed(), entropy, link, fmt::format("N{}", seat.number), {seat.address()}},
        std::move(config), now);
    seat.run->mesh.set_strength(now, seat.strength);
  }
  void begin_to_leave(Seat& seat) const {
    seat->leave(now);
    seat.run->is_leaving = true;
  }
  void leave(Seat& seat) {
    for (begin_to_leave(seat); seat.run;) pass(step);
  }

  void pass(Duration time) {
    for (const Instant end = now + time; now < end; now += step) {
      for (auto& [from, datagram] : std::exchange(in_flight_, {})) {
        const auto found = by_address_.find(datagram.to);
        if (found == by_address_.end() || (loss > 0 && std::bernoulli_distribution{loss}(random))) continue;
        Seat& to = *found->second;
        if (!to.run || to.is_paused || to.side != from->side) continue;
        to.run->mesh.handle_datagram(now, now, from->address(),
                                     MutableBytes{datagram.bytes}.first(datagram.size));
        to->handle_letters(now);
      }
      for (Seat& seat : seats) {
        if (seat.run && !seat.is_paused) take_turn(seat);
      }
    }
  }

  Verdict ask(const Seat& seat, Matter matter) {
    for (const Instant asked_at = now;; pass(step)) {
      if (std::optional<Verdict> verdict = seat->verdict(matter, asked_at, now)) return *verdict;
    }
  }
  Result<EntryId> say(Seat& seat, const std::string& text = "Hello") const {
    return seat->act(now, {.verb = Action::Verb::say, .text = text});
  }
  Pass seat_guest(Seat& host) {
    const Identity guest{derive_key({}, std::to_string(++guests_))};
    Pass pass{guest.id(), RunTag{guests_}, host.run->mesh.self().run, today(), "Guest"};
    pass.signature = guest.sign(pass.signed_part(host->log().key(), host.id()));
    host->host(now, {pass});
    return pass;
  }

  static constexpr Instant kStart{1000s};
  Instant now = kStart;
  Duration step = 10ms;  // which is also how far apart they are
  double loss = 0;
  std::mt19937_64 random;
  std::deque<Seat> seats;

 private:
  static Bytes read(const Seat& seat, uint64_t offset, size_t length) {
    const ByteView rest =
        ByteView{seat.folder.history}.subspan(std::min<size_t>(offset, seat.folder.history.size()));
    const ByteView part = rest.first(std::min(length, rest.size()));
    return {part.begin(), part.end()};
  }

  static void tend_folder(Seat& seat) {
    if (seat->has_unsaved()) {
      const Meeting::Unsaved unsaved = seat->take_unsaved();
      Writer{seat.folder.log}.bytes(unsaved.records);
      seat->confirm_saved(unsaved.version);
    }
    Archive& archive = seat->archive();
    if (archive.has_unsaved()) {
      Writer{seat.folder.history}.bytes(archive.take_unsaved(false));
      archive.confirm_saved(seat.folder.history.size());
    }
    for (const auto& [id, extent] : archive.take_wanted())
      archive.supply(id, read(seat, extent.offset, extent.length));
  }

  void take_turn(Seat& seat) {
    Mesh& mesh = seat.run->mesh;
    ++seat.run->counters.sent_symbol_bytes;  // its line is that of a member in a call
    if (now >= mesh.next_wake()) mesh.handle_timeout(now);
    seat->notice_absence(now);
    while (const std::optional<MeshEvent> event = mesh.poll_event()) seat->handle(now, *event);
    seat->take_change();
    if (now >= seat->next_wake()) seat->handle_timeout(now);
    for (Datagram out; mesh.poll_transmit(now, out);) in_flight_.emplace_back(&seat, out);
    if (!seat.is_disk_stalled) tend_folder(seat);
    // As a Node does.
    if (seat.run->is_leaving && seat.run->gone_at == kNever && seat->has_handed_over(now)) {
      mesh.leave(now);
      seat.run->gone_at = now + 100ms;
    }
    if (now >= seat.run->gone_at) seat.run.reset();
  }

  std::map<Address, Seat*> by_address_;
  std::vector<std::pair<const Seat*, Datagram>> in_flight_;
  uint32_t starts_ = 0;
  uint32_t guests_ = 0;
};

}  // namespace tidemesh::meeting
