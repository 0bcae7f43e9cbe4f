#pragma once

#include <map>

#include "files/outbox.h"
#include "files/throttle.h"
#include "mesh/allowance.h"

namespace tidemesh::files {

// Of the upload that the call leaves.
inline constexpr double kShareOfSpare = 0.65;
// With its headers.
inline constexpr double kBlockOnLine = kBlockBytes + 60;
inline Rate rate_of_blocks(size_t in_round) {
  return Rate::of(static_cast<double>(in_round) * kBlockOnLine, kRound);
}

// Sends the blocks that others ask for. It serves a few members at a time, so that each soon has whole pieces
// to pass on.
class Seeder {
 public:
  // Call in each round. `spare` is what the call leaves of the uplink.
  void update(Instant now, Rate spare);
  // How many blocks that member may ask for in a round. None while others have all the places.
  uint8_t grant_for(Instant now, Peer peer) const;
  // What cannot soon be sent is dropped.
  void handle(Instant now, Peer from, const Request& request, const std::shared_ptr<const Content>& content);
  // This node has the only copy. Until each piece has gone out once, it shows only those that have not, so
  // that its upload is not spent on the same twice. BitTorrent calls that super-seeding.
  void introduce(const FileId& file);
  PieceSet to_show(const Content& content, const PieceSet& theirs) const;
  void forget(Peer peer) { clients_.erase(peer); }

  std::optional<Outbox::Letter> poll(Instant now);
  Instant next_wake() const;
  bool is_at_rest() const { return clients_.empty(); }

 private:
  struct Due {
    std::shared_ptr<const Content> content;
    Block block;  // its bytes are the content's
    Instant at;
  };
  struct Client {
    std::deque<Due> blocks;
    Instant since;
    Instant asked_at;
    size_t asked = 0;      // in this round
    double usual_ask = 0;  // in a round
    Duration queue{};      // as it has said
  };

  double unused_blocks() const;
  double blocks_in_round() const { return budget_.bytes_in(kRound) / kBlockOnLine; }

  Throttle throttle_{Rate::from_kbps(2000), Rate::from_kbps(40'000)};
  Rate budget_;
  Allowance pace_;
  Allowance mean_pace_;
  std::map<Peer, Client> clients_;
  std::map<FileId, PieceSet> unserved_;
  Instant admitted_at_ = kLongAgo;
};

}  // namespace tidemesh::files
