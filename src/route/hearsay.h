#pragma once

#include <map>

#include "route/context.h"

namespace tidemesh {

// What members tell each other of relays that spoil symbols, so that a distributor need not learn it at the
// cost of a frame to each subscriber. Nothing proves it. So it only ever keeps work from a relay, and only
// from those that RelayPool can spare. See journal/bug-late-spoiler.md.
class Hearsay {
 public:
  explicit Hearsay(RouteContext& context) : context_(context) {}

  void hear(Peer witness, Peer relay);
  // Tells every link whom this node has convicted, and weighs what it has heard.
  void review(Instant now);
  void forget(Peer peer);

 private:
  void tell(Instant now);
  void weigh();

  RouteContext& context_;
  // It outlasts the conviction, which lapses once the relay has no more work to spoil.
  std::vector<Peer> own_word_;
  std::map<Peer, std::vector<Peer>> words_;  // by witness
  std::map<Peer, Instant> told_at_;
  Instant changed_at_ = kLongAgo;
};

}  // namespace tidemesh
