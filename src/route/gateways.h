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
  Gateways(RouteContext& context, const Watchdog& watchdog, const RelayPool& pool)
      : context_(context), watchdog_(watchdog), pool_(pool) {}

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

  // The one test of a peer beyond this node's site that work would go to.
  bool may_be(PeerRole role, Peer peer, StreamId stream = {}) const {
    return watchdog_.may_be(role, peer, stream) && !context_.mesh.is_on_site(peer);
  }
  bool usable(const StreamRoute& stream, Peer peer) const {
    return may_be(PeerRole::upstream, peer, stream.id);
  }
  // Its round trip, less an allowance for strength.
  double remoteness_ms(Peer peer) const;
  // Its latest, or an empty one.
  const Advert& advert_of(Peer peer) const;

 private:
  struct Heard {
    Advert advert;
    Instant until;
  };

  double pledged_load(const StreamRoute& stream, Peer peer) const;
  double best_remoteness_ms(const StreamRoute& stream) const;
  double unfitness(const StreamRoute& stream, const Member& member, double remoteness, double best_ms) const;
  std::optional<double> unfitness(const StreamRoute& stream, Peer peer, double best_ms) const;

  RouteContext& context_;
  const Watchdog& watchdog_;
  const RelayPool& pool_;
  std::map<Peer, Heard> adverts_;
};

// That of most of the stream's subscribers.
Reach usual_reach(const Mesh& mesh, const StreamRoute& stream);

}  // namespace tidemesh
