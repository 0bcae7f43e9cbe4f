#include "route/gateways.h"

#include <cmath>

#include "mesh/directory.h"
#include "route/cheapest.h"

namespace tidemesh {
namespace {

constexpr Duration kAdvertLifetime = 1300ms;  // outlasts one lost advert
// Candidates this close to the best count as equal, so that measuring noise cannot split a region's vote.
constexpr double kEqualWithinMs = 6;
// A straggler loses to any member in the same town, and to a strong one in the next.
constexpr double kMsOfStraggler = 30;
constexpr double kMsPerUnfitness = 1.5;
constexpr double kMsPerLogStrength = 4;
// The time that a few copies of a frame take on its uplink counts as distance too. By weight alone, lines of
// 1.5 Mbit/s became gateways among lines of 10. Half of this was too little, and twice too much.
constexpr double kBurstBytes = 4000;
constexpr Rate kLeastStrength = Rate::from_kbps(100);
constexpr double kMsPerDoublingOfDependents = 0.7;
// A node has no round trip to itself. It ranks itself as a typical one of its nearest neighbours.
constexpr Duration kSelfBeyondNearest = 4ms;
constexpr double kUnfitnessPerLoad = 3;
// A gateway fills its uplink with direct copies by choice, up to about this load. Beyond it, a tenth more is
// enough to lose to a home line in the same town.
constexpr double kFullByChoice = 0.85;
constexpr double kUnfitnessPerOverload = 25;
constexpr double kUnfitnessOfStranger = 2;  // a standby that lacks the stream cannot answer for repair
constexpr double kUnfitnessOfChange = 1.5;
constexpr double kWalledWorth = 0.02;
constexpr double kLeastStrengthToStand = 0.6;  // as a share of the best other candidate's

// Few can reach a member behind a symmetric NAT, so its upload is worth little to a gateway.
Rate strength(const Member& member) {
  return member.strength * (member.reach == Reach::symmetric ? kWalledWorth : 1);
}

double log_strength(const Member& member) { return std::log(std::max(strength(member).kbps(), 1.0)); }

double weigh_remoteness_ms(const Member& member, Duration distance, double straggling) {
  const Duration burst = std::max(member.strength, kLeastStrength).time_for(kBurstBytes);
  return to_ms(distance + burst) + kMsOfStraggler * straggling - kMsPerLogStrength * log_strength(member);
}

// Gumbel noise that everybody draws alike: the highest of these plus log-weights is a weighted choice.
// It hangs on the source, so that its video and its speech share a gateway, and that gateway one link.
double shared_luck(StreamId stream, RunTag candidate) {
  const uint64_t pair =
      uint64_t{static_cast<uint32_t>(run_of(stream))} << 32 | static_cast<uint32_t>(candidate);
  return -std::log(-std::log(to_unit(scramble(pair))));
}

double dearness_of(double load, double relays_load) {
  return kUnfitnessPerOverload * std::max(load - std::max(relays_load, kFullByChoice), 0.0);
}

}  // namespace

Reach usual_reach(const Mesh& mesh, const StreamRoute& stream) {
  const auto behind_symmetric = std::ranges::count(stream.subscribers, Reach::symmetric,
                                                   [&](const Subscriber& s) { return mesh.reach(s.peer); });
  return 2 * behind_symmetric > std::ssize(stream.subscribers) ? Reach::symmetric : Reach::cone;
}

void Gateways::handle_advert(Instant now, Peer from, Advert advert) {
  const Instant until = now + kAdvertLifetime * (advert.steady ? Advert::kSlowerWhenSteady : 1);
  PeerHealth& health = context_.peer_health();
  health.hear(now, from, advert.health);
  health.lift(PeerMark::closed, from);
  if (advert.closed) health.mark({from, PeerMark::closed, until});
  adverts_[from] = {std::move(advert), until};
}

void Gateways::expire(Instant now) {
  std::erase_if(adverts_, [&](const auto& entry) { return now > entry.second.until; });
}

const Advert& Gateways::advert_of(Peer peer) const {
  static const Advert kEmpty;
  const auto heard = adverts_.find(peer);
  return heard == adverts_.end() ? kEmpty : heard->second.advert;
}

std::vector<std::pair<Peer, Quote>> Gateways::advertised(const StreamRoute& stream) const {
  std::vector<std::pair<Peer, Quote>> quotes;
  for (const auto& [peer, heard] : adverts_) {
    const Advert& advert = heard.advert;
    const auto entry = std::ranges::find(advert.streams, stream.id, &Advert::Entry::stream);
    if (entry == advert.streams.end()) continue;
    quotes.emplace_back(peer, Quote{.age = entry->age,
                                    .load = advert.load,
                                    .relays_load = advert.relays_load,
                                    .overhead = entry->overhead,
                                    .gateway = entry->gateway});
  }
  return quotes;
}

// One that has said nothing is a relay like this node.
Quote Gateways::likely_quote(Peer peer) const {
  if (adverts_.contains(peer))
    return {.load = advert_of(peer).load, .relays_load = advert_of(peer).relays_load};
  const Relay* relay = pool_.relays().find(peer);
  const auto around = static_cast<float>(pool_.priced_load_for(Reach::cone));
  return {.load = relay ? static_cast<float>(relay->usual_load) : around, .relays_load = around};
}

double Gateways::remoteness_ms(Peer peer) const {
  return weigh_remoteness_ms(context_.mesh.member(peer), context_.distance(peer),
                             context_.peer_health().level(peer));
}

std::optional<Gateways::Incumbent> Gateways::incumbent(const StreamRoute& stream) const {
  std::optional<Incumbent> best;
  double best_ms = HUGE_VAL;
  for (const auto& [peer, heard] : adverts_) {
    const auto entry = std::ranges::find(heard.advert.streams, stream.id, &Advert::Entry::stream);
    if (entry == heard.advert.streams.end() || !entry->gateway || stream.subscriber(peer) ||
        !may_be(PeerRole::new_upstream, peer, stream.id))
      continue;
    const double ms = to_ms(context_.distance(peer)) + kMsOfStraggler * context_.peer_health().level(peer) -
                      kMsPerDoublingOfDependents * std::log2(1 + entry->dependents);
    if (ms < best_ms) {
      best_ms = ms;
      best = {peer, entry->dependents};
    }
  }
  return best;
}

double Gateways::best_remoteness_ms(const StreamRoute& stream) const {
  double best = HUGE_VAL;
  for (const Peer peer : context_.mesh.neighbours()) {
    if (may_be(PeerRole::heir, peer, stream.id)) best = std::min(best, remoteness_ms(peer));
  }
  return best;
}

double Gateways::unfitness(const StreamRoute& stream, const Member& member, double remoteness,
                           double best_ms) const {
  const double excess_ms = std::max(0.0, remoteness - best_ms - kEqualWithinMs);
  return (context_.tuning.delay_aware ? excess_ms / kMsPerUnfitness : 0) - log_strength(member) -
         shared_luck(stream.id, member.run);
}

// Only by what all of its neighbours hear, so that they agree.
std::optional<double> Gateways::unfitness(const StreamRoute& stream, Peer peer, double best_ms) const {
  if (peer == stream.source || !may_be(PeerRole::heir, peer, stream.id)) return std::nullopt;
  return unfitness(stream, context_.mesh.member(peer), remoteness_ms(peer), best_ms) +
         dearness_of(advert_of(peer).load, advert_of(peer).relays_load);
}

std::optional<Peer> Gateways::nominee(const StreamRoute& stream) const {
  const Mesh& mesh = context_.mesh;
  const double own_ms = weigh_remoteness_ms(mesh.self(), context_.nearest() + kSelfBeyondNearest,
                                            context_.peer_health().own_level());
  const double best_ms = std::min(best_remoteness_ms(stream), own_ms);
  const auto score = [&](Peer peer) { return unfitness(stream, peer, best_ms); };
  const std::optional<Peer> best = cheapest(mesh.neighbours(), score);
  // A much weaker node would be alone in choosing itself, because it cannot see its own last mile.
  if (!best || strength(mesh.self()) < strength(mesh.member(*best)) * kLeastStrengthToStand ||
      context_.closed())
    return best;
  const double dearness = dearness_of(context_.priced_load(), pool_.priced_load_for(Reach::cone));
  return unfitness(stream, mesh.self(), own_ms, best_ms) + dearness < score(*best) ? std::nullopt : best;
}

// What a peer would take on if this node died, besides the stream in question.
double Gateways::pledged_load(const StreamRoute& stream, Peer peer) const {
  Rate pledged;
  for (const StreamRoute& other : context_.streams) {
    if (other.standby != peer || other.source == stream.source || !other.on_trunk()) continue;
    pledged = pledged + other.rate * static_cast<double>(other.subscribers.size());
  }
  return pledged / std::max(context_.mesh.member(peer).strength, Rate::from_kbps(1));
}

std::optional<Peer> Gateways::standby_for(const StreamRoute& stream) const {
  const Reach audience = usual_reach(context_.mesh, stream);
  const double best_ms = best_remoteness_ms(stream);
  return cheapest(context_.mesh.neighbours(), [&](Peer peer) -> std::optional<double> {
    const std::optional<double> score = unfitness(stream, peer, best_ms);
    if (!score || !reaches_allow_link(audience, context_.mesh.reach(peer))) return std::nullopt;
    return *score + kUnfitnessPerLoad * (advert_of(peer).demand + pledged_load(stream, peer)) +
           (stream.subscriber(peer) ? 0 : kUnfitnessOfStranger) +
           (stream.standby == peer ? 0 : kUnfitnessOfChange);
  });
}

}  // namespace tidemesh
