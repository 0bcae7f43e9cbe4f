// What passes over the links: each datagram in and out, and the timings that ride on them.

#include <algorithm>
#include <utility>

#include "mesh/links.h"

namespace tidemesh {
namespace {

constexpr Duration kOutage = 1600ms;     // longer than one lost keep-alive explains
constexpr Duration kFirstBurst = 30ms;   // after it, which comes in any order
constexpr Duration kSwampLasts = 500ms;  // those who were sent little ask again within this
constexpr Duration kReordering = 20ms;

}  // namespace

std::optional<Links::Arrival> Links::open(Instant now, Instant arrived, const Address& from, Slot slot,
                                          MutableBytes bytes) {
  if (!to_open_.empty()) fetch_for_opening();
  Channel& channel = *channels_[static_cast<size_t>(slot)];
  Tie& own = ties_[index(channel.peer)];
  Link& link = *own.link;
  const ReplayWindow& window = channel.session.received();
  const uint64_t end_before = window.end();
  const std::optional<Session::Opened> opened = channel.session.open(bytes);
  const bool at_home = from == link.path.address();
  if (opened && at_home) link.path.heard_at_home(now);
  if (!opened || opened->order == Session::Order::repeated) {
    ++counters_.bad_datagrams;
    last_mile_.add_junk();
    return std::nullopt;
  }

  own.view.heard_at = std::max(own.view.heard_at, arrived);
  heard_at_ = now;
  // What an outage swallowed says nothing of congestion. A new session may have the link up again before
  // the old one's gap shows.
  if (arrived - std::exchange(channel.heard_at, arrived) > kOutage) channel.back_at = arrived;
  const bool after_outage = arrived - channel.back_at < kFirstBurst;
  link.meter.count_arrived(after_outage ? 0 : static_cast<int64_t>(window.end() - end_before) - 1);
  if (!at_home && opened->order == Session::Order::newest) check_path(now, channel.peer, from);
  if (opened->contents.padded) link.mtu.on_padded_arrival();
  if (opened->contents.padded && opened->contents.for_mesh) queue_timing(channel.peer);
  const size_t timing_bytes = opened->contents.timing.size();
  if (timing_bytes == Session::kStampBytes && opened->order == Session::Order::newest &&
      link.heard_on == &channel) {
    link.meter.add_stamp(arrived, opened->contents.timing);
  } else if (timing_bytes == Session::kTimingBytes) {
    if (std::exchange(link.heard_on, &channel) != &channel || !own.view.up)
      link.meter.restart_counting_gaps(window);
    link.meter.count_gaps(now, window, last_mile_, own.view);
    link.mtu.on_report(arrived - own.view.rtt - kReordering, opened->contents.padded_arrived);
    take_timing(now, arrived, channel.peer, link.meter.unpack(opened->contents.timing, arrived));
  }
  return Arrival{channel.peer, opened->contents.for_mesh, opened->contents.body};
}

void Links::take_timing(Instant now, Instant arrived, Peer peer, const Timing& timing) {
  Link& link = *find(peer);
  if (timing.answer_now) queue_timing(peer);
  if (!link.meter.add(now, arrived, timing, last_mile_, tie(peer).view)) return;
  link.peers_need = timing.need;
  follow_needs(now, tie(peer));
  refresh(now, peer);
}

bool Links::seal(Instant now, Peer to, ByteView payload, Datagram& out) {
  if (!to_seal_.empty()) fetch_for_sealing();
  Link* link = find(to);
  if (!link) return false;
  link->used_at = now;
  seal(now, to, {.body = payload}, out);
  return true;
}

bool Links::try_wide(Instant now, Peer to) {
  Link* link = find(to);
  if (link && link->mtu.poll_probe(now)) outbox_.push_pressing({.to = to, .probes_mtu = true});
  return is_wide(to);
}

bool Links::seal_message(Instant now, Peer to, const MeshMessage& message, Datagram& out) {
  if (!find(to)) return false;
  seal(now, to, {.for_mesh = true, .body = encode(message)}, out);
  return true;
}

void Links::seal(Instant now, Peer to, Session::Contents contents, Datagram& out) {
  Tie& own = ties_[index(to)];
  Link& link = *own.link;
  Timing::Packed packed;
  const SendStamp::Packed stamp = SendStamp::pack(now);
  const size_t bare_bytes = contents.body.size() + Session::kOverheadBytes;
  const bool is_wide = contents.padded || bare_bytes > kMaxDatagramBytes;
  const auto has_room_for = [&](size_t bytes) {
    return bare_bytes + bytes <= (is_wide ? kWideDatagramBytes : kMaxDatagramBytes);
  };
  // A probe of the MTU is likely to be lost, and slow if not, so no timing rides on it.
  if (!contents.padded && link.is_timing_due(now, contents.body.size()) && has_room_for(packed.size())) {
    Timing timing = link.meter.report(now);
    timing.answer_now = std::exchange(link.must_ask, false);
    if (timing.answer_now && own.view.heard_at >= link.unanswered_since) link.unanswered_since = now;
    timing.answer_now |= link.is_short_of_timings(now);
    timing.need = link.told_need = need_of(now, own);
    follow_needs(now, own);
    timing.queues = last_mile_.queues(now, link.keyed_at);
    timing.was_always_calm =
        timing.queues < LastMile::kLeastQueue && last_mile_.was_always_calm(now, link.meter.opened_at());
    packed = timing.pack();
    contents.timing = packed;
    contents.padded_arrived = link.mtu.take_report();
    link.timed_at = now;
    if (contents.body.size() <= Link::kLightBody) link.lightly_timed_at = now;
    link.must_time = false;
  } else if (has_room_for(stamp.size())) {
    contents.timing = stamp;
  }
  if (is_wide && !contents.padded && has_room_for(contents.timing.size() + Session::kLeastPaddingBytes))
    contents.padded = link.mtu.poll_check(now);
  link.meter.count_sent();
  link.current->session.seal(contents, out);
  out.to = link.path.address();
}

void Links::send(Peer to, const MeshMessage& message, bool urgent, bool perishable) {
  if (find(to))
    outbox_.push_pressing(
        {.to = to, .body = encode(message), .is_urgent = urgent, .is_perishable = perishable});
}

void Links::gossip(Peer to, const Bytes& message) {
  if (find(to) && !is_outsider(to)) outbox_.push_gossip(to, message);
}

void Links::probe(Peer peer) {
  Link* link = find(peer);
  if (!link) return;
  link->must_ask = true;
  queue_timing(peer);
}

void Links::queue_timing(Peer peer) {
  Link& link = *find(peer);
  link.must_time = true;
  if (!std::exchange(link.timing_queued, true)) outbox_.push_timing(peer);
}

void Links::check_path(Instant now, Peer peer, const Address& candidate) {
  Link* link = find(peer);
  if (!link) return;
  if (const std::optional<PathCheck> check = link->path.check(now, candidate, random_)) {
    outbox_.push_pressing({peer, encode(*check), candidate});
  }
}

void Links::handle(Peer from, const Address& address, const PathCheck& check) {
  // Both ends may have new addresses, as when one's move gives the other's symmetric NAT a new port.
  const Link* link = find(from);
  if (link && address != link->path.address())
    outbox_.push_pressing({from, encode(PathReply{check.token}), address});
  send(from, PathReply{check.token});
}

void Links::handle(Peer from, const Address& address, const PathReply& reply) {
  Link* link = find(from);
  if (!link) return;
  const Address before = link->path.address();
  link->path.handle_reply(address, reply);
  if (link->path.address() != before) link->mtu = {};
}

bool Links::poll_transmit(Instant now, Datagram& out) {
  if (outbox_.is_swamped(pace_)) swamped_until_ = now + kSwampLasts;
  while (const std::optional<Outbox::Letter> letter = outbox_.pop()) {
    Link& link = *find(letter->to);
    if (letter->body.empty() && !letter->probes_mtu) {
      link.timing_queued = false;
      if (!link.must_time) continue;  // it has gone with a payload meanwhile
    }
    seal(now, letter->to, {.for_mesh = true, .body = letter->body, .padded = letter->probes_mtu}, out);
    if (letter->address) out.to = *letter->address;
    if (letter->is_last) drop(letter->to);
    return true;
  }
  return false;
}

}  // namespace tidemesh
