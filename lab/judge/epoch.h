#pragma once

#include <optional>
#include <span>

#include "judge/timeline.h"

namespace tidemesh::lab {

// The best way from a source to a receiver, through any peers that are awake.
struct Path {
  Duration delay{};
  double worst_hop_loss = 0;
  bool on_lan = false;
};

// What a file transfer adds to the time up a line, and down it. One that runs the other way adds nothing.
inline Duration queue_up(const LinkSpec& link) { return link.bulk_up > 0 ? link.buffer : Duration{}; }
inline Duration queue_down(const LinkSpec& link) { return link.bulk_down > 0 ? link.buffer : Duration{}; }

// The network during a stretch of time in which nothing about it changes.
//
// Peers with the same region, NAT, kind and side of every cut form a cohort. They can all exchange datagrams
// with the same peers, so only the one with the quickest last mile is worth relaying through, and paths are
// searched among a few dozen cohorts instead of thousands of peers.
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
  using CohortIndex = uint32_t;

  struct Cohort {
    RegionIndex region = 0;
    Nat nat = Nat::none;
    bool guests = false;  // they relay nothing
    PeerIndex relay = 0;
    // Cohorts that reach each other both ways share an island. A cohort that cannot even reach itself has
    // none.
    std::optional<CohortIndex> island;
  };
  // What must come down one line.
  struct Demand {
    RateRange video;
    Rate speech;
  };
  struct Seat {
    const LinkSpec* link = nullptr;
    std::optional<CohortIndex> cohort;  // nothing unless awake
    bool has_capacity = false;
  };

  void find_cohorts(const Timeline& timeline);
  bool can_host(CohortIndex host, CohortIndex guests) const;
  void find_islands();
  Demand demand_on(std::span<const PeerIndex> line, const Timeline& timeline) const;
  void find_capacity(const Timeline& timeline);
  std::vector<bool> reached_from(CohortIndex start, bool backwards) const;
  bool passes(CohortIndex from, CohortIndex to) const { return passes_[from * cohorts_.size() + to]; }
  std::optional<CohortIndex> island_of(PeerIndex peer) const;

  const Record* record_;
  Span span_;
  std::vector<Seat> seats_;
  std::vector<Cohort> cohorts_;
  std::vector<bool> passes_;
  std::vector<bool> uncut_;  // the same, but for NATs
};

// The epochs that scoring depends on, in order, up to the end of the run.
std::vector<Span> epoch_spans(const Record& record, const Timeline& timeline);

}  // namespace tidemesh::lab
