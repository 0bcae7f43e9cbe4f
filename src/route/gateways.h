#pragma once

#include <map>

#include "route/context.h"
#include "route/relay_pool.h"
#include "route/watchdog.h"

namespace tidemesh {

// Who nearby brings each stream in, and who should where nobody does yet.
//
// Nobody is elected. Members of one region see much the same neighbours at much the same relative
// distances, so a weighted hash over those leads nearly all of them to the same nominee. Adverts bring
// the rest round.
class Gateways {
 public:
  Gateways(RouteContext& context, const Watchdog& watchdog, const RelayPool& pool);

  void handle_advert(Instant now, Peer from, Advert advert);
  void expire(Instant now);
  void forget(Peer peer) { adverts_.erase(peer); }

  struct Incumbent {
    Peer peer;
    uint16_t dependents;
  };
  // The nearest that advertises the stream and could serve this node, the more popular among equals.
  std::optional<Incumbent> incumbent(const StreamRoute& stream) const;
  // The neighbour best fitted to be the stream's gateway. None if that is this node.
  std::optional<Peer> nominee(const StreamRoute& stream) const;
  // The neighbour best fitted to take the stream over from this node, given who is already busy.
  std::optional<Peer> standby_for(const StreamRoute& stream) const;
  // The quotes of all that advertise the stream.
  std::vector<std::pair<Peer, Quote>> advertised(const StreamRoute& stream) const;
  // The loads that a neighbour would quote for any stream, as far as this node has heard.
  Quote likely_quote(Peer peer) const;

  // It answers, and is neither swamped nor leaving.
  bool usable(Peer peer) const;
  // Nor has it lately failed to get the stream.
  bool usable(const StreamRoute& stream, Peer peer) const { return usable(peer) && !stream.avoids(peer); }
  // Its round trip, less an allowance for strength.
  double remoteness_ms(Peer peer) const;
  // As in its latest Advert; zero if it has sent none.
  float demand_of(Peer peer) const;

 private:
  struct Heard {
    Advert advert;
    Instant at;
  };

  bool may_be_given(const StreamRoute& stream, Peer peer) const;
  double pledged_load(const StreamRoute& stream, Peer peer) const;
  double best_remoteness_ms(const StreamRoute& stream) const;
  double dearness(Peer peer) const;
  double unfitness(const StreamRoute& stream, const Member& member, double remoteness, double best_ms) const;

  RouteContext& context_;
  const Watchdog& watchdog_;
  const RelayPool& pool_;
  std::map<Peer, Heard> adverts_;
};

// That of most of the stream's subscribers.
Reach usual_reach(const Mesh& mesh, const StreamRoute& stream);

}  // namespace tidemesh
