#pragma once

#include "route/context.h"
#include "route/relay_pool.h"

namespace tidemesh {

// What a copy of each stream costs here, and where else it can be had.
//
// Quotes travel with the stream's own records: up with each subscription, and down again, a few at a time,
// with each answer. So a viewer keeps hearing of other gateways, in any region, at a cost that does not grow
// with their number. Quotes may be seconds old, so a distributor checks each mover against its present price.
class Quotes {
 public:
  Quotes(RouteContext& context, const RelayPool& pool) : context_(context), pool_(pool) {}

  // Call ten times a second. Sets each stream's own quotes.
  void review(Instant now);
  void hear(Instant now, StreamRoute& stream, std::span<const Quote> quotes) const;

  // Others' quotes, for one subscriber.
  std::vector<Quote> sample_for(const StreamRoute& stream, const Subscriber& subscriber) const;
  // The source's quote, or its proxy's.
  std::optional<Quote> entry_of(const StreamRoute& stream) const;

  // Whether to take on a subscriber that has another upstream, and would pay at most its `limit` here.
  bool admit(const StreamRoute& stream, Peer mover, const Subscribe& terms);

 private:
  Quote quote_for(const StreamRoute& stream) const;
  std::optional<Quote> public_subscriber(const StreamRoute& stream) const;

  RouteContext& context_;
  const RelayPool& pool_;
  Rate admitted_;  // movers whose load does not show in the reports yet
};

// What one copy costs where this quote comes from, for a subscriber that can be reached so.
Cost price_of(const Quote& quote, Reach subscriber);

}  // namespace tidemesh
