#include "route/path_choice.h"

#include <utility>

#include "route/cheapest.h"
#include "route/detours.h"
#include "route/quotes.h"

namespace tidemesh {
namespace {

// Prices are for a copy of this.
constexpr Rate kUsualCamera = Rate::from_kbps(450);
// What relays and queues typically add to the last hop.
constexpr Duration kLastHopExtra = 10ms;
// Speech goes round a straggler as if it were this much further. Pictures would fill the others if they did.
constexpr double kMsHeldByStraggler = 30;
constexpr double kStallsOfStraggler = 0.05;
// A new link costs handshakes and keep-alives, here and at the gateway's relays.
constexpr double kCostOfNewLink = 0.03;
// Each answer to a renewal brings fresh quotes, and this is a little less than the time between two.
constexpr Duration kBetweenLooks = 400ms;
// A trunk crosses the fewest queues, so under a shared one it is everybody's best path, and adds the most to
// it.
constexpr double kTrunksUntilScarcity = 0.3;
// Another's trunk is paid for whether this viewer joins it or not. Charged half of that, two lone viewers
// never merged. With these, the trunks that a cut leaves are gone in 10 s, and not in 18.
constexpr double kSunkShare = 0.75;
constexpr double kEagernessToMerge = 2;
// Time for a link to open through two NATs.
constexpr Duration kPlanLasts = 1500ms;
// Reports show the effect of a move by then.
constexpr Duration kLeastStay = 900ms;
// No move mends a stall at either end, and a trunk would only load a source that is short already.
constexpr Duration kStayWhenLateAnyway = 8s;
constexpr uint16_t kManyDependents = 8;
// By then a stream's age is that of its new path.
constexpr Duration kAgeSettles = 1s;
// Between a typical frame and a slow one. A path's cost allows for this much.
constexpr Duration kUsualScatter = 10ms;
// What a viewer takes off the deadline for lopsided last miles.
constexpr double kNearMissMs = 5;
// A newcomer's. Trunks are seldom given up, and those that were opened for it tripled a call's number for
// good.
constexpr Duration kFirstDoubtPasses = 10s;
// More than a hop within a town. With no limit, neighbouring anchors each took every stream from its source,
// and limits/rationed lost 7% more of its frames.
constexpr Duration kLongDetour = 25ms;

// A viewer that is unsure of its clock, or whose frames scatter widely, misses them on a path that would do
// for others.
Duration time_in_hand(Instant now, const StreamRoute& stream, const Move& move) {
  const bool may_pass = move.trunk && now - kFirstDoubtPasses < stream.first_symbol_at;
  const Duration doubt = may_pass ? Duration{} : stream.uncertainty;
  return std::max(doubt - SourceClock::kUsualMargin, Duration{}) +
         std::max(stream.overdue - stream.age - kUsualScatter, Duration{});
}

// Of the subscriber in the middle.
Duration typical_onward(const StreamRoute& stream) {
  return stream.subscribers.empty() ? Duration{} : stream.subscribers[stream.subscribers.size() / 2].hop;
}

// A frame that comes after its deadline is not timed, so only the upstream's word then shows its age.
bool is_missed(Instant now, const StreamRoute& stream, Duration deadline) {
  return now - stream.upstream->live_since > kAgeSettles &&
         std::max(stream.overdue, stream.age) + stream.uncertainty > deadline;
}

// A quote leaves out what slow relays and jitter add, which can be as much again. So a viewer that is missing
// frames goes by when they really come. Any other would only trade one flattering quote for the next.
Duration arrival_if_missed(Instant now, const StreamRoute& stream, Duration deadline) {
  return is_missed(now, stream, deadline) ? stream.age + typical_onward(stream) : Duration{};
}

// While a camera's routes are forming, quotes say too little to hurry by.
bool leaves_lone_trunk(Instant now, const StreamRoute& stream, const Move& move) {
  return stream.on_trunk() && stream.subscribers.empty() && !move.trunk &&
         now - stream.upstream->since > 2 * kAgeSettles;
}

// So long that this node could not pass the stream on in time to those who are near where it came from.
bool is_long_way_round(const RouteContext& context, const StreamRoute& stream) {
  const std::optional<Duration> direct = context.mesh.likely_rtt(*stream.source);
  const Duration length = context.length_through(*stream.upstream);
  return direct && length > *direct / 2 + kLongDetour && length > context.deadline / 2;
}

// One on this node's line alone is in each path's round trip already, and others have room for its moves.
Duration queue_at_all(const RouteContext& context) {
  return from_ms(to_ms(context.governor().shared_queue()) * context.governor().scarcity());
}

// A viewer drops frames a little before the deadline, but such near misses must wait while moves are scarce.
Duration age_that_is_missed(const RouteContext& context) {
  return context.deadline - from_ms(kNearMissMs * (1 - context.governor().scarcity()));
}

// A guest's streams begin anew at each of its moves, and their first quotes rest on no frame. No peer has
// them sooner than the way from their host allows.
Duration believable_age(const Mesh& mesh, const StreamRoute& stream, const Move& move) {
  const std::optional<Quote>& entry = stream.upstream->feed.entry;
  const std::optional<Duration> to_peer = mesh.likely_rtt(move.peer),
                                to_host = mesh.likely_rtt(*stream.source);
  if (!stream.guest || !entry || !to_peer || !to_host) return move.quote.age;
  return std::max(move.quote.age, entry->age - kLastHopExtra + std::chrono::abs(*to_peer - *to_host) / 2);
}

// Whoever passes speech on, or brings a picture to many by way of another region. One bad moment at a source
// sends gateways behind each other, and nothing that holds lone viewers back must keep them there.
bool may_always_shorten(const RouteContext& context, const StreamRoute& stream) {
  if (!is_picture(stream.id)) return !stream.subscribers.empty();
  return stream.dependents() > kManyDependents && !stream.on_trunk() &&
         !context.is_near(stream.upstream->peer);
}

double copies_of(const StreamRoute& stream, const Move& move) {
  return stream.full_rate() / kUsualCamera * (move.trunk ? kCopiesForTrunk : 1);
}

}  // namespace

void PathChoice::plan(Instant now, StreamRoute& stream) {
  if (stream.planned || (stream.upstream->limit > 0 && now - stream.upstream->since < kLeastStay) ||
      stream.handover != Handover::none)
    return;
  if (now - stream.planned_at < kBetweenLooks) return;
  stream.planned_at = now;
  const bool late_anyway = context_.is_late_anyway(stream);
  const bool may_shorten = may_always_shorten(context_, stream);
  if (late_anyway && is_picture(stream.id) && !may_shorten &&
      now - stream.upstream->since < kStayWhenLateAnyway)
    return;
  const Cause cause = !late_anyway && is_singled_out(now, stream) ? Cause::escape : Cause::move;
  const bool has_room =
      cause == Cause::escape || stream.on_trunk() || context_.governor().scarcity() <= kTrunksUntilScarcity;
  const bool may_add_trunk = (has_room && !late_anyway) || may_shorten;
  const std::optional<Move> best = cheapest(candidates(stream), [&](const Move& move) -> std::optional<Cost> {
    if (move.trunk && !may_add_trunk) return std::nullopt;
    const Comparison paths = compare(now, stream, move);
    return cost_of(paths.other, context_.deadline) - cost_of(paths.present, context_.deadline);
  });
  const Comparison paths = best ? compare(now, stream, *best) : Comparison{};
  const double chance = chance_of_moving(paths.present, paths.other, context_.deadline);
  const bool merges = best && leaves_lone_trunk(now, stream, *best);
  if (!context_.random.chance(chance * (merges ? kEagernessToMerge : 1))) return;
  const bool is_vital = chance >= 1 && context_.governor().scarcity() == 0;
  std::optional<Grant> grant =
      context_.governor().ask(now, is_vital ? Cause::escape : cause, track_of(stream.id));
  if (!grant) return;
  stream.planned = GrantedMove{*best, std::move(*grant)};
  context_.mesh.want_link(now, best->peer);
}

// Its frames are being missed, and not because of anything that most of this node's streams suffer too.
bool PathChoice::is_singled_out(Instant now, const StreamRoute& stream) const {
  const Duration deadline = age_that_is_missed(context_);
  if (!is_missed(now, stream, deadline + queue_at_all(context_))) return false;
  int balance = 0;
  for (const StreamRoute& other : context_.streams) {
    if (other.upstream && other.source != stream.source)
      balance += other.overdue + other.uncertainty > deadline ? 1 : -1;
  }
  return balance <= 0;
}

std::optional<GrantedMove> PathChoice::poll_move(Instant now, StreamRoute& stream) {
  if (now - stream.planned_at > kPlanLasts) stream.planned.reset();
  if (!stream.planned || !gateways_.usable(stream, stream.planned->peer)) return std::nullopt;
  GrantedMove move = *std::exchange(stream.planned, std::nullopt);
  const Comparison paths = compare(now, stream, move);
  const Cost gain = gain_of(paths.present, paths.other, context_.deadline);
  if (gain <= 0 || !is_candidate(stream, move.peer)) return std::nullopt;
  move.limit =
      price_of(move.quote, context_.mesh.self().reach) + gain * stream.dependents() / copies_of(stream, move);
  return move;
}

std::vector<Move> PathChoice::candidates(const StreamRoute& stream) const {
  std::vector<Move> moves;
  const std::optional<Quote> entry = stream.upstream ? stream.upstream->feed.entry : std::nullopt;
  if (const std::optional<Peer> peer = entry ? context_.mesh.find(entry->run) : std::nullopt) {
    if (context_.tuning.shortcuts || !stream.subscribers.empty()) moves.push_back({*peer, *entry, true});
  }
  // The entry is then its anchor. The source's own price is not known here, but it refuses a move that is not
  // worth that.
  if (may_bypass_anchors(context_.mesh, stream) && is_long_way_round(context_, stream))
    moves.push_back({*stream.source, {.gateway = true}, true});
  // One that serves other gateways stays next to the source, which keeps every path short and free of loops.
  if (!stream.feeds_trunks()) {
    const auto add = [&](Peer peer, const Quote& quote) {
      if (peer == stream.source) return;
      moves.push_back({peer, quote, false});
      if (quote.gateway && stream.dependents() > 1 && context_.tuning.shortcuts)
        moves.push_back({peer, quote, true});
    };
    for (const HeardQuote& heard : stream.heard_quotes) add(heard.peer, heard.quote);
    const size_t from_afar = moves.size();
    for (const auto& [peer, quote] : gateways_.advertised(stream)) add(peer, quote);
    const bool none_near = std::none_of(moves.begin() + static_cast<ptrdiff_t>(from_afar), moves.end(),
                                        [&](const Move& move) { return context_.is_near(move.peer); });
    if (none_near && stream.subscribers.empty()) {
      if (const std::optional<Move> opening = new_gateway(stream)) moves.push_back(*opening);
    }
  }
  std::erase_if(moves, [&](const Move& move) {
    return !is_candidate(stream, move.peer) ||
           (move.trunk && !move.quote.admits_trunk_for(stream.dependents()));
  });
  return moves;
}

// At the neighbour that the others here would pick too, so its upkeep is shared with them.
std::optional<Move> PathChoice::new_gateway(const StreamRoute& stream) const {
  const Mesh& mesh = context_.mesh;
  const std::optional<Peer> nominee = gateways_.nominee(stream);
  const std::optional<Duration> to_source = mesh.likely_rtt(*stream.source);
  if (!nominee || !to_source || !stream.upstream || !stream.upstream->feed.entry) return std::nullopt;
  const auto sharers =
      1 + std::ranges::count_if(mesh.neighbours(), [&](Peer peer) { return context_.is_near(peer); });
  Quote quote = gateways_.likely_quote(*nominee);
  quote.age = stream.upstream->feed.entry->age + *to_source / 2 + kLastHopExtra;
  quote.overhead = static_cast<float>(kUpkeepOfTrunk / static_cast<double>(sharers));
  return Move{*nominee, quote, false};
}

bool PathChoice::is_candidate(const StreamRoute& stream, Peer peer) const {
  const Mesh& mesh = context_.mesh;
  return !stream.takes_from(peer) && !stream.subscriber(peer) && mesh.could_link(peer) &&
         (mesh.link(peer).up ? gateways_.may_be(PeerRole::new_upstream, peer, stream.id)
                             : context_.peer_health().allows(peer, PeerRole::new_upstream, stream.id) &&
                                   mesh.likely_rtt(peer));
}

PathTerms PathChoice::path_of(const StreamRoute& stream, const Move& move) const {
  const Mesh& mesh = context_.mesh;
  const bool linked = mesh.link(move.peer).up;
  const Duration round_trip =
      linked ? context_.distance(move.peer) : mesh.likely_rtt(move.peer).value_or(context_.deadline);
  const Cost of_copy =
      price_of(move.quote, mesh.self().reach) * copies_of(stream, move) + (move.trunk ? kUpkeepOfTrunk : 0);
  const double straggles = move.peer == stream.source ? 0 : context_.peer_health().level(move.peer);
  const Duration held = from_ms(is_picture(stream.id) ? 0 : kMsHeldByStraggler * straggles);
  return {
      .arrival =
          believable_age(mesh, stream, move) + held + round_trip / 2 + typical_onward(stream) + kLastHopExtra,
      .round_trip = move.trunk ? Duration{} : round_trip,
      .price = of_copy / std::max<double>(stream.dependents(), 1) +
               (move.trunk ? move.quote.trunk_price : move.quote.overhead) + (linked ? 0 : kCostOfNewLink),
      .stalls = kStallsOfStraggler * straggles};
}

// The time that a viewer needs in hand is a reason to move only if one of the paths leaves it that time.
PathChoice::Comparison PathChoice::compare(Instant now, const StreamRoute& stream, const Move& move) const {
  const Upstream& upstream = *stream.upstream;
  Comparison paths{path_of(stream, {upstream.peer, upstream.feed.quote, upstream.trunk}),
                   path_of(stream, move)};
  if (leaves_lone_trunk(now, stream, move) && move.quote.gateway)
    paths.other.price -= kSunkShare * move.quote.overhead;
  if (stream.source_stalls() && is_picture(stream.id)) {
    // Its stalls are in every path's age, and only the difference counts.
    const Duration sooner = std::min(paths.present.arrival, paths.other.arrival);
    const Duration common = std::max(sooner - context_.deadline / 2, Duration{});
    paths.present.arrival -= common;
    paths.other.arrival -= common;
  }
  if (context_.is_late_anyway(stream)) return paths;
  // A queue that all neighbours share is in those real arrivals, and would be on the other path too.
  const Duration real = arrival_if_missed(now, stream, age_that_is_missed(context_)) - queue_at_all(context_);
  paths.present.arrival = std::max(paths.present.arrival, real);
  const Duration needed = time_in_hand(now, stream, move);
  if (std::min(paths.present.arrival, paths.other.arrival) + needed <
      context_.deadline - SourceClock::kUsualMargin) {
    paths.present.arrival += needed;
    paths.other.arrival += needed;
  }
  return paths;
}

}  // namespace tidemesh
