#pragma once

#include <deque>

#include "files/files.h"
#include "node/visitor.h"

namespace tidemesh::test {

// Nodes 10 ms apart with a disk each, in virtual time. The first is the organiser.
class Gathering {
 public:
  static inline const Seed kOrganiserKey{1};
  static inline const Seed kSecret = meeting::secret_of(kOrganiserKey);

  struct Machine {
    std::optional<Node> node;
    Bytes disk;
    files::MemoryDisk files;
    bool file_disk_works = true;
    uint8_t identity = 1;  // one of its own, whichever it is
    size_t played = 0;
    size_t missed = 0;
    int side = 0;  // of a cut
    bool paused = false;
    bool disk_works = true;
    bool deaf = false;                  // nothing reaches it
    bool walled = false;                // nothing reaches it from another that is
    std::vector<std::string> receipts;  // to its guests
    guest::OwnOrders own_orders;        // the latest that it has given one
  };

  // The first founds the meeting.
  explicit Gathering(size_t count) : machines(count) {
    for (size_t i = 0; i < count; ++i) start(i, i == 0);
    run_for(4s);
  }

  void start(size_t index, bool founds = false) {
    Invitation invitation{kSecret, 150ms};
    for (size_t i = 0; i < machines.size() && !founds; ++i) invitation.doors.push_back(address_of(i));
    machines[index].node.emplace(
        NodeConfig{.identity = {static_cast<uint8_t>(index), machines[index].identity},
                   .entropy = Seed{++runs_, 2},
                   .invitation = invitation,
                   .cap = Rate::from_kbps(20'000),
                   .local_addresses = {address_of(index)},
                   .meeting = {.date = static_cast<uint64_t>(now.time_since_epoch() / 1ms),
                               .saved = machines[index].disk,
                               .organiser_key = index == 0 ? std::optional{kOrganiserKey} : std::nullopt},
                   .most_guests = SIZE_MAX,
                   .stored_files = machines[index].files.work({})},
        now);
  }
  Node& operator[](size_t index) { return *machines[index].node; }

  void run_for(Duration time) {
    for (const Instant end = now + time; now < end; now += 1ms) {
      for (; !flying_.empty() && flying_.front().at <= now; flying_.pop_front()) {
        auto& [at, from, datagram] = flying_.front();
        Machine& to = machines.at(datagram.to.v4_ip() - address_of(0).v4_ip());
        const Machine& sender = machines.at(from.v4_ip() - address_of(0).v4_ip());
        if ((to.walled && sender.walled) || to.side != sender.side || to.paused) continue;
        if (to.node && !to.deaf && !to.node->has_left())
          to.node->handle_datagram(now, now, from, {datagram.bytes.data(), datagram.size});
      }
      for (size_t i = 0; i < machines.size(); ++i) {
        if (machines[i].node && !machines[i].paused && !machines[i].node->has_left())
          take_turn(i, machines[i]);
      }
    }
  }

  Instant now{1000s};
  std::deque<Machine> machines;
  std::function<void(size_t, const PlayFrame&)> on_frame = [](size_t, const PlayFrame&) {};

 private:
  struct Flying {
    Instant at;
    Address from;
    Datagram datagram;
  };

  static Address address_of(size_t index) {
    return Address::v4(0xc6120001 + static_cast<uint32_t>(index), 1);
  }

  void take_turn(size_t index, Machine& machine) {
    Node& node = *machine.node;
    if (now >= node.next_wake()) node.handle_timeout(now);
    for (Datagram out; node.poll_transmit(now, out);) flying_.push_back({now + 10ms, address_of(index), out});
    while (const std::optional<Event> event = node.poll_event()) {
      machine.played += std::holds_alternative<PlayFrame>(*event);
      if (const auto* frame = std::get_if<PlayFrame>(&*event)) on_frame(index, *frame);
      if (const auto* gap = std::get_if<MissedFrames>(&*event)) machine.missed += gap->last - gap->first + 1;
    }
    while (const std::optional<guest::Outgoing> outgoing = node.guests().poll_notice()) {
      if (const auto* receipt = std::get_if<guest::Receipt>(&outgoing->notice))
        machine.receipts.push_back(receipt->refusal);
      if (const auto* own = std::get_if<guest::OwnOrders>(&outgoing->notice)) machine.own_orders = *own;
    }
    if (const auto job = machine.file_disk_works ? node.files().poll_disk_job() : std::nullopt)
      node.files().handle(now, machine.files.work(*job));
    if (!machine.disk_works || !node.meeting().has_unsaved()) return;
    const meeting::Meeting::Unsaved unsaved = node.meeting().take_unsaved();
    Writer{machine.disk}.bytes(unsaved.records);
    node.meeting().confirm_saved(unsaved.version);
  }

  std::deque<Flying> flying_;
  uint8_t runs_ = 0;
};

}  // namespace tidemesh::test
