#include "relay/distributor.h"

#include <cmath>

#include "wire/session.h"

namespace tidemesh {
namespace {

// Of a frame that trickles in: its last two, and a spare.
constexpr size_t kSymbolsAtOnce = 3;
// Slack counts for only part of its length, so that near streams do not wait long behind far ones. The daily
// call is indifferent to it; with scarce upload it served 92.9% of pairs, against 91.3% at full weight.
constexpr double kSlackWeight = 0.3;
// Speech goes before video with up to this much less slack, which is all video but the hopeless.
constexpr Duration kSpeechLead = 100ms;
// What many wait for goes before what one does. Otherwise a late push brings a request from each of them,
// and the answers make the next push later still.
constexpr Duration kGroupLead = 90ms;
// Under a short deadline, lone viewers take trunks of their own. So at a source, a gateway that many depend
// on goes first. At 110 ms that served 7 to 16 points more of the pairs, and at 150 ms it gained nothing.
constexpr Duration kCrowdLead = 20ms;
constexpr uint16_t kCrowd = 8;
constexpr Duration kShortDeadline = 130ms;
// Whoever asks is already behind.
constexpr Duration kRepairLead = 20ms;
// An answer with little time left goes even before groups, unless the uplink is full. A last request can fall
// on the next frame's burst every time, and then its answer always expired in the queue. So does any answer
// to a trunk: at a busy anchor, a whole region's waited 30 ms.
constexpr Duration kUrgentLead = kGroupLead + kRepairLead;
constexpr Duration kUrgentWithin = 20ms;
constexpr double kUrgentBelow = 0.8;
// A symbol that was due this shortly before a request left has probably crossed it.
constexpr Duration kCrossingMargin = 2ms;
// Most parity is never needed, so in a rush a viewer's waits for symbols that are.
constexpr Duration kParityLag = 8ms;
// A gateway's waits only for this much. On a phone that is all of the next frame, which it used to make late.
constexpr double kTrunkParityLagBytes = 15'000;
// A bridge has no relays to turn to. Its queue makes frames late, which calls for parity, which adds to the
// queue.
constexpr Duration kBridgeParityBelow = 4ms;
// In deadlines. Behind a queue that stands, frames are late and not lost. Their viewers ask for more spares
// all the same, and with many behind a gateway no price outweighs that, so the queue would never drain.
constexpr double kQueueStandsAfter = 0.5;
// Under this it is a burst that will drain, such as a key frame or a failover, and needs its spares.
constexpr double kFullAbove = 0.8;
// A frame with no new symbol for this long has lost one.
constexpr Duration kStalledAfter = 8ms;
// Behind this backlog most requests are for symbols that are only late, and answers make the next ones later:
// after a failover they filled an uplink for a second. So a relayed viewer's goes unanswered while it has
// time to be repeated.
constexpr Duration kCloggedAbove = 10ms;
constexpr size_t kMaxHeldAsks = 64;
// However much is asked, one frame costs its subscribers' worth of copies, and a few more, at most.
constexpr size_t kExtraRepairCopies = 64;
constexpr size_t kRoomForHeader = 50;  // of a record, so that writing it allocates once
// Requests come in rushes, which the price does not show yet. So that grows by e with each of these in the
// backlog, in deadlines.
constexpr double kBacklogPerE = 0.05;
// An answer, or a symbol that is still awaited, is this much likelier to be lost or late than another.
constexpr double kLateLoss = 2;

Duration lag_of(Parcel::Purpose purpose, Duration onward) {
  return purpose == Parcel::Purpose::parity && onward == Duration{} ? kParityLag : Duration{};
}

Recourse recourse_of(const Subscriber& subscriber, Duration due) {
  const Subscribe& terms = subscriber.terms;
  // A host gives its guests' last hop both as its onward time and within its clock's doubt. Counted twice, it
  // seems to leave no time to ask, and doubles the parity of the whole meeting.
  const bool doubt_holds_onward = terms.dependents == 1 && terms.clock_doubt >= terms.onward;
  return {.due = due,
          .first_ask = terms.first_ask,
          .last_ask = terms.last_ask,
          .round_trip = subscriber.round_trip(),
          .onward = doubt_holds_onward ? Duration{} : terms.onward,
          .loss = subscriber.loss,
          .persistence = terms.persistence,
          .clock_doubt = terms.clock_doubt};
}

// How many copies of a symbol count against the camera's rate. Those sent by choice give way to relays, so
// they count for one at most. A trunk counts with the parity that it should have, or a weak source would fill
// its uplink and go without: 6 to 12% missed.
double copies_in_price(const StreamRoute& route, const Spreader::Plan& plan) {
  // Any trunk of a proxy but the first can be moved to another gateway, and is no reason to cut a rate.
  if (!route.own() && !route.bridged_here()) return kTrunkCopies;
  double forced = 0, chosen = 0;
  for (const Spreader::Send& send : plan.sends) {
    const double copies = send.neediest->terms.trunk && !route.bridges_to(*send.neediest) ? kTrunkCopies : 1;
    if (send.seats.empty() && send.neediest->direct) {
      chosen = std::max(chosen, copies);
    } else {
      forced += copies;
    }
  }
  return std::max(forced, chosen);
}

SharedBytes forward_record(const Forward& order, const Bytes& symbol_record) {
  Bytes record;
  record.reserve(kRoomForHeader + symbol_record.size());
  Writer out{record};
  write_forward_header(out, order);
  out.bytes(symbol_record);
  return share(std::move(record));
}

}  // namespace

Distributor::Distributor(const DeliveryContext& context, Router& router, Mixer& mixer)
    : context_(context), router_(router), mixer_(mixer), random_(context.seed + 1) {}

void Distributor::push_symbol(Instant now, const StreamRoute& route, FrameSlot& slot, Symbol symbol) {
  // With its coefficients spelt out it would leave no room for seats. finish_frame() makes up for it.
  if (route.subscribers.empty() || !symbol.seed || !may_send(now, slot)) return;

  symbol.distributor = {};
  Bytes record;
  record.reserve(kRoomForHeader + symbol.payload.size());
  Writer out{record};
  write_symbol_header(out, symbol);
  out.bytes(symbol.payload);

  address_all(route, slot);
  push(now, route, slot, {share(std::move(record)), symbol.generation, Parcel::Purpose::needed});
  ++slot.pushed[symbol.generation];
}

void Distributor::finish_frame(Instant now, const StreamRoute& route, FrameSlot& slot) {
  mixer_.add(now, slot);
  Assembly& assembly = *slot.assembly;
  for (size_t generation = 0; generation < assembly.layout().generations && !route.subscribers.empty();
       ++generation) {
    const bool untouched = slot.pushed[generation] == 0;
    address_all(route, slot);
    for (uint8_t& place = slot.pushed[generation]; place < assembly.generation(generation).size(); ++place) {
      const SharedBytes record = untouched ? assembly.plain_symbol(generation, place)
                                           : assembly.fresh_symbol(generation, false, random_);
      push(now, route, slot, {record, generation, Parcel::Purpose::needed});
    }
    push_parity(now, route, slot, generation);
  }
  push_over_lan(now, route, slot);
  for (const auto& [peer, ask] : std::exchange(slot.held_asks, {})) repair(now, peer, route, slot, ask);
}

void Distributor::push_over_lan(Instant now, const StreamRoute& route, FrameSlot& slot) {
  Assembly& assembly = *slot.assembly;
  for (size_t generation = 0; generation < assembly.layout().generations && !route.lan_subscribers.empty();
       ++generation) {
    for (uint8_t place = 0; place < assembly.generation(generation).size(); ++place) {
      const SharedBytes record = assembly.plain_symbol(generation, place);
      for (const LanSubscriber& to : route.lan_subscribers) {
        if (assembly.header().layer >= to.layers) continue;
        context_.uplink.send(now, {to.peer, Parcel::Purpose::needed, now, last_playable(slot), record});
      }
    }
  }
}

void Distributor::push_parity(Instant now, const StreamRoute& route, FrameSlot& slot, size_t generation) {
  Assembly& assembly = *slot.assembly;
  const size_t size = assembly.generation(generation).size();

  const bool flows = flow_.carries(route, slot);
  spares_.clear();
  for (const Subscriber& subscriber : route.subscribers) {
    if (flows && flow_.reaches(subscriber.peer)) {
      spares_.push_back(0);
      continue;
    }
    const Ledger::Outlook sent = slot.ledger.outlook(subscriber.peer, generation);
    const bool may_have_spares = sent.symbols > 0 && has_room_for_spares(now, route, subscriber);
    spares_.push_back(
        may_have_spares ? afford(now, route, slot, subscriber, spares_for(now, slot, subscriber, sent)) : 0);
  }

  for (size_t spare = 0;; ++spare) {
    addressees_.clear();
    for (size_t at = 0; at < spares_.size(); ++at) {
      if (spares_[at] > spare) addressees_.push_back(&route.subscribers[at]);
    }
    if (addressees_.empty()) return;
    const SharedBytes record = context_.tuning.recode || route.own()
                                   ? assembly.fresh_symbol(generation, false, random_)
                                   : assembly.plain_symbol(generation, static_cast<uint8_t>(spare % size));
    push(now, route, slot, {record, generation, Parcel::Purpose::parity});
  }
}

bool Distributor::has_room_for_spares(Instant now, const StreamRoute& route,
                                      const Subscriber& subscriber) const {
  const bool crowded_bridge = route.bridges_to(subscriber) && context_.uplink.backlog() > kBridgeParityBelow;
  const bool overfull = context_.uplink.busy_for(now) > context_.deadline * kQueueStandsAfter &&
                        context_.uplink.state().utilisation > kFullAbove;
  return !crowded_bridge && !overfull;
}

// As many of these spares as the subscriber's downlink has room for.
size_t Distributor::afford(Instant now, const StreamRoute& route, const FrameSlot& slot,
                           const Subscriber& subscriber, size_t spares) {
  if (spares == 0) return 0;
  const size_t packet_bytes = slot.assembly->layout().symbol_bytes + kSymbolOverheadBytes;
  return router_.spares_of(route.id, subscriber).take(now, spares, packet_bytes);
}

size_t Distributor::spares_for(Instant now, const FrameSlot& slot, const Subscriber& subscriber,
                               const Ledger::Outlook& sent) const {
  const Subscribe& terms = subscriber.terms;
  if (context_.tuning.last_hop_spares && !terms.trunk) return *context_.tuning.last_hop_spares;
  Recourse recourse = recourse_of(subscriber, sent.last - slot.sent_at);
  if (slot.assembly->layout().symbols <= kMaxMixedSymbols) recourse.mixes_within = terms.guarded_within;
  return repair_symbols({.symbols = static_cast<double>(sent.symbols),
                         .paths = static_cast<double>(sent.paths),
                         .loss = sent.loss,
                         .persistence = terms.persistence,
                         .second_path = !subscriber.direct || subscriber.paths != Paths::one},
                        worth_of(now, recourse, slot, subscriber));
}

// The harm of a shortfall to all that depend on the subscriber, over the cost of one of this frame's symbols.
double Distributor::worth_of(Instant now, const Recourse& recourse, const FrameSlot& slot,
                             const Subscriber& subscriber) const {
  const FrameHeader& header = slot.assembly->header();
  return Redundancy{usable(context_.deadline)}.harm_of_shortfall(recourse) *
         importance_of(header.key, header.layer) * subscriber.total_loss_weight() *
         subscriber.spares.discount(now) /
         (subscriber.symbol_price * size_in_symbols(slot.assembly->layout().symbol_bytes));
}

void Distributor::address_all(const StreamRoute& route, const FrameSlot& slot) {
  const uint8_t layer = slot.assembly->header().layer;
  const bool flows = flow_.carries(route, slot);
  addressees_.clear();
  for (const Subscriber& subscriber : route.subscribers) {
    if (subscriber.takes(layer) && !(flows && flow_.reaches(subscriber.peer)))
      addressees_.push_back(&subscriber);
  }
}

void Distributor::push(Instant now, const StreamRoute& route, FrameSlot& slot, const Outgoing& symbol) {
  const auto& [record, generation, purpose] = symbol;
  if (purpose == Parcel::Purpose::needed && flow_.carries(route, slot))
    flow_.send(now, route, slot, *record, generation);
  const Instant due = last_playable(slot);
  const size_t packet_bytes = record->size() + kPacketOverheadBytes;
  // A thumbnail keeps its rate, as speech does, and so says nothing of the rate that cameras could have.
  const Rate adapting = track_of(route.id) == Track::video ? route.following : Rate{};
  const Spreader::Job job{
      .stream = route.id,
      .frame_bytes = packet_bytes * (slot.trickles ? kSymbolsAtOnce : slot.assembly->layout().symbols),
      .packet_bytes = packet_bytes,
      .parity = purpose == Parcel::Purpose::parity,
      .lateness = now - slot.sent_at - route.age,
      .backlog = context_.uplink.backlog(),
      .importance = importance_of(slot.assembly->header().key, slot.assembly->header().layer)};
  const Spreader::Plan& plan = router_.spreader().plan(now, job, addressees_, slot.spread);
  for (const auto& [subscriber, first_hop, after, loss] : plan.arrivals) {
    slot.ledger.add({subscriber->peer, first_hop, static_cast<uint8_t>(generation), loss, now + after});
  }
  if (!job.parity) router_.copies_of(route.id).add(packet_bytes, copies_in_price(route, plan));
  for (const Spreader::Send& send : plan.sends) {
    const Duration onward = send.neediest->terms.onward;
    Parcel parcel{send.to, purpose,
                  leave_by(now, due, send.path, onward, track_of(route.id)) + lag_of(purpose, onward), due,
                  record};
    if (send.seats.empty()) {
      parcel.expires -= send.path;
    } else {
      const ByteView seats{send.seats.data(), send.seats.size()};
      parcel.record = forward_record({due - now, onward, job.parity, seats, adapting}, *record);
    }
    if (!send.seats.empty() || send.neediest->terms.trunk) parcel.leave_by -= kGroupLead;
    if (route.own() && context_.deadline <= kShortDeadline && send.neediest->terms.dependents >= kCrowd)
      parcel.leave_by -= kCrowdLead;
    if (job.parity && onward > Duration{})
      parcel.leave_by += context_.uplink.capacity().time_for(kTrunkParityLagBytes);
    context_.uplink.carry(adapting, packet_bytes);
    context_.uplink.send(now, std::move(parcel));
  }
}

void Distributor::forward(Instant now, Instant arrived, Peer distributor, const Forward& order) {
  const Mesh& mesh = context_.mesh;
  const SharedBytes record = share(relayed_record(order, mesh.member(distributor).run));
  const RelayDuty::Work work =
      router_.duty().take_work(now, distributor, order.seats, record->size() + kPacketOverheadBytes);
  const Instant due =
      arrived - mesh.link(distributor).base_rtt / 2 + std::min(order.time_left, context_.deadline);
  if (work.beyond_share && now + context_.uplink.backlog() > due) {
    context_.counters.expired_symbols += work.to.size();
    return;
  }
  const Parcel::Purpose purpose = order.parity ? Parcel::Purpose::parity : Parcel::Purpose::needed;
  const Track track = track_of(order.symbol.frame.stream);
  const Duration onward = std::min(order.onward, context_.deadline);
  const Duration lag = lag_of(purpose, onward) + (work.beyond_share ? kSpeechLead + context_.deadline : 0ms);
  context_.uplink.carry(order.following, record->size() * work.to.size());
  for (const Peer seat : work.to) {
    const Duration path = mesh.link(seat).base_rtt / 2;
    context_.uplink.send(now,
                         {seat, purpose, leave_by(now, due, path, onward, track) + lag, due - path, record});
  }
}

// Symbols go on before their frame can be checked, unless there is reason to doubt them.
bool Distributor::may_send(Instant now, const FrameSlot& slot) const {
  return slot.done || (slot.rivals.empty() && !router_.trust().wary(now));
}

// No receiver plays a frame in the margin before its deadline.
Instant Distributor::last_playable(const FrameSlot& slot) const {
  return slot.sent_at + usable(context_.deadline);
}

// Early enough to cross the path, be repaired once over it, and still go on from there.
Instant Distributor::leave_by(Instant now, Instant due, Duration path, Duration onward, Track track) const {
  if (!context_.tuning.least_slack_first) return due;
  return now + from_ms(kSlackWeight * to_ms(due - now - 3 * path - onward)) -
         (track == Track::speech ? kSpeechLead : Duration{});
}

void Distributor::handle_ask(Instant now, Peer from, const StreamRoute& route, FrameSlot& slot,
                             const Ask& ask) {
  const Subscriber* subscriber = route.subscriber(from);
  if (slot.done) {
    const bool can_wait =
        !ask.last && !(subscriber && (subscriber->direct || subscriber->terms.dependents > 1));
    if (slot.assembly) flow_.handle_ask(now, from, route, slot);
    if (slot.assembly && !(can_wait && context_.uplink.backlog() > kCloggedAbove))
      repair(now, from, route, slot, ask);
  } else if (contains(route.lan_subscribers, from, &LanSubscriber::peer)) {
    return;  // it gets the frame as soon as this node has it
  } else if (!subscriber && slot.held_asks.size() < kMaxHeldAsks) {
    // A subscriber gets all that this node gets, unasked. Anybody else has to be remembered.
    slot.held_asks.emplace_back(from, ask);
  } else if (slot.assembly && context_.tuning.recode) {
    // The frame has stalled here too, but what has come of it may be just what the asker lacks.
    if (now - slot.symbol_at > kStalledAfter) repair(now, from, route, slot, ask);
  }
}

void Distributor::catch_up(Instant now, const Subscriber& subscriber, const StreamRoute& route,
                           StreamFrames& frames) {
  for (FrameSlot& slot : frames.slots) {
    if (slot.number >= subscriber.terms.resume_at && slot.assembly &&
        subscriber.takes(slot.assembly->header().layer)) {
      repair(now, subscriber.peer, route, slot, {route.id, slot.number});
    }
  }
}

// As many as this node's rank exceeds the asker's, less those that had yet to arrive when the request left.
// With little time to ask again, they may be worth spares of their own.
size_t Distributor::symbols_owed(Instant now, const StreamRoute& route, const FrameSlot& slot, Peer to,
                                 size_t generation, const Ask& ask) {
  const size_t rank = slot.assembly->generation(generation).rank();
  size_t wanted = rank - std::min(rank, ask.rank_of(generation));
  // In a queue, symbols leave later than was planned, and sending them again would only lengthen it.
  const Duration backlog = context_.uplink.backlog();
  const Instant asked_at = now - context_.mesh.link(to).rtt / 2 - backlog;
  const Ledger::Outlook coming =
      slot.ledger.outlook(to, generation, asked_at - (ask.last ? Duration{} : kCrossingMargin));
  const Subscriber* subscriber = route.subscriber(to);
  if (subscriber && has_room_for_spares(now, route, *subscriber) &&
      wanted > (ask.last ? 0 : coming.symbols)) {
    Recourse recourse = recourse_of(*subscriber, now + subscriber->hop - slot.sent_at);
    if (ask.last) recourse.last_ask = {};
    const double crowding = std::exp(to_ms(backlog) / (kBacklogPerE * to_ms(context_.deadline)));
    const size_t spares = repair_symbols({.symbols = static_cast<double>(wanted),
                                          .loss = std::max(coming.loss, subscriber->loss) * kLateLoss,
                                          .persistence = subscriber->terms.persistence},
                                         worth_of(now, recourse, slot, *subscriber) / crowding);
    wanted += afford(now, route, slot, *subscriber, spares);
  }
  return wanted - std::min(wanted, coming.symbols);
}

void Distributor::repair(Instant now, Peer to, const StreamRoute& route, FrameSlot& slot, const Ask& ask) {
  if (!may_send(now, slot)) return;
  Assembly& assembly = *slot.assembly;
  const Subscriber* subscriber = route.subscriber(to);
  const LinkView& link = context_.mesh.link(to);
  const Duration path = link.base_rtt / 2;
  const Instant due = last_playable(slot);
  const Duration onward = subscriber ? subscriber->terms.onward : Duration{};
  const bool for_a_trunk = subscriber && subscriber->terms.trunk;
  const bool urgent = for_a_trunk || (due - now - path - onward < kUrgentWithin &&
                                      context_.uplink.state().utilisation < kUrgentBelow);
  const Instant by =
      leave_by(now, due, path, onward, track_of(route.id)) - (urgent ? kUrgentLead : kRepairLead);
  const size_t most = assembly.layout().symbols * (route.subscribers.size() + kExtraRepairCopies);

  for (size_t at = 0; at < assembly.layout().generations; ++at) {
    const size_t count = symbols_owed(now, route, slot, to, at, ask);
    for (size_t sent = 0; sent < count && slot.repairs_sent < most; ++sent, ++slot.repairs_sent) {
      context_.uplink.send(
          now, {to, Parcel::Purpose::repair, by, due - path, assembly.fresh_symbol(at, true, random_)});
      slot.ledger.add({to, to, static_cast<uint8_t>(at), link.loss_out, now + link.way_out()});
    }
  }
}

}  // namespace tidemesh
