#pragma once

#include "mesh/link_meter.h"
#include "mesh/path.h"
#include "mesh/path_mtu.h"

namespace tidemesh {

// A session, and the slot by which its datagrams name it.
struct Channel {
  Peer peer;
  Slot slot;
  Session session;
  Instant heard_at = kLongAgo;
  Instant back_at = kLongAgo;  // from its last outage
};

// One link that has keys: its sessions, its address, its measurements, and when it next has to speak.
struct Link {
  Link(Instant now, Peer peer, const Address& address, Duration rough_offset)
      : path(address), meter(now, peer, rough_offset) {}

  // When a timing that asks for an answer must leave, and when one that does not.
  Instant question_due(const LinkView& view) const;
  Instant keep_alive_due(const LinkView& view) const;
  // When to report the peer as missed, which is done a few times as its silence begins.
  Instant missed_due(const LinkView& view) const;
  // Both ends have said that it may.
  bool may_doze() const { return std::max(peers_need, told_need) == Need::loose; }
  // The clock needs more timings than the peer is sending of its own accord.
  bool is_short_of_timings(Instant now) const;
  // Whether a timing is to ride on a datagram with a body of this size.
  bool is_timing_due(Instant now, size_t body_bytes) const {
    return must_time || now >= timed_at + kTimingEvery ||
           (body_bytes <= kLightBody && now >= lightly_timed_at + kLightTimingEvery);
  }

  static constexpr Duration kTimingEvery = 100ms;
  // A full datagram takes 10 ms on a line of 1 Mbit/s. If all timings rode on those, that would pass for a
  // clock's offset.
  static constexpr size_t kLightBody = 160;
  static constexpr Duration kLightTimingEvery = 200ms;

  // After an outage both ends may shake hands at once, and twice each, and finish in different orders. Each
  // sends in the session that it finished last, which the other must still have.
  std::unique_ptr<Channel> current;
  std::array<std::unique_ptr<Channel>, 4> earlier;  // newest first
  const Channel* heard_on = nullptr;
  Instant timed_at = kLongAgo;
  Instant lightly_timed_at = kLongAgo;
  Instant used_at = kLongAgo;  // by the layers above
  bool must_time = true;
  bool must_ask = false;
  bool timing_queued = false;
  Need peers_need = Need::firm;
  Need told_need = Need::firm;
  bool resting = false;  // it is one of many and not in use, or has a thin end: its clock may stay vague
  PathMtu mtu;
  Path path;
  LinkMeter meter;
  Instant asked_at = kLongAgo;
  Instant unanswered_since = kLongAgo;  // the first question after the peer was last heard
  Instant missed_at = kLongAgo;
  Instant keyed_at = kLongAgo;
};

// Unless more of what was sent on it is confirmed, a link starts to ask for answers, and then goes down.
Instant worry_at(const LinkView& view);
Instant up_until(const LinkView& view);

}  // namespace tidemesh
