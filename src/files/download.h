#pragma once

#include <map>

#include "files/outbox.h"
#include "mesh/mesh.h"

namespace tidemesh::files {

// Fetches one file over the links that the node has anyway, the rarest pieces first. A piece is taken from
// one member at a time, so one that fails its hash mostly shows who forged it.
class Download {
 public:
  Download(const FileId& file, uint16_t transfer, Mesh& mesh, Outbox& outbox, Random& random, Instant now);

  const std::shared_ptr<Content>& content() const { return content_; }
  uint16_t transfer() const { return transfer_; }
  // When somebody last had something that is missing here, and when a block last came. At first, the start.
  Instant found_at() const { return found_at_; }
  Instant progress_at() const { return progress_at_; }
  bool has_asked_everybody() const { return sweeps_ > 1; }

  void handle(Instant now, Peer from, const Have& have);
  void handle(Instant now, Peer from, const Block& block);
  void forget(Peer peer);

  // The next link to ask what it has.
  std::optional<Peer> whom_to_ask(Instant now);
  // Call in each round. Asks for up to so many blocks, and returns for how many.
  size_t request(Instant now, size_t most);
  // The shortest that its blocks meet. Nothing while none come.
  std::optional<Duration> queue() const;

 private:
  struct Holder {
    PieceSet pieces;
    size_t grant = 0;
    Instant told_at;
    Instant shunned_until = kLongAgo;
    Instant asked_at = kLongAgo;
  };
  struct Partial {
    size_t piece;
    Bytes bytes;
    uint64_t missing;                                    // blocks
    std::deque<std::pair<Instant, uint64_t>> awaited{};  // until then
    bool is_mixed = false;                               // an earlier source sent some of it
  };
  struct Source {
    std::vector<Partial> partials;
    Instant owing_since = kNever;  // it has been asked, and has sent nothing since
    Instant overtaken = kLongAgo;  // it sends in order, so what was awaited until before this is lost
  };

  PieceSet useful_at(const Holder& holder) const;
  PieceSet spoken_for(Peer peer) const;
  void drop_source(Peer peer);
  Partial begin_piece(size_t piece);
  void choose_sources(Instant now, size_t blocks);
  std::optional<size_t> choose_piece(Peer peer);
  size_t ask(Instant now, Peer peer, size_t most);

  std::shared_ptr<Content> content_;
  uint16_t transfer_;
  Mesh& mesh_;
  Outbox& outbox_;
  Random& random_;
  std::map<Peer, Holder> holders_;
  std::map<Peer, Source> sources_;
  std::vector<Partial> orphans_;  // of sources that were dropped
  bool has_enough_ = false;       // sources for all that the last round had room for
  bool mixes_ = true;             // until a mixed piece has failed
  std::vector<int> copies_;       // of each piece, among the holders
  std::vector<Peer> unasked_;
  size_t sweeps_ = 0;
  size_t asks_ = 0;
  Instant found_at_;
  Instant progress_at_;
};

}  // namespace tidemesh::files
