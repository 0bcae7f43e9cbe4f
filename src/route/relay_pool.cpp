#include "route/relay_pool.h"

#include <bit>
#include <cmath>
#include <map>
#include <utility>

#include "mesh/directory.h"

namespace tidemesh {
namespace {

constexpr Duration kRosterRetry = 150ms;
// A relay that hears of a vacated seat can let that link go. There is no hurry.
constexpr Duration kVacancyTold = 2s;
constexpr Duration kRosterRenewal = 30s;
// Until a newcomer is seated, the distributor sends its copies itself.
constexpr size_t kLongRoster = 64;
constexpr int kSeatsPerWaitingNewcomer = 16;
// Offers come every 100 ms and may wait 30 more. Resting a relay by mistake costs nothing.
constexpr Duration kSilentAfter = 150ms;
constexpr Duration kDeafAfter = 450ms;
// A relay that has said that it is dozing may be this much longer about it, until it is given work.
constexpr Duration kDoze = 300ms;
constexpr Duration kCloggedBeyond = 40ms;
constexpr Duration kOfferLifetime = 600ms;
constexpr Duration kKeepUnchosenFor = 2s;
// A relay's weight falls as this power of its price, which evens out a region's load.
constexpr double kReluctance = 1.3;
// Distributors all hear the same reports a little late, and would swing between relays together. So that
// price is of a relay's usual load, and the latest counts only this much.
constexpr double kQuickReluctance = 3;
constexpr double kOffersInUsualLoad = 25;

// A relay's weight falls by e for each of these that it loses beyond the others.
constexpr float kLossPerE = 0.025f;
// A straggler keeps this share of its weight, and as a hub counts as this much further away.
constexpr double kWeightOfStraggler = 0.02;
constexpr double kMsOfStragglingHub = 15;

// A relay further off is used less, so it counts for less: by e for each of these in its round trip.
constexpr Duration kReach = 32ms;
// A relay that is too clogged to be drawn still counts: it is the first sign of a shortage.
constexpr Duration kOfferCountsFor = 800ms;

// Copies that only public members can send bring trunks, repair, mixes and queues that cannot move either.
constexpr double kLoadWithConfined = 2.1;
constexpr double kMostLoadThatMoves = 0.2;
// However large an uplink claims to be, it counts for no more than this many typical ones, so that a few
// liars cannot outweigh a region.
constexpr double kMostOverTypical = 10;
constexpr double kStepOfBelief = 1.25;  // with each offer: ninefold in a second

constexpr size_t kHubs = 6;
constexpr Duration kHubBeyondNearest = 12ms;
constexpr size_t kFewestRelays = 8;
constexpr size_t kMostRelaysPerCell = 112;
// A larger audience is split by hash into cells, the same at every gateway, which bounds a relay's links.
constexpr size_t kCellSize = 128;
constexpr Duration kLocalBeyondNearest = 7ms;
constexpr Duration kReceiverRelayBeyondNearest = 20ms;
// A receiver further away than that is served by only the strongest few, which bounds everybody's links.
constexpr size_t kRelaysForTheFar = 18;
constexpr Rate kWeakestRelay = Rate::from_kbps(900);
// Offers alone take 60 kbit/s, which a weak source needs for its key frames.
constexpr Rate kWeakestRelayWithCamera = Rate::from_kbps(1800);
// A relay in use counts as this much nearer, so that the choice does not flap.
constexpr Duration kHubLoyalty = 2ms;

constexpr size_t kRelaysAlwaysKept = 14;     // in a cell
constexpr double kSupplyOverDemand = 2;      // prices are next to nothing up to half load
constexpr double kSupplyOverOwnDemand = 25;  // which for a gateway of the daily call is its whole region
constexpr double kRelayLoyalty = 1.3;
constexpr size_t kRelaysForEachRested = 4;

size_t cells_for(size_t receivers) { return std::bit_ceil(divide_up(receivers, kCellSize)); }

float weight_of(const Relay& relay, double load_scale) {
  const double surge = std::clamp(relay.offer.load * load_scale - relay.usual_load, -1.0, 2.0);
  const double dearness = relative_price(std::min(relay.usual_load, 1.5), load_goal());
  return static_cast<float>(relay.offer.capacity.kbps() *
                            std::exp(-kReluctance * dearness - kQuickReluctance * surge));
}

}  // namespace

void Relay::seat(const std::vector<Peer>& subscribers) {
  for (const std::optional<Peer>& seated : seats_) {
    if (seated && !std::ranges::binary_search(subscribers, *seated)) unseat(*seated);
  }
  if (!subscribers.empty()) places_.resize(std::max(places_.size(), index(subscribers.back()) + 1));
  for (const Peer subscriber : subscribers) {
    if (subscriber == peer || places_[index(subscriber)].seat != kNowhere) continue;
    const size_t vacant = std::ranges::find_if(seats_, std::logical_not{}) - seats_.begin();
    if (vacant == kMaxSeats) return;
    seats_.resize(std::max(seats_.size(), vacant + 1));
    seats_[vacant] = subscriber;
    places_[index(subscriber)].seat = static_cast<uint8_t>(vacant);
    ++version_;
    confirmed_ = false;
  }
}

bool Relay::can_put_off(Instant now, const std::vector<Peer>& subscribers) const {
  if (subscribers.size() <= kLongRoster || now >= sent_at_ + kVacancyTold) return false;
  const auto newcomers = std::ranges::count_if(subscribers, [&](Peer each) {
    return each != peer && (index(each) >= places_.size() || places_[index(each)].seat == kNowhere);
  });
  return newcomers * kSeatsPerWaitingNewcomer <= std::ssize(subscribers);
}

void Relay::unseat(Peer subscriber) {
  if (index(subscriber) >= places_.size() || places_[index(subscriber)].seat == kNowhere) return;
  seats_[places_[index(subscriber)].seat].reset();
  places_[index(subscriber)] = {};
  vacated_ = true;
}

void Relay::bar_from(Peer subscriber) {
  if (index(subscriber) >= places_.size()) return;
  places_[index(subscriber)].barred = true;
  places_[index(subscriber)].delay_ms = kNowhere;
}

void Relay::learn(const SeatDelays& report) {
  if (report.version != version_ || report.delays_ms.size() != seats_.size()) return;
  confirmed_ = true;
  for (size_t seat = 0; seat < seats_.size(); ++seat) {
    if (!seats_[seat]) continue;
    Place& place = places_[index(*seats_[seat])];
    if (!place.barred) place.delay_ms = report.delays_ms[seat];
  }
}

std::optional<Roster> Relay::poll_roster(Instant now, const Mesh& mesh) {
  const bool heeded = confirmed_ && has_offer(now);
  const Duration interval = !heeded ? kRosterRetry : vacated_ ? kVacancyTold : kRosterRenewal;
  if (seats_.empty() || now - sent_at_ < interval) return std::nullopt;
  sent_at_ = now;
  vacated_ = false;
  Roster roster{.version = version_};
  for (const std::optional<Peer>& seated : seats_) {
    roster.seats.push_back(seated ? mesh.member(*seated).run : RunTag{});
  }
  return roster;
}

bool Relay::is_alive(Instant now, const LinkView& link) const {
  const Duration doze = offer.dozing ? kDoze : Duration{};
  const Instant awake_from = std::clamp(given_work_at, link.heard_at, link.heard_at + doze);
  return link.up && has_offer(now) && now - awake_from < kSilentAfter &&
         now - link.confirmed_at < kDeafAfter + doze + link.rtt;
}

// It outlasts the loss of the next.
bool Relay::has_offer(Instant now) const {
  return now - offered_at < kOfferLifetime + (offer.dozing ? 2 * kDoze : Duration{});
}

void RelayPool::handle_offer(Instant now, Peer from, const Offer& offer) {
  Relay* relay = relays_.find(from);
  if (!relay) {
    context_.send(from, Roster{});  // an empty roster dismisses it
    return;
  }
  context_.peer_health().hear(now, from, offer.health);
  const bool first = !relay->has_offer(now);
  relay->usual_load +=
      (offer.load * context_.load_scale - relay->usual_load) / (first ? 1 : kOffersInUsualLoad);
  const Rate believed = believed_capacity(*relay, offer.capacity);
  relay->offer = offer;
  relay->offer.capacity = believed;
  relay->offered_at = now;
  relay->given_work_at = kNever;
}

// Load follows capacity, so a relay is believed only a step beyond what it has been seen to carry. It earns
// each step by work of which nothing is known to have gone missing.
Rate RelayPool::believed_capacity(const Relay& relay, Rate claimed) const {
  if (relay.offered_at == kLongAgo)
    return std::min(claimed, std::max(typical_capacity(), context_.uplink.capacity) * kMostOverTypical);
  const bool earned = relay.given_work_at != kNever &&
                      !context_.failures.is_suspected(relay.peer, FailureDetector::Duty::relay);
  return std::min(claimed,
                  std::max(relay.offer.capacity * (earned ? kStepOfBelief : 1), context_.uplink.capacity));
}

void RelayPool::handle_seat_delays(Peer from, const SeatDelays& report) {
  if (Relay* relay = relays_.find(from)) relay->learn(report);
}

void RelayPool::handle_refusal(Peer from, const Refusal& refusal) {
  const std::optional<Peer> peer = context_.mesh.find(refusal.relay);
  if (!peer) return;
  if (Relay* relay = relays_.find(*peer)) relay->bar_from(from);
}

void RelayPool::forget(Peer peer) {
  relays_.erase_if([&](const Relay& relay) { return relay.peer == peer; });
  for (Relay& relay : relays_) relay.unseat(peer);
}

void RelayPool::recruit(Instant now) {
  std::vector<Peer> gateways, receivers;
  for (const StreamRoute& stream : context_.streams) {
    if (stream.subscribers.size() < 2) continue;  // a relay would save nothing
    for (const Subscriber& s : stream.subscribers) (s.terms.trunk ? gateways : receivers).push_back(s.peer);
  }
  sort_unique(gateways);
  sort_unique(receivers);

  std::map<Peer, std::vector<Peer>> rosters;
  if (!gateways.empty()) {
    for (const Peer hub : hubs(gateways)) rosters[hub] = gateways;
  }
  const size_t cells = cells_for(receivers.size());
  const auto cell_of = [&](Peer peer) {
    return static_cast<uint32_t>(context_.mesh.member(peer).run) % cells;
  };
  std::vector<Peer> relays = local_relays(receivers);
  std::ranges::stable_sort(relays, std::greater{},
                           [&](Peer peer) { return context_.mesh.member(peer).strength; });
  for (const Peer receiver : receivers) {
    size_t places = is_local(receiver) ? relays.size() : kRelaysForTheFar;
    for (const Peer relay : relays) {
      if (cell_of(relay) != cell_of(receiver) ||
          !reaches_allow_link(context_.mesh.reach(relay), context_.mesh.reach(receiver)))
        continue;
      rosters[relay].push_back(receiver);
      if (--places == 0) break;
    }
  }

  for (auto& [peer, roster] : rosters) {
    sort_unique(roster);
    Relay& relay = relays_.obtain(peer, peer);
    relay.chosen_at = now;
    if (!relay.can_put_off(now, roster)) relay.seat(roster);
    context_.mesh.want_link(now, peer);
  }
  relays_.erase_if([&](const Relay& relay) { return now - relay.chosen_at > kKeepUnchosenFor; });
}

// It may be slander, by any number of members, so the others must be able to do the work.
void RelayPool::rest_denounced(Instant now) {
  context_.peer_health().lift(PeerMark::denounced);
  if (context_.denounced.empty()) return;
  Rate supply, carried;
  for (const Relay& relay : relays_) {
    if (!relay.has_offer(now) || is_barred(relay.peer)) continue;
    supply = supply + relay.offer.capacity;
    carried = carried + relay.offer.capacity * relay.usual_load;
  }
  Rate forgone;
  size_t rested = 0;
  for (const Peer peer : context_.denounced) {
    const Relay* relay = relays_.find(peer);
    if (!relay || is_barred(peer)) continue;
    const Rate with_it = forgone + relay->offer.capacity;
    if (with_it * kRelaysForEachRested > supply && with_it + carried * kSupplyOverDemand > supply) continue;
    forgone = with_it;
    context_.peer_health().mark({peer, PeerMark::denounced, kNever});
    if (++rested >= relays_.size() / kRelaysForEachRested) return;
  }
}

bool RelayPool::is_local(Peer peer) const {
  return context_.distance(peer) <= context_.nearest() + kReceiverRelayBeyondNearest;
}

bool RelayPool::fit(Peer peer) const {
  const Member& member = context_.mesh.member(peer);
  return context_.mesh.link(peer).up &&
         member.strength >= (member.camera ? kWeakestRelayWithCamera : kWeakestRelay);
}

// The relays between this node and its trunks: its nearest neighbours, and any near trunk. Neighbours share
// their nearest, so in one town with eleven cameras six members once relayed everything.
std::vector<Peer> RelayPool::hubs(const std::vector<Peer>& gateways) const {
  const auto may_serve = [&](Peer peer) {
    return fit(peer) && context_.peer_health().allows(peer, PeerRole::hub);
  };
  std::vector<Peer> hubs;
  for (const Peer peer : context_.mesh.neighbours()) {
    if (may_serve(peer)) hubs.push_back(peer);
  }
  std::ranges::stable_sort(hubs, {}, [&](Peer peer) {
    return context_.distance(peer) + from_ms(kMsOfStragglingHub * context_.peer_health().level(peer)) -
           (relays_.find(peer) ? kHubLoyalty : 0ms);
  });
  hubs.resize(std::min(hubs.size(), kHubs));
  for (const Peer gateway : gateways) {
    const bool near = context_.distance(gateway) <= context_.nearest() + kHubBeyondNearest;
    if (near && may_serve(gateway) && !contains(hubs, gateway)) hubs.push_back(gateway);
  }
  return hubs;
}

// The receivers themselves, for whom a symbol to pass on is also one to keep, and the neighbours in the
// same place. Neighbours next door join them when these are too few.
std::vector<Peer> RelayPool::local_relays(const std::vector<Peer>& receivers) {
  if (receivers.empty()) return {};
  const Duration nearest = context_.nearest();
  const size_t most = kMostRelaysPerCell * divide_up(receivers.size(), kCellSize);

  std::vector<Peer> relays;
  for (const Peer peer : receivers) {
    if (fit(peer) && is_local(peer)) relays.push_back(peer);
  }
  // In an order on which the gateways here agree, so that they share the relays' links.
  std::ranges::sort(relays, std::greater{}, [&](Peer peer) {
    const Member& member = context_.mesh.member(peer);
    return std::tuple{context_.is_near(peer), member.strength, member.run};
  });
  keep_enough(relays, receivers, demand_of_region(receivers.size()) * kSupplyOverDemand);
  relays.resize(std::min(relays.size(), most));
  // Each of those that it takes sends it offers. So one with little to send takes a sample.
  const auto own_run = uint64_t{static_cast<uint32_t>(context_.mesh.self().run)};
  std::ranges::sort(relays, {}, [&](Peer peer) {
    return scramble(own_run << 32 | static_cast<uint32_t>(context_.mesh.member(peer).run));
  });
  Rate own_demand;
  for (const StreamRoute& stream : context_.streams)
    own_demand = own_demand + stream.full_rate() * static_cast<double>(stream.subscribers.size());
  keep_enough(relays, receivers, own_demand * kSupplyOverOwnDemand);

  for (const Peer peer : context_.mesh.neighbours()) {
    const bool needed = relays.size() < std::min(kFewestRelays, receivers.size());
    const bool local = context_.distance(peer) <= nearest + kLocalBeyondNearest;
    if (fit(peer) && (local || needed) && !contains(relays, peer)) relays.push_back(peer);
  }
  return relays;
}

// What its relays carry, or would if every receiver took what this node does.
Rate RelayPool::demand_of_region(size_t receivers) const {
  Rate taken, carried;
  for (const StreamRoute& stream : context_.streams) {
    if (!stream.own()) taken = taken + stream.full_rate();
  }
  for (const Relay& relay : relays_) carried = carried + relay.offer.capacity * relay.usual_load;
  return std::max(carried, taken * static_cast<double>(receivers));
}

// Cuts the list off where it has that much upload. Those who fail or straggle do not count.
void RelayPool::keep_enough(std::vector<Peer>& relays, const std::vector<Peer>& receivers,
                            Rate enough) const {
  const Mesh& mesh = context_.mesh;
  const auto fewest = static_cast<double>(kRelaysAlwaysKept * cells_for(receivers.size()));
  const bool needs_open =
      std::ranges::any_of(receivers, [&](Peer peer) { return mesh.reach(peer) == Reach::symmetric; });

  std::vector<Peer> kept;
  Rate supply;
  double count = 0;
  for (const Peer peer : relays) {
    const Relay* relay = relays_.find(peer);
    const double loyalty = relay ? kRelayLoyalty : 1;
    const bool has_enough = count >= fewest * loyalty && supply >= enough * loyalty;
    if (has_enough && !(needs_open && mesh.reach(peer) == Reach::open)) continue;
    kept.push_back(peer);
    const bool has_offered = relay && relay->offered_at != kLongAgo;
    if ((has_offered && relay->weight == 0) || context_.peer_health().level(peer) > 0) continue;
    supply = supply + (has_offered ? relay->offer.capacity : mesh.member(peer).strength);
    ++count;
  }
  relays = std::move(kept);
}

void RelayPool::review(Instant now) {
  rest_denounced(now);
  double queue_ms = 0, capacity = 0;
  for (Relay& relay : relays_) {
    const LinkView& link = context_.mesh.link(relay.peer);
    const bool alive = relay.is_alive(now, link) && !is_barred(relay.peer);
    const double promptness = std::pow(kWeightOfStraggler, context_.peer_health().level(relay.peer));
    relay.weight = alive ? weight_of(relay, context_.load_scale) *
                               std::exp(-context_.excess_loss(relay.peer) / kLossPerE) *
                               static_cast<float>(promptness)
                         : 0;
    // However small its weight, it would still be drawn for those that no other relay can reach.
    if (relay.offer.queue > 2 * queue_ + kCloggedBeyond) relay.weight = 0;
    relay.hop_ms = static_cast<float>(to_ms(link.rtt / 2));
    if (alive) {
      queue_ms += relay.offer.capacity.kbps() * to_ms(relay.offer.queue);
      capacity += relay.offer.capacity.kbps();
    }
    if (!link.up) continue;
    if (auto roster = relay.poll_roster(now, context_.mesh)) context_.send(relay.peer, std::move(*roster));
  }
  queue_ = from_ms(capacity > 0 ? queue_ms / capacity : 0);
  limit_trials();
}

// Whatever it claims, one that is on trial gets no more work than the relay in the middle. Two on trial must
// not carry a whole frame between them, for then nothing would tell against either.
void RelayPool::limit_trials() {
  const auto on_trial = [&](const Relay& relay) {
    return context_.peer_health().has(relay.peer, PeerMark::on_trial);
  };
  std::optional<float> usual;
  for (Relay& relay : relays_) {
    if (relay.weight == 0 || !on_trial(relay)) continue;
    if (!usual) {
      std::vector<float> weights;
      for (const Relay& other : relays_) {
        if (other.weight > 0 && !on_trial(other)) weights.push_back(other.weight);
      }
      usual = median(std::move(weights)).value_or(relay.weight);
    }
    relay.weight = std::min(relay.weight, *usual);
  }
}

void RelayPool::measure_loads(Instant now) {
  all_ = {measure(now, Reach::cone, &Offer::load).load, measure(now, Reach::cone, &Offer::needed)};
  public_ = {measure(now, Reach::symmetric, &Offer::load).load,
             measure(now, Reach::symmetric, &Offer::needed)};
  // Public uplinks are everybody's favourites, and most of their load will go elsewhere before they fill.
  const double whole = public_.needed.load;
  const double confined = measure(now, Reach::symmetric, &Offer::confined).load * kLoadWithConfined;
  public_.needed.load = std::max(all_.needed.load, std::clamp(confined, whole - kMostLoadThatMoves, whole));
}

const RelayPool::Supply& RelayPool::supply_for(Reach subscriber) const {
  return reaches_allow_link(subscriber, Reach::cone) ? all_ : public_;
}

// Distance is by idle round trips, since a queue on the way is no reason to overlook the relay that has it.
PooledLoad RelayPool::measure(Instant now, Reach subscriber, float Offer::*load) const {
  const Mesh& mesh = context_.mesh;
  const Duration nearest =
      mesh.neighbours().empty() ? Duration{} : mesh.link(mesh.neighbours().front()).base_rtt;
  const Rate most = std::max(typical_capacity() * kMostOverTypical, context_.uplink.capacity);
  std::vector<UplinkReport> reports{
      {context_.uplink.capacity, context_.uplink.*load, context_.uplink.carried}};
  for (const Relay& relay : relays_) {
    if (now - relay.offered_at >= kOfferCountsFor || is_barred(relay.peer) ||
        !reaches_allow_link(subscriber, mesh.reach(relay.peer)))
      continue;
    const double worth =
        std::exp(-std::max(to_ms(mesh.link(relay.peer).base_rtt - nearest), 0.0) / to_ms(kReach));
    reports.push_back({std::min(relay.offer.capacity, most) * worth, relay.offer.*load, relay.offer.carried});
  }
  return pooled(std::move(reports));
}

Rate RelayPool::typical_capacity() const {
  std::vector<Rate> capacities;
  for (const Relay& relay : relays_) {
    if (relay.weight > 0) capacities.push_back(relay.offer.capacity);
  }
  return median(std::move(capacities)).value_or(Rate{});
}

std::optional<Duration> RelayPool::quickest_path(Peer subscriber) const {
  std::optional<float> least_ms;
  for (const Relay& relay : relays_) {
    const std::optional<float> path_ms = relay.weight > 0 ? relay.path_ms(subscriber) : std::nullopt;
    if (path_ms && (!least_ms || *path_ms < *least_ms)) least_ms = path_ms;
  }
  return least_ms ? std::optional{from_ms(*least_ms)} : std::nullopt;
}

float RelayPool::utilisation() const {
  double used = 0, capacity = 0;
  for (const Relay& relay : relays_) {
    if (relay.weight == 0) continue;
    used += relay.offer.capacity.kbps() * relay.offer.utilisation;
    capacity += relay.offer.capacity.kbps();
  }
  return capacity > 0 ? static_cast<float>(used / capacity) : 0;
}

}  // namespace tidemesh
