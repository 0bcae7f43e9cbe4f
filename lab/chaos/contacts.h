#pragma once

#include <boost/dynamic_bitset.hpp>

#include "director/cue.h"
#include "judge/timeline.h"

namespace tidemesh::lab {

// How a peer began one of its runs. The director draws that, whatever the design.
struct Entrance {
  Duration at{};
  PeerIndex peer = 0;
  cue::Start how;
};

// Who could have reached whom, under any design without a server.
//
// The judge counts a path wherever datagrams could pass. But a datagram needs an address, and one to a peer
// behind a NAT needs that peer to know the sender's too. This follows the addresses that each peer can have
// learnt, and errs towards contact throughout: all that anybody knows spreads at once and is forgotten only
// with an empty disk, a fresh invitation holds all that its giver knows, and ports are never in doubt.
class Contacts {
 public:
  Contacts(const Record& record, const Timeline& timeline, std::span<const Entrance> entrances);

  // Whether anything could have got from one to the other, through any others, at some moment of `span`.
  bool could_reach(PeerIndex from, PeerIndex to, Span span) const;

 private:
  using Set = boost::dynamic_bitset<>;

  // A stretch in which nobody starts, stops, moves or is cut off.
  struct Stretch {
    Duration at{};
    std::vector<Set> reached;  // from each peer
  };

  std::vector<Stretch> stretches_;
};

}  // namespace tidemesh::lab
