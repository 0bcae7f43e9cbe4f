#pragma once

#include <utility>

#include "mesh/link.h"
#include "mesh/outbox.h"

namespace tidemesh {

// What a finished handshake hands over.
struct NewSession {
  Slot slot{};
  Slot remote_slot{};
  LinkKeys keys;
  Address address;
  Instant arrived;  // of the peer's half of the handshake
  Timing timing;    // which carried this
};

// Every link that has keys: seals and opens, keeps wanted links alive, and closes the others.
class Links {
 public:
  Links(Counters& counters, uint64_t seed) : counters_(counters), random_(seed) {}

  // Each lasts for a few seconds. Partners gossip, if either of them wants to.
  void want(Instant now, Peer peer);
  void want_loosely(Instant now, Peer peer);
  void want_partner(Instant now, Peer peer);
  // The peer says that it is seen where this node is, so its addresses on the LAN are worth a knock.
  void expect_on_site(Peer peer, bool expected);
  // It has proved to be near at that address. While its link goes there, the link is on the site if its round
  // trip is ever this short.
  void allow_on_site(Peer peer, const Address& address, Duration within);
  void shun(Instant now, Peer peer);
  void forget(Peer peer);
  bool is_wanted(Instant now, Peer peer) const;
  bool is_shunned(Instant now, Peer peer) const;
  // One that is not admitted to the meeting is sent no gossip, and is nobody's partner.
  void set_outsider(Peer peer, bool outside) {
    tie(peer).outsider = outside;
    place(peer);
  }
  bool is_outsider(Peer peer) const { return index(peer) < ties_.size() && ties_[index(peer)].outsider; }

  Slot reserve_slot();
  void release_slot(Slot slot);
  void attach(Instant now, Peer peer, const NewSession& fresh);
  bool is_attached(Slot slot) const;
  bool is_on_site(Slot slot) const;

  struct Arrival {
    Peer from;
    bool for_mesh;
    ByteView body;
  };
  // The slot must be attached. Nothing for a datagram that is not authentic, or is a repeat.
  std::optional<Arrival> open(Instant now, Instant arrived, const Address& from, Slot slot,
                              MutableBytes bytes);
  bool seal(Instant now, Peer to, ByteView payload, Datagram& out);

  // Whether the link carries wide datagrams. Asking makes it try for that, so ask only with one to send.
  bool try_wide(Instant now, Peer to);
  bool is_wide(Peer to) const { return find(to) && find(to)->mtu.is_wide(); }

  // For a message that must not wait once it is made.
  bool seal_message(Instant now, Peer to, const MeshMessage& message, Datagram& out);

  // Hints, which change nothing but the time that those two take.
  void expect_to_open(Slot slot);
  void expect_to_seal(Peer peer);

  // These do nothing without keys.
  void send(Peer to, const MeshMessage& message, bool urgent = false, bool perishable = false);
  void drop_perishable() { outbox_.drop_perishable(); }
  void gossip(Peer to, const Bytes& message);
  void probe(Peer peer);
  void check_path(Instant now, Peer peer, const Address& candidate);
  void handle(Peer from, const Address& address, const PathCheck& check);
  void handle(Peer from, const Address& address, const PathReply& reply);
  void handle(Peer from, const Runaway& runaway);
  void drop(Peer peer);
  void handle_close(Instant now, Peer from);
  // It has lately closed a link that this node wanted, so it has too many.
  bool is_full(Instant now, Peer peer) const {
    return index(peer) < ties_.size() && now < ties_[index(peer)].full_until;
  }

  void handle_timeout(Instant now);
  Instant next_wake() const { return next_wake_; }
  bool has_transmit() const { return !outbox_.empty(); }
  bool has_backlog() const { return outbox_.has_backlog(); }
  void set_pace(Rate pace) { pace_ = pace; }
  // As announced. A link rests if either end is too weak to keep its clock sharp.
  void set_strength(Peer peer, Rate strength) { tie(peer).strength = strength; }
  void set_own_strength(Rate strength) { own_strength_ = strength; }
  // More is asked of this node than its uplink can send, or was just now: a crowd is at a thin door. It then
  // sends only what others could not.
  bool is_swamped(Instant now) const { return now < swamped_until_ || outbox_.is_swamped(pace_); }
  bool has_gossip_for(Peer peer) const { return outbox_.has_gossip_for(peer); }
  void favour(Peer peer) { outbox_.favour(peer); }
  uint64_t pushed_bytes() const { return outbox_.pushed_bytes(); }
  bool poll_transmit(Instant now, Datagram& out);
  // A peer whose link has come up or gone down.
  bool has_change() const { return !changes_.empty(); }
  std::optional<Peer> poll_change();
  // Peers that handle_timeout() has just found to be leaving questions unanswered.
  std::vector<Peer> take_missed() { return std::exchange(missed_, {}); }

  const LinkView& view(Peer peer) const {
    return index(peer) < ties_.size() ? ties_[index(peer)].view : no_view_;
  }
  // A link is lost if it falls silent while this node wants it: nobody closes such a link without a goodbye.
  uint64_t lost() const { return lost_; }
  // Its link was lost, so lately that nobody may suspect it yet, and is not back.
  bool is_lost(Instant now, Peer peer) const;
  std::span<const Peer> up() const { return up_; }
  std::span<const Peer> on_site() const { return on_site_; }
  bool may_be_on_site(Peer peer) const {
    return index(peer) < ties_.size() && ties_[index(peer)].expected_on_site;
  }
  // Nothing has come on any link since a question was asked that is now overdue.
  bool are_all_silent() const { return up_.empty() || heard_at_ <= unanswered_since_; }
  bool is_partner(Instant now, Peer peer) const;
  std::optional<Address> address(Peer peer) const;
  std::vector<Address> addresses() const;  // of all that have keys
  // The mean change from one timing to the next.
  double most_drift(Peer peer) const { return find(peer) ? find(peer)->meter.clock().most_drift() : 0; }
  Duration jitter(Peer peer) const { return find(peer) ? find(peer)->meter.clock().floors().jitter() : 0s; }
  LastMile& last_mile() { return last_mile_; }

 private:
  static constexpr Duration kWantLasts = 4s;

  // What is kept for each member, linked or not.
  struct Tie {
    std::unique_ptr<Link> link;
    LinkView view;
    Instant wanted_since = kLongAgo;
    Instant wanted_until = kLongAgo;
    Instant firm_until = kLongAgo;
    Instant partner_until = kLongAgo;
    Instant shunned_until = kLongAgo;
    Instant full_until = kLongAgo;
    Instant shed_at = kLongAgo;
    Instant lost_at = kLongAgo;
    Rate strength;
    bool outsider = false;
    bool expected_on_site = false;
    std::optional<Address> on_site_at;
    Duration on_site_within{};
  };
  struct Alarm {
    Instant at;
    Peer peer;
  };

  Tie& tie(Peer peer);
  Link* find(Peer peer) const { return index(peer) < ties_.size() ? ties_[index(peer)].link.get() : nullptr; }
  void take_timing(Instant now, Instant arrived, Peer peer, const Timing& timing);
  void seal(Instant now, Peer to, Session::Contents contents, Datagram& out);
  Need need_of(Instant now, const Tie& own) const;
  bool may_rest(Instant now, const Tie& own) const;
  static void follow_needs(Instant now, Tie& own);
  void queue_timing(Peer peer);
  void refresh(Instant now, Peer peer);
  void note_if_lost(Instant now, Tie& own);
  void set_up(Peer peer, bool up);
  void survey_last_mile(Instant now);
  void own_up_to_drift(Instant now);
  void shed_surplus(Instant now);
  void place(Peer peer);
  // Returns when to tend it again, or nothing if the link is to be dropped.
  std::optional<Instant> tend(Instant now, Peer peer);
  void release(std::unique_ptr<Channel>& channel);
  void fetch_for_opening();
  void fetch_for_sealing();
  void fetch_for_tending(Instant now) const;

  Counters& counters_;
  Random random_;
  std::vector<Tie> ties_;
  std::vector<Channel*> channels_{kFirstSlot};  // by slot
  std::vector<Slot> to_open_;
  std::vector<Peer> to_seal_;
  std::deque<Slot> free_slots_;
  std::vector<Peer> up_;
  std::vector<Peer> on_site_;
  std::vector<Alarm> alarms_;  // one for each link
  Instant next_wake_ = kNever;
  std::deque<Peer> changes_;
  std::vector<Peer> missed_;
  Outbox outbox_;
  Rate pace_;
  Rate own_strength_;
  Instant swamped_until_ = kLongAgo;
  LastMile last_mile_;
  Instant survey_at_ = kLongAgo;
  Instant shed_at_ = kLongAgo;
  Instant own_up_at_ = kLongAgo;
  std::optional<Runaway> own_runaway_;
  Instant heard_at_ = kLongAgo;          // on any link
  Instant unanswered_since_ = kLongAgo;  // the latest question whose answer is overdue
  uint64_t lost_ = 0;
  LinkView no_view_;
};

}  // namespace tidemesh
