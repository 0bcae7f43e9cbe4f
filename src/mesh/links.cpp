#include "mesh/links.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace tidemesh {
namespace {

constexpr Duration kShunLasts = 60s;
// Keys outlast a short cut or pause, after which the link is back in one round trip.
constexpr Duration kKeysOutlastSilence = 8s;
constexpr Duration kSuspectedWithin = 15s;  // by its watchers, if it stays silent
constexpr Duration kSurveyEvery = 200ms;
constexpr Duration kOwnUpEvery = 1s;
// No last mile is as quick as the first. The second allows for Wi-Fi, and is less than most tunnels take.
constexpr Duration kLocalRoundTrip = 1500us;
constexpr Duration kLocalRoundTripIfPrivate = 10ms;

// Beyond its neighbours and a few more, a node has links in case they are needed. Keeping all their clocks
// sharp took a seventh of the datagrams at the start of a call of 600.
constexpr size_t kMostLinksKeptSharp = 32;
// On a thinner line the clocks never grow sharp. Trying took a sixth of a satellite's 128 kbit/s for good.
constexpr Rate kLeastStrengthKeptSharp = Rate::from_kbps(400);
// A small meeting needs less: with this much for each link, trying takes an eighth of the line.
constexpr Rate kStrengthForASharpLink = Rate::from_kbps(20);

// With more, those that only relaying wants doze. Their keep-alives were the largest part of control traffic.
constexpr size_t kMostLinksKeptAwake = 64;
constexpr Duration kMeasuredWithin = 2s;  // a new link's round trip
// An answer may be on its way for this long. Use alone keeps no link: adverts go to all who are linked and
// near, so a gateway never lost one, and had up to 477 among 1,000 members.
constexpr Duration kUseLasts = 200ms;

// Links that fall due within this of each other share a wake-up.
constexpr Duration kWakeSpacing = 20ms;
// Colleagues take streams only from each other. Beyond this round trip they do better as strangers, who have
// other ways.
constexpr Duration kLongestOnSite = 200ms;

}  // namespace

Links::Tie& Links::tie(Peer peer) {
  if (index(peer) >= ties_.size()) ties_.resize(index(peer) + 1);
  return ties_[index(peer)];
}

void Links::want(Instant now, Peer peer) {
  want_loosely(now, peer);
  tie(peer).firm_until = now + kWantLasts;
  if (view(peer).dozes()) probe(peer);
}

Need Links::need_of(Instant now, const Tie& own) const {
  if (now < own.partner_until) return Need::partner;
  if (now >= own.wanted_until) return Need::none;
  const bool may_doze =
      now >= own.firm_until && up_.size() > kMostLinksKeptAwake && now > own.link->keyed_at + kMeasuredWithin;
  return may_doze ? Need::loose : Need::firm;
}

bool Links::may_rest(Instant now, const Tie& own) const {
  // The peer is taken to have about as many links as this node.
  const Rate needed =
      std::min(kStrengthForASharpLink * static_cast<double>(up_.size()), kLeastStrengthKeptSharp);
  const auto is_thin = [&](Rate strength) { return strength > Rate{} && strength < needed; };
  return own.view.dozes() || (up_.size() > kMostLinksKeptSharp && now - kWantLasts > own.link->used_at) ||
         (!own.view.local && (is_thin(own_strength_) || is_thin(own.strength)));
}

void Links::follow_needs(Instant now, Tie& own) {
  own.view.dozed_until = own.link->may_doze() ? kNever : std::min(own.view.dozed_until, now);
}

void Links::want_loosely(Instant now, Peer peer) {
  Tie& own = tie(peer);
  if (now >= std::exchange(own.wanted_until, now + kWantLasts)) own.wanted_since = now;
}

void Links::want_partner(Instant now, Peer peer) { tie(peer).partner_until = now + kWantLasts; }

void Links::expect_on_site(Peer peer, bool expected) {
  tie(peer).expected_on_site = expected;
  if (!expected) tie(peer).on_site_at.reset();
  place(peer);
}

void Links::allow_on_site(Peer peer, const Address& address, Duration within) {
  tie(peer).on_site_at = address;
  tie(peer).on_site_within = within;
  place(peer);
}

void Links::place(Peer peer) {
  Tie& own = ties_[index(peer)];
  own.view.on_site = own.on_site_at && own.view.up && own.on_site_at == address(peer) &&
                     own.view.base_rtt < (own.view.on_site ? kLongestOnSite : own.on_site_within);
  if (!own.view.on_site || own.outsider) {
    std::erase(on_site_, peer);
  } else if (std::ranges::count(on_site_, peer) == 0) {
    on_site_.push_back(peer);
  }
}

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
  return view(peer).up && !is_outsider(peer) &&
         (now < ties_[index(peer)].partner_until || find(peer)->peers_need == Need::partner);
}

bool Links::is_lost(Instant now, Peer peer) const {
  return index(peer) < ties_.size() && !view(peer).up && now < ties_[index(peer)].lost_at + kSuspectedWithin;
}

std::optional<Address> Links::address(Peer peer) const {
  const Link* link = find(peer);
  return link ? std::optional{link->path.address()} : std::nullopt;
}

std::vector<Address> Links::addresses() const {
  std::vector<Address> all;
  for (const Alarm& alarm : alarms_) all.push_back(find(alarm.peer)->path.address());
  return all;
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

bool Links::is_on_site(Slot slot) const {
  return !on_site_.empty() && is_attached(slot) && view(channels_[static_cast<size_t>(slot)]->peer).on_site;
}

void Links::attach(Instant now, Peer peer, const NewSession& fresh) {
  // A peer that shakes hands on an old link has lost its side of it, perhaps to a suspend that moved its
  // clock.
  if (const Link* old = find(peer); old && now > old->keyed_at + kWantLasts && !view(peer).up) drop(peer);
  Tie& own = tie(peer);
  if (!own.link) {
    own.link = std::make_unique<Link>(now, peer, fresh.address, fresh.arrived - fresh.timing.sent_at);
    ++counters_.links_opened;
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
  own.view.persistence_in = last_mile_.persistence_of({});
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
  tie(peer).view.dozed_until = kLongAgo;
  Instant eldest_opened = kNever;
  for (const Alarm& alarm : alarms_) {
    if (!view(alarm.peer).local) eldest_opened = std::min(eldest_opened, find(alarm.peer)->meter.opened_at());
  }
  last_mile_.on_link_closed(eldest_opened);
}

void Links::note_if_lost(Instant now, Tie& own) {
  const Instant lapses_at = up_until(own.view);
  if (!own.view.up || now < lapses_at || own.outsider ||
      std::max(own.wanted_until, own.link->used_at + kWantLasts) <= lapses_at)
    return;
  own.lost_at = now;
  ++lost_;
}

void Links::refresh(Instant now, Peer peer) {
  Tie& own = ties_[index(peer)];
  note_if_lost(now, own);
  const bool was_up = own.view.up;
  set_up(peer, own.link->meter.read_clock(now, own.view) && now < up_until(own.view));
  own.view.local = own.view.on_site ||
                   own.view.base_rtt <
                       (own.link->path.address().is_private() ? kLocalRoundTripIfPrivate : kLocalRoundTrip);
  if (own.view.up != was_up || now >= survey_at_) survey_last_mile(now);
  if (own.view.up && !was_up) shed_surplus(now);
}

void Links::survey_last_mile(Instant now) {
  HiddenQueue::Survey survey;
  for (const Peer peer : up_) {
    if (!view(peer).local && !view(peer).dozes())
      find(peer)->meter.testify(now, last_mile_, view(peer), survey);
  }
  last_mile_.hidden_queue().update(now, survey);
  for (const Peer peer : up_) {
    if (!view(peer).local && !view(peer).dozes()) find(peer)->meter.take_verdict(now, last_mile_);
  }
  // Every moment of a needless charge costs frames.
  const bool charged = last_mile_.hidden_queue().at_most(DelaySample::Direction::in) > Duration{};
  survey_at_ = now + (charged ? kSurveyEvery / 8 : kSurveyEvery);
}

// A clock that runs away from most others is this node's own. That outlasts the links which saw it, since
// those that replace them may open behind a queue, and it ends only when most have seen the clock keep time.
void Links::own_up_to_drift(Instant now) {
  if (now < own_up_at_) return;
  own_up_at_ = now + kOwnUpEvery;
  size_t running = 0, steady = 0, tried = 0;
  double drift = 0;
  for (const Peer peer : up_) {
    const DriftWatch& watch = find(peer)->meter.clock().drift();
    running += watch.runs_away();
    tried += watch.runs_away() || !watch.is_in_doubt();
    steady += watch.keeps_time();
    if (watch.runs_away()) drift = std::max(drift, watch.runaway_drift());
  }
  if (2 * running >= tried && running >= 2) {
    own_runaway_ = Runaway{drift};
  } else if (2 * steady > up_.size()) {
    own_runaway_.reset();
  }
  if (!own_runaway_) return;
  for (const Peer peer : up_) {
    handle(peer, *own_runaway_);
    send(peer, *own_runaway_);
  }
}

void Links::handle(Peer from, const Runaway& runaway) {
  if (Link* link = find(from)) link->meter.allow_for_drift(runaway.drift);
}

void Links::set_up(Peer peer, bool up) {
  const bool was_up = std::exchange(tie(peer).view.up, up);
  place(peer);
  if (up == was_up) return;
  if (up) {
    up_.push_back(peer);
  } else {
    std::erase(up_, peer);
  }
  changes_.push_back(peer);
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
  own_up_to_drift(now);
  shed_surplus(now);
}

std::optional<Instant> Links::tend(Instant now, Peer peer) {
  Tie& own = ties_[index(peer)];
  Link& link = *own.link;
  if (now > std::max(own.view.confirmed_at, link.keyed_at) + kKeysOutlastSilence) {
    note_if_lost(now, own);  // this node was itself paused
    return std::nullopt;
  }
  refresh(now, peer);
  if (const std::optional<Address> candidate = link.path.unconfirmed(now)) check_path(now, peer, *candidate);
  link.resting = may_rest(now, own);
  if (link.peers_need == Need::none &&
      now > std::max({own.wanted_until, link.used_at + kUseLasts, link.keyed_at + kWantLasts / 2})) {
    outbox_.push_pressing({.to = peer, .body = encode(Close{}), .is_last = true});
  } else if (now >= link.question_due(own.view)) {
    link.asked_at = now;
    probe(peer);
  } else if (now >= link.keep_alive_due(own.view)) {
    queue_timing(peer);
  }
  if (now >= link.missed_due(own.view)) {
    link.missed_at = now;
    missed_.push_back(peer);
    unanswered_since_ = std::max(unanswered_since_, link.unanswered_since);
  }
  const Instant keep_alive = link.must_time ? kNever : link.keep_alive_due(own.view);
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
