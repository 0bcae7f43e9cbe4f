#pragma once

#include <deque>
#include <set>

#include "meeting/meeting.h"
#include "meeting/rig.h"

namespace tidemesh::meeting {

// A few members with a mesh and a meeting each, 5 ms apart in virtual time. The first is the organiser.
class Gathering : public testing::Test {
 protected:
  struct Run {
    Run(const MeshConfig& config, Config meeting_config, Instant now)
        : mesh(config, counters, now),
          meeting(config.identity, config.invitation, std::move(meeting_config), mesh, counters, now) {}
    Counters counters;
    Mesh mesh;
    Meeting meeting;
  };
  struct Machine {
    uint8_t number;
    std::optional<Run> run;  // nothing while it is off
    Bytes disk;
    bool joined = true;  // as it starts
    bool is_relay = false;
    bool asleep = false;
    bool mute = false;  // its mesh goes on, but it says nothing of the log
    int side = 0;       // of a cut
    int64_t clock_ahead = 0;
    const Machine* out_of_reach = nullptr;
    const Machine* only_door = nullptr;  // otherwise its link names all others
    bool firewalled = false;             // it hears only those that it has sent to
    bool symmetric = false;              // and shows each of them another port
    std::set<Address> sent_to;
    std::function<void(Peer, const Message&)> on_letter;  // what comes while it is mute

    Address address() const { return Address::v4(0xc6120001u + number, 7400); }
    Address address_for(const Machine& other) const {
      return symmetric ? Address::v4(0xc6120001u + number, static_cast<uint16_t>(9000 + other.number))
                       : address();
    }
    PeerId id() const { return Identity{Seed{number, 1}}.id(); }
    Meeting* operator->() { return &run->meeting; }
  };

  Date today() const { return kToday + static_cast<Date>((now - kStart) / 1ms); }

  Machine& add(int64_t clock_ahead = 0, std::optional<Seed> ticket = std::nullopt) {
    Machine& machine = machines.emplace_back(static_cast<uint8_t>(machines.size()));
    machine.clock_ahead = clock_ahead;
    start(machine, ticket);
    run_for(3s);
    return machine;
  }

  void start(Machine& machine, std::optional<Seed> ticket = std::nullopt) {
    Invitation link{.secret = kSecret};
    link.ticket = ticket;
    for (const Machine& other : machines) {
      if (machine.only_door ? &other == machine.only_door : &other != &machine)
        link.doors.push_back(other.address());
    }
    Config config{today() + static_cast<Date>(machine.clock_ahead), machine.disk};
    if (machine.number == 0) config.organiser_key = kOrganiserKey;
    config.joined = machine.joined;
    config.is_relay = machine.is_relay;
    ++starts_;
    const Seed entropy{static_cast<uint8_t>(starts_), 2, static_cast<uint8_t>(starts_ >> 8)};
    machine.run.emplace(MeshConfig{{machine.number, 1}, entropy, link, "", {machine.address()}},
                        std::move(config), now);
  }

  void run_for(Duration time) {
    for (const Instant end = now + time; now < end; now += 5ms) {
      for (auto& [from, datagram] : std::exchange(in_flight_, {})) {
        for (Machine& to : machines) {
          if (to.address_for(*from) != datagram.to || !to.run || to.asleep || to.side != from->side) continue;
          if (to.out_of_reach == from || from->out_of_reach == &to) continue;
          if (to.firewalled && !to.sent_to.contains(from->address_for(to))) continue;
          to.run->mesh.handle_datagram(now, now, from->address_for(to),
                                       MutableBytes{datagram.bytes}.first(datagram.size));
          if (to.mute) pass_by_letters(to);
          if (!to.mute) to->handle_letters(now);
        }
      }
      for (Machine& machine : machines) {
        if (machine.run && !machine.asleep) take_turn(machine);
      }
    }
  }

  Result<EntryId> act(Machine& machine, const Action& action) {
    const Result<EntryId> outcome = machine->act(now, action);
    run_for(1s);
    return outcome;
  }
  Result<EntryId> say(Machine& machine, const std::string& text) {
    return act(machine, {.verb = Action::Verb::say, .text = text});
  }

  static constexpr Instant kStart{1000s};
  Instant now = kStart;
  std::deque<Machine> machines;

 private:
  static void pass_by_letters(Machine& machine) {
    while (const std::optional<Mesh::Letter> letter = machine.run->mesh.poll_letter()) {
      for (Reader in{letter->bytes}; machine.on_letter && !in.empty();)
        machine.on_letter(letter->from, decode(in).value());
    }
  }

  void take_turn(Machine& machine) {
    Mesh& mesh = machine.run->mesh;
    ++machine.run->counters.sent_symbol_bytes;  // its line is that of a member in a call
    if (now >= mesh.next_wake()) mesh.handle_timeout(now);
    while (const std::optional<MeshEvent> event = mesh.poll_event()) machine->handle(now, *event);
    machine->take_change();
    if (!machine.mute && now >= machine->next_wake()) machine->handle_timeout(now);
    for (Datagram out; mesh.poll_transmit(now, out);) {
      if (machine.firewalled) machine.sent_to.insert(out.to);
      in_flight_.emplace_back(&machine, out);
    }
    if (!machine->has_unsaved()) return;
    const Meeting::Unsaved unsaved = machine->take_unsaved();
    Writer{machine.disk}.bytes(unsaved.records);
    machine->confirm_saved(unsaved.version);
  }

  std::vector<std::pair<const Machine*, Datagram>> in_flight_;
  uint16_t starts_ = 0;
};

}  // namespace tidemesh::meeting
