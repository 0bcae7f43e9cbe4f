#include "mesh/links.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace tidemesh {
namespace {

constexpr Duration kWantLasts = 4s;
constexpr Duration kShunLasts = 60s;
constexpr Duration kOutage = 1600ms;    // longer than one lost keep-alive explains
constexpr Duration kFirstBurst = 30ms;  // after it, which comes in any order
// Keys outlast a short cut or pause, after which the link is back in one round trip.
constexpr Duration kKeysOutlastSilence = 8s;
// By then the uplink's gauge has drained it, or it was a longer path.
constexpr Duration kUnseenQueueLasts = 10s;

// Links that fall due within this of each other share a wake-up.
constexpr Duration kWakeSpacing = 20ms;

}  // namespace

Links::Tie& Links::tie(Peer peer) {
  if (index(peer) >= ties_.size()) ties_.resize(index(peer) + 1);
  return ties_[index(peer)];
}

void Links::want(Instant now, Peer peer) { tie(peer).wanted_until = now + kWantLasts; }

void Links::want_partner(Instant now, Peer peer) { tie(peer).partner_until = now + kWantLasts; }

void Links::shun(Instant now, Peer peer) {
  tie(peer).shunned_until = now + kShunLasts;
  drop(peer);
}

void Links::forget(Peer peer) {
  drop(peer);
  tie(peer) = {};
  std::erase(changes_, peer);
}

bool Links::is_wanted(Instant now, Peer peer) const {
  return index(peer) < ties_.size() && now < ties_[index(peer)].wanted_until && !is_shunned(now, peer);
}

bool Links::is_shunned(Instant now, Peer peer) const {
  return index(peer) < ties_.size() && now < ties_[index(peer)].shunned_until;
}

bool Links::is_partner(Instant now, Peer peer) const {
  return view(peer).up && (now < ties_[index(peer)].partner_until || find(peer)->peer_gossips);
}

std::optional<Address> Links::address(Peer peer) const {
  const Link* link = find(peer);
  return link ? std::optional{link->path.address()} : std::nullopt;
}

Slot Links::reserve_slot() {
  if (free_slots_.empty()) {
    TM_CHECK(channels_.size() <= UINT16_MAX);  // five for each member, and a bounded number of handshakes
    channels_.push_back(nullptr);
    return static_cast<Slot>(channels_.size() - 1);
  }
  const Slot slot = free_slots_.front();
  free_slots_.pop_front();
  return slot;
}

void Links::release_slot(Slot slot) {
  channels_[static_cast<size_t>(slot)] = nullptr;
  free_slots_.push_back(slot);
}

void Links::release(std::unique_ptr<Channel>& channel) {
  if (channel) release_slot(channel->slot);
  channel.reset();
}

bool Links::is_attached(Slot slot) const {
  return static_cast<size_t>(slot) < channels_.size() && channels_[static_cast<size_t>(slot)];
}

void Links::attach(Instant now, Peer peer, const NewSession& fresh) {
  // A peer that shakes hands on an old link has lost its side of it, perhaps to a suspend that moved its
  // clock.
  if (const Link* old = find(peer); old && now > old->keyed_at + kWantLasts && !view(peer).up) drop(peer);
  Tie& own = tie(peer);
  if (!own.link) {
    own.link = std::make_unique<Link>(now, peer, fresh.address, fresh.arrived - fresh.timing.sent_at);
    alarms_.push_back({now, peer});
    next_wake_ = std::min(next_wake_, now + kWakeSpacing);
  }
  Link& link = *own.link;
  if (!own.view.up) link.path = Path{fresh.address};
  release(link.earlier.back());
  std::shift_right(link.earlier.begin(), link.earlier.end(), 1);
  link.earlier.front() = std::move(link.current);
  link.current = std::make_unique<Channel>(Channel{peer, fresh.slot, Session{fresh.keys, fresh.remote_slot}});
  channels_[static_cast<size_t>(fresh.slot)] = link.current.get();
  link.heard_on = nullptr;
  link.keyed_at = now;
  own.view.heard_at = std::max(own.view.heard_at, fresh.arrived);
  own.view.loss_in = last_mile_.loss_of(DelaySample::Direction::in, {});
  take_timing(now, fresh.arrived, peer, fresh.timing);
  probe(peer);
}

void Links::drop(Peer peer) {
  Link* link = find(peer);
  if (!link) return;
  release(link->current);
  for (std::unique_ptr<Channel>& channel : link->earlier) release(channel);
  outbox_.forget(peer);
  std::erase_if(alarms_, [&](const Alarm& alarm) { return alarm.peer == peer; });
  set_up(peer, false);
  tie(peer).link.reset();
  Instant eldest_opened = kNever;
  for (const Alarm& alarm : alarms_)
    eldest_opened = std::min(eldest_opened, find(alarm.peer)->meter.opened_at());
  last_mile_.on_link_closed(eldest_opened);
}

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
  if (!opened->contents.timing.empty()) {
    if (std::exchange(link.heard_on, &channel) != &channel || !own.view.up)
      link.meter.restart_counting_gaps(window);
    link.meter.count_gaps(now, window, last_mile_, own.view);
    take_timing(now, arrived, channel.peer, link.meter.unpack(opened->contents.timing, arrived));
  }
  return Arrival{channel.peer, opened->contents.for_mesh, opened->contents.body};
}

void Links::take_timing(Instant now, Instant arrived, Peer peer, const Timing& timing) {
  Link& link = *find(peer);
  if (timing.answer_now) queue_timing(peer);
  if (!link.meter.add(now, arrived, timing, last_mile_, tie(peer).view)) return;
  link.peer_wants = timing.wanted;
  link.peer_gossips = timing.partner;
  refresh(now, peer);
}

void Links::refresh(Instant now, Peer peer) {
  Tie& own = ties_[index(peer)];
  if (up_.empty()) alone_at_ = now;
  set_up(peer, own.link->meter.read_clock(now, own.view) && now < up_until(own.view));
  if (own.view.up) least_base_rtt_ = std::min(least_base_rtt_, own.view.base_rtt);
}

Duration Links::unseen_queue(Instant now) const {
  if (now > alone_at_ + kUnseenQueueLasts || up_.empty()) return {};
  Duration least = Duration::max();
  for (const Peer peer : up_) least = std::min(least, view(peer).base_rtt);
  return least - least_base_rtt_;
}

void Links::set_up(Peer peer, bool up) {
  if (std::exchange(tie(peer).view.up, up) == up) return;
  if (up) {
    up_.push_back(peer);
  } else {
    std::erase(up_, peer);
  }
  changes_.push_back(peer);
}

bool Links::seal(Instant now, Peer to, ByteView payload, Datagram& out) {
  if (!to_seal_.empty()) fetch_for_sealing();
  Link* link = find(to);
  if (!link) return false;
  link->used_at = now;
  seal(now, to, {.body = payload}, out);
  return true;
}

void Links::seal(Instant now, Peer to, Session::Contents contents, Datagram& out) {
  const Tie& own = ties_[index(to)];
  Link& link = *own.link;
  Timing::Packed packed;
  if (link.is_timing_due(now, contents.body.size()) &&
      contents.body.size() + packed.size() + Session::kOverheadBytes <= kMaxDatagramBytes) {
    Timing timing = link.meter.report(now);
    timing.answer_now = std::exchange(link.must_ask, false);
    if (timing.answer_now && own.view.heard_at >= link.unanswered_since) link.unanswered_since = now;
    timing.answer_now |= link.is_short_of_timings(now);
    timing.wanted = now < std::max(own.wanted_until, link.used_at + kWantLasts);
    timing.partner = now < own.partner_until;
    timing.queues = last_mile_.queues(now, link.keyed_at);
    packed = timing.pack();
    contents.timing = packed;
    link.timed_at = now;
    if (contents.body.size() <= Link::kLightBody) link.lightly_timed_at = now;
    link.must_time = false;
  }
  link.meter.count_sent();
  link.current->session.seal(contents, out);
  out.to = link.path.address();
}

void Links::send(Peer to, const MeshMessage& message) {
  if (find(to)) outbox_.push_pressing({to, encode(message)});
}

void Links::gossip(Peer to, const Bytes& message) {
  if (find(to)) outbox_.push_gossip(to, message);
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
  if (Link* link = find(from)) link->path.handle_reply(address, reply);
}

bool Links::poll_transmit(Instant now, Datagram& out) {
  while (const std::optional<Outbox::Letter> letter = outbox_.pop()) {
    Link& link = *find(letter->to);
    if (letter->body.empty()) {
      link.timing_queued = false;
      if (!link.must_time) continue;  // it has gone with a payload meanwhile
    }
    seal(now, letter->to, {.for_mesh = true, .body = letter->body}, out);
    if (letter->address) out.to = *letter->address;
    if (letter->is_last) drop(letter->to);
    return true;
  }
  return false;
}

void Links::handle_timeout(Instant now) {
  if (now < next_wake_) return;
  next_wake_ = kNever;
  fetch_for_tending(now);
  std::vector<Peer> silent;
  for (Alarm& alarm : alarms_) {
    if (alarm.at <= now) {
      const std::optional<Instant> next = tend(now, alarm.peer);
      if (!next) silent.push_back(alarm.peer);
      alarm.at = next.value_or(kNever);
    }
    next_wake_ = std::min(next_wake_, std::max(alarm.at, now + kWakeSpacing));
  }
  for (const Peer peer : silent) drop(peer);
}

std::optional<Instant> Links::tend(Instant now, Peer peer) {
  const Tie& own = ties_[index(peer)];
  Link& link = *own.link;
  if (now > std::max(own.view.confirmed_at, link.keyed_at) + kKeysOutlastSilence) return std::nullopt;
  refresh(now, peer);
  if (const std::optional<Address> candidate = link.path.unconfirmed(now)) check_path(now, peer, *candidate);
  if (!link.peer_wants &&
      now > std::max({own.wanted_until, link.used_at + kWantLasts, link.keyed_at + kWantLasts / 2})) {
    outbox_.push_pressing({.to = peer, .body = encode(Close{}), .is_last = true});
  } else if (now >= link.question_due(own.view)) {
    link.asked_at = now;
    probe(peer);
  } else if (now >= link.keep_alive_due()) {
    queue_timing(peer);
  }
  if (now >= link.missed_due(own.view)) {
    link.missed_at = now;
    missed_.push_back(peer);
    unanswered_since_ = std::max(unanswered_since_, link.unanswered_since);
  }
  const Instant keep_alive = link.must_time ? kNever : link.keep_alive_due();
  return std::min({link.question_due(own.view), link.missed_due(own.view), keep_alive,
                   now + link.meter.clock().holds_for()});
}

std::optional<Peer> Links::poll_change() {
  if (changes_.empty()) return std::nullopt;
  const Peer peer = changes_.front();
  changes_.pop_front();
  return peer;
}

}  // namespace tidemesh
