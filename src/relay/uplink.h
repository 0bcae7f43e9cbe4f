#pragma once

#include <queue>

#include "estimate/probe_debt.h"
#include "estimate/uplink_capacity.h"
#include "mesh/mesh.h"
#include "relay/lan_queue.h"
#include "relay/load_meter.h"
#include "relay/pacer.h"
#include "relay/parcel_queue.h"
#include "relay/probes.h"
#include "relay/site.h"
#include "route/messages.h"

namespace tidemesh {

// Everything that leaves the node goes through this one paced queue: the mesh's datagrams and control
// records, then parcels, least slack first. So the frame that is nearest to being late is helped first.
class Uplink {
 public:
  Uplink(Mesh& mesh, Counters& counters, std::optional<Rate> cap, std::optional<Rate> remembered,
         Duration deadline, Instant now);
  void set_deadline(Duration deadline) { load_.set_deadline(deadline); }

  // No second carries more than the cap, nor than the line is found to.
  void set_cap(std::optional<Rate> cap);
  UplinkCapacity& line() { return line_; }
  const UplinkCapacity& line() const { return line_; }
  Site& site() { return site_; }
  const Site& site() const { return site_; }
  Probes& probes() { return probes_; }
  // For the downlink's sake, offers others no more than `most`, and tells them of the queue there.
  void limit_offer(std::optional<Rate> most, Duration queue) {
    most_offered_ = most;
    downlink_queue_ = queue;
  }
  // Notes that so many bytes of the load are for a camera at this rate. Prices need to know.
  void carry(Rate camera, size_t bytes) { load_.on_carried(camera, bytes); }

  // Dropped, and counted, if it has expired or the queue is full. Split, if it is too long for its link.
  void send(Instant now, Parcel parcel);
  // Small records for one peer share a datagram, with a parcel if one leaves within `may_wait`.
  void send_control(Instant now, Peer to, ByteView record, Duration may_wait = {});
  void forget(Peer peer);
  // Does a member's errand if its budget allows, and charges it with whatever that hands in to be sent.
  void run_errand(Instant now, Peer from, Errand errand, const auto& run) {
    Budgets& budgets = mesh_.budgets();
    if (!budgets.allows(now, from, errand)) {
      ++counters_.bad_messages;
      return;
    }
    const uint64_t before = handed_bytes_;
    run();
    budgets.charge(now, from, errand, handed_bytes_ - before);
  }

  bool poll_transmit(Instant now, Datagram& out);
  void left_late(Duration by) {
    pacer_.left_late(by);
    probe_debt_.left_late(by);
  }
  CapDebt cap_debt() const { return probe_debt_.owed(); }
  Instant next_wake() const;

  // Guests' datagrams are queued elsewhere, but share the pace. While both wait, they have two turns in
  // three, or one in six while a parcel has less slack than any of their frames.
  bool is_guests_turn(Instant now) const;
  void queued_for_guest(Instant leave_by) { guests_leave_by_ = leave_by; }
  Instant ready_at() const { return pacer_.ready_at(); }
  void sent_to_guest(Instant now, size_t packet_bytes, bool more_waits);
  // What guests take is offered to nobody else.
  void set_aside(Rate for_guests) { for_guests_ = for_guests; }
  Rate capacity_with_guests() const { return capacity_with_guests_; }

  // What is sent only while nothing else waits is no load: it gives way, so it is in no offer or price.
  bool is_idle(Instant now) const { return pacer_.ready(now) && parcels_.empty(); }
  void sent_in_spare_time(Instant now, const Datagram& datagram, bool more_waits);

  // Brings the measurements up to date. Call every few tens of milliseconds.
  void measure(Instant now);
  Offer state() const;
  Rate capacity() const { return capacity_; }
  // The capacity in that offer.
  Rate strength() const { return within_limit(capacity_); }
  // What is left for media after control traffic.
  Rate spare() const { return std::max(capacity_ - load_.control(), Rate{}); }
  Rate redundant() const { return load_.redundant(); }
  Rate upload() const { return load_.upload() + for_guests_; }
  // How long the parcels now waiting will take to leave.
  Duration backlog() const { return capacity_.time_for(static_cast<double>(parcels_.bytes())); }
  // How long there have been parcels waiting, without a break.
  Duration busy_for(Instant now) const { return parcels_.empty() ? Duration{} : now - busy_since_; }

 private:
  struct Mailbox {
    Bytes records;
    Instant due = kNever;
  };
  using Reminder = std::pair<Instant, Peer>;

  void send_in_fragments(Instant now, Parcel parcel);
  Rate within_limit(Rate capacity) const;
  void follow_line();
  void keep_room_for_load_probe(Instant now);
  void measure_line(Instant now);
  bool has_leave_to_probe(Instant now);
  void report_to_site(Instant now);
  bool poll_probe(Instant now, Datagram& out);
  bool poll_probe_answer(Instant now, Datagram& out);
  bool count_on_lan(const Datagram& datagram);
  void count_sent(Instant now, size_t packet_bytes);
  bool poll_mesh_or_control(Instant now, Datagram& out);
  bool poll_mesh(Instant now, Datagram& out);
  bool poll_control(Instant now, Datagram& out);
  bool poll_parcel(Instant now, Datagram& out);
  bool seal_with_company(Instant now, const Parcel& parcel, Datagram& out);
  void take_waiting_control(Peer to, size_t room);
  void drop_spent_reminders();
  void count(const Parcel& parcel);

  Mesh& mesh_;
  Counters& counters_;
  UplinkCapacity line_;  // with a site, of all its members together
  Site site_{mesh_};
  LanQueue lan_{mesh_};
  Probes probes_{mesh_};
  Instant busy_since_ = kLongAgo;
  Instant caught_up_at_ = kLongAgo;
  Pacer pacer_;
  ProbeDebt probe_debt_;
  Rate capacity_;
  Rate capacity_with_guests_;
  Rate for_guests_;
  int guest_turns_ = 0;               // in a row
  int own_turns_ = 0;                 // likewise
  Instant guests_leave_by_ = kNever;  // of the latest frame, while any waits
  std::optional<Rate> most_offered_;
  Duration downlink_queue_{};
  std::optional<Grant> probe_grant_;  // for the next one
  Instant ask_to_probe_at_ = kLongAgo;

  ParcelQueue parcels_;
  std::vector<Mailbox> mailboxes_;  // by peer
  std::priority_queue<Reminder, std::vector<Reminder>, std::greater<>> reminders_;
  std::queue<std::pair<Peer, Bytes>> full_mailboxes_;
  Bytes payload_;
  std::vector<Parcel> company_;
  bool mesh_went_last_ = false;
  Allowance mesh_precedence_;
  uint64_t handed_bytes_ = 0;
  uint16_t records_split_ = 0;

  LoadMeter load_;
  Instant in_doubt_since_ = kNever;  // of a queue that is older than its links
  Rate for_load_probe_;
};

}  // namespace tidemesh
