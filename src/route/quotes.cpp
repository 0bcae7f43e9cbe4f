#include "route/quotes.h"

#include <cmath>

#include "mesh/directory.h"

namespace tidemesh {
namespace {

// Nearly two renewals. A viewer takes the cheapest that it knows, which in an overload is the stalest.
constexpr Duration kQuoteLifetime = 450ms;
constexpr size_t kMostKept = 64;
// A viewer is told the best few of a larger sample. One that passes quotes on is told the whole sample.
constexpr size_t kSampled = 8;
constexpr size_t kToldToAViewer = 3;
// A gateway with older frames may be the nearer for it, which only the viewer can tell.
constexpr double kWeightOfAge = 0.5;

// The part of a relayed copy that the distributor sends itself: its share of a group's, and its repairs.
constexpr double kOwnShareOfRelayed = 0.25;
// A source that has no room for one more direct copy sends it through a relay.
constexpr Duration kRelayedBySource = 10ms;
// What a straggler adds to its quotes: as much as 45 ms more would cost its viewers.
constexpr Cost kOverheadOfStraggler = 0.3;

// For each review: admitted load fades as the reports take it in, over about a second.
constexpr double kStillUnseen = 0.9;
// What a distributor counts as its own part of its relays' load, however few subscribers it has.
constexpr double kLeastShareOfCapacity = 0.5;

// Until its upstream answers, a new gateway knows no age. An advert of zero drew whole towns to a phone at
// each move of the spotlight, and held them there for a second.
Duration likely_age(const RouteContext& context, const StreamRoute& stream) {
  if (stream.own() || stream.age > Duration{} || !is_picture(stream.id)) return stream.age;
  const StreamRoute* twin = context.streams.find(other_size(stream.id));
  return twin ? twin->age : stream.age;
}

// Those who miss frames all turn to the source, which makes its gateways later, and so more of them miss. So
// trunks that few depend on may hold its uplink only this long for each frame. See journal/lone-trunks.md.
constexpr Duration kBurstForTheFew = 2ms;

bool is_crowded(const RouteContext& context, const StreamRoute& stream) {
  size_t lone_trunks = 0, behind_gateways = 0;
  for (const Subscriber& subscriber : stream.subscribers) {
    if (!subscriber.terms.trunk) continue;
    const bool is_lone = subscriber.terms.dependents <= Quote::kFewDependents;
    lone_trunks += is_lone;
    behind_gateways += is_lone ? 0 : subscriber.terms.dependents;
  }
  const double bytes = stream.full_rate().bytes_in(stream.frame_interval) * static_cast<double>(lone_trunks);
  return behind_gateways > 2 * lone_trunks && bytes > context.uplink.capacity.bytes_in(kBurstForTheFew);
}

}  // namespace

Cost price_of(const Quote& quote, Reach subscriber) {
  const bool reached_by_most = reaches_allow_link(subscriber, Reach::cone);
  return std::lerp(price_at(quote.relays_load), price_at(quote.load),
                   reached_by_most ? kOwnShareOfRelayed : 1);
}

void Quotes::review(Instant now) {
  admitted_ = admitted_ * kStillUnseen;
  for (StreamRoute& stream : context_.streams) {
    std::erase_if(stream.heard_quotes,
                  [&](const HeardQuote& heard) { return now - heard.at > kQuoteLifetime; });
    stream.quote = quote_for(stream);
    stream.quotes_to_pass_up.clear();
    if (!stream.feeds_receivers() || !stream.feeding()) continue;
    if (stream.handover == Handover::none && !context_.closed()) stream.quotes_to_pass_up = {stream.quote};
    if (const std::optional<Quote> other = public_subscriber(stream)) {
      hear(now, stream, {&*other, 1});
      stream.quotes_to_pass_up.push_back(*other);
    }
  }
}

Quote Quotes::quote_for(const StreamRoute& stream) const {
  const float load = context_.priced_load();
  Quote quote{.run = context_.mesh.self().run,
              .age = likely_age(context_, stream),
              .load = load,
              .relays_load = stream.own() ? load : static_cast<float>(pool_.priced_load_for(Reach::cone))};
  quote.crowded = is_crowded(context_, stream);
  if (stream.own_trunk_rate) {
    const double at_ceiling = load_goal() * load_ratio(stream.aim, *stream.own_trunk_rate);
    quote.trunk_price = static_cast<float>(std::min(price_at(at_ceiling), 1.0));
  }
  if (stream.own()) {
    quote.gateway = true;
    if (!context_.has_room_for_trunks) quote.age += kRelayedBySource;
  } else if (const Upstream* upstream = stream.feeding()) {
    quote.gateway = upstream->trunk && upstream->feed.path.size() < 2;
    const Cost upkeep =
        upstream->trunk
            ? kUpkeepOfTrunk + kCopiesForTrunk * std::min(price_at(upstream->feed.quote.load), 1.0)
            : kUpkeepOfBranch + kCopiesForBranch * std::min(price_at(quote.relays_load), 1.0);
    quote.overhead = static_cast<float>(upkeep / std::max<double>(stream.dependents(), 2) +
                                        kOverheadOfStraggler * context_.peer_health().own_level());
  }
  return quote;
}

// Whoever cannot reach this node can take the stream from a subscriber that anybody can reach.
std::optional<Quote> Quotes::public_subscriber(const StreamRoute& stream) const {
  std::optional<Quote> drawn;
  double total = 0;
  for (const Subscriber& subscriber : stream.subscribers) {
    if (subscriber.terms.trunk || context_.mesh.reach(subscriber.peer) != Reach::open) continue;
    const Relay* relay = pool_.relays().find(subscriber.peer);
    if (!relay || relay->weight == 0 || context_.random.unit() * (total += relay->weight) > relay->weight)
      continue;
    const auto load = static_cast<float>(relay->offer.load * context_.load_scale);
    drawn =
        Quote{.run = context_.mesh.member(subscriber.peer).run,
              .age = stream.age + subscriber.hop + context_.uplink.queue,
              .load = load,
              .relays_load = stream.quote.relays_load,
              .overhead = static_cast<float>(
                  (kUpkeepOfBranch + kCopiesForBranch * std::min(price_at(stream.quote.relays_load), 1.0)) /
                  std::max<double>(subscriber.terms.dependents, 2))};
  }
  return drawn;
}

void Quotes::hear(Instant now, StreamRoute& stream, std::span<const Quote> quotes) const {
  for (const Quote& quote : quotes) {
    const std::optional<Peer> peer = context_.mesh.find(quote.run);
    if (!peer) continue;
    const auto known = std::ranges::find(stream.heard_quotes, *peer, &HeardQuote::peer);
    if (known != stream.heard_quotes.end()) {
      *known = {*peer, quote, now};
    } else if (stream.heard_quotes.size() < kMostKept) {
      stream.heard_quotes.push_back({*peer, quote, now});
    }
  }
}

std::vector<Quote> Quotes::sample_for(const StreamRoute& stream, const Subscriber& subscriber) const {
  const Reach reach = context_.mesh.reach(subscriber.peer);
  std::vector<Quote> sample;
  size_t seen = 0;
  for (const HeardQuote& heard : stream.heard_quotes) {
    if (heard.peer == subscriber.peer || !reaches_allow_link(reach, context_.mesh.reach(heard.peer)))
      continue;
    const size_t place = ++seen <= kSampled ? sample.size() : context_.random.below(seen);
    if (place == sample.size() && place < kSampled) sample.emplace_back();
    if (place < sample.size()) sample[place] = heard.quote;
  }
  if (subscriber.terms.dependents > 1 || sample.size() <= kToldToAViewer) return sample;
  std::ranges::sort(sample, {}, [&](const Quote& quote) {
    return price_of(quote, reach) + quote.overhead +
           to_ms(quote.age) / to_ms(context_.deadline) * kWeightOfAge;
  });
  sample.resize(kToldToAViewer);
  return sample;
}

std::optional<Quote> Quotes::entry_of(const StreamRoute& stream) const {
  const Mesh& mesh = context_.mesh;
  const bool has_proxy =
      stream.deputy || (stream.own() ? mesh.self().reach : mesh.reach(*stream.source)) == Reach::symmetric;
  if (stream.own()) return has_proxy ? std::nullopt : std::optional{stream.quote};
  const Upstream* upstream = stream.feeding();
  if (!upstream) return std::nullopt;
  return has_proxy && upstream->peer == stream.source ? stream.quote : upstream->feed.entry;
}

// Every distributor that shares these relays is taking on movers too, at about the same pace.
bool Quotes::admit(const StreamRoute& stream, Peer mover, const Subscribe& terms) {
  // Two that moved to each other at once would both lose the stream.
  if (stream.previous || stream.handover != Handover::none || context_.closed()) return false;
  const Rate capacity = context_.uplink.capacity;
  Quote soon = quote_for(stream);
  soon.load += static_cast<float>(admitted_ / capacity);
  soon.relays_load *=
      static_cast<float>(1 + admitted_ / std::max(context_.demand(), capacity * kLeastShareOfCapacity));
  const Reach reach = context_.mesh.reach(mover);
  if (price_of(soon, reach) > terms.limit || (terms.trunk && !soon.admits_trunk_for(terms.dependents)))
    return false;
  admitted_ = admitted_ + stream.rate;
  return true;
}

}  // namespace tidemesh
