#pragma once

#include <optional>

#include "judge/timeline.h"

namespace tidemesh::lab {

// The best way from a source to a receiver, through any peers that are awake.
struct Path {
  Duration delay{};
  double worst_hop_loss = 0;
};

// The network during a stretch of time in which nothing about it changes.
//
// Peers with the same region, NAT and side of every cut form a site. They can all exchange datagrams with the
// same peers, so only the one with the quickest last mile is worth relaying through, and paths are searched
// among a few dozen sites instead of thousands of peers.
class Epoch {
 public:
  Epoch(const Record& record, const Timeline& timeline, Span span);

  Span span() const { return span_; }
  const LinkSpec& link(PeerIndex peer) const { return *seats_[peer].link; }
  // Whether the receiver's downlink, and the upload of those connected to it, are enough for what is watched.
  bool has_capacity(PeerIndex receiver) const { return seats_[receiver].has_capacity; }
  // For each peer: nothing unless it and the source are awake and joined both ways.
  std::vector<std::optional<Path>> paths_from(PeerIndex source) const;

 private:
  using SiteIndex = uint32_t;

  struct Site {
    RegionIndex region = 0;
    Nat nat = Nat::none;
    PeerIndex relay = 0;
    // Sites that reach each other both ways share an island. A site that cannot even reach itself has none.
    std::optional<SiteIndex> island;
  };
  struct Seat {
    const LinkSpec* link = nullptr;
    std::optional<SiteIndex> site;  // nothing unless awake
    bool has_capacity = false;
  };

  void find_sites(const Timeline& timeline);
  void find_islands();
  void find_capacity(const Timeline& timeline);
  std::vector<bool> reached_from(SiteIndex start, bool backwards) const;
  bool passes(SiteIndex from, SiteIndex to) const { return passes_[from * sites_.size() + to]; }
  std::optional<SiteIndex> island_of(PeerIndex peer) const;

  const Record* record_;
  Span span_;
  std::vector<Seat> seats_;
  std::vector<Site> sites_;
  std::vector<bool> passes_;
};

// The epochs that scoring depends on, in order, up to the end of the run.
std::vector<Span> epoch_spans(const Record& record, const Timeline& timeline);

}  // namespace tidemesh::lab
