#pragma once

#include <map>
#include <optional>
#include <unordered_map>

#include "keepers/block.h"

namespace tidemesh::keepers {

// The decided blocks that a node holds. It ends the same in whatever order they came.
//
// They form one line, unless the organiser has carried on or a keeper has broken its word. The line in force
// is that of the latest era, and then the longest.
class Chain {
 public:
  struct Link {
    Block block;
    Digest digest = 0;
    Id source = 0;                     // the entry that first told of it
    const Link* parent = nullptr;      // none at the first
    const Link* root = nullptr;        // of its era
    const Keepers* keepers = nullptr;  // who decide the next
  };

  Chain() = default;
  Chain(const Chain&) = delete;

  // Only the organiser may write roots. Until it is known, no block counts.
  void set_organiser(const PeerId& organiser);
  // `author` says that it is decided, which counts if that is a keeper for its place. It must be in range.
  void add(const Block& block, const PeerId& author, Id source);

  // Null while there is no block.
  const Link* tip() const { return line_.empty() ? nullptr : line_.back(); }
  uint64_t length() const { return line_.size(); }
  // The block numbered n is at n - 1.
  std::span<const Link* const> line() const { return line_; }
  // Null unless it is in the line.
  const Link* find(uint64_t number, Digest digest) const;
  // Those who decide the next block, and the root of their era. Empty and zero while there is no block.
  std::span<const Keeper> keepers() const;
  Digest root() const { return line_.empty() ? 0 : tip()->root->digest; }
  uint64_t era() const { return line_.empty() ? 0 : tip()->root->block.era; }
  bool has_named(const PeerId& id) const { return std::ranges::binary_search(named_, id); }

  // The number of the first block that lists that entry or order.
  std::optional<uint64_t> saved_in(Id id) const;
  // Of the blocks that do, the one with most holders. Null if there is none.
  const Link* best_held_in(Id id) const;
  std::optional<uint64_t> stopped_in(Id question) const;
  // How often blocks have left the line.
  uint64_t forks() const { return forks_; }

 private:
  struct Orphan {
    Block block;
    PeerId author;
    Id source;
  };

  void adopt_children_of(Digest digest);
  const Link* attach(const Orphan& orphan);
  void follow(const Link& tip);
  void index(const Block& block);

  std::optional<PeerId> organiser_;
  std::unordered_map<Digest, Link> links_;
  std::multimap<Digest, Orphan> orphans_;  // by the block that each waits for
  std::vector<const Link*> line_;
  std::vector<PeerId> named_;  // as a keeper by any block, in order
  std::unordered_map<Id, uint64_t> saved_in_;
  std::map<Id, uint64_t> listed_again_in_;  // with more holders
  std::map<Id, uint64_t> stopped_in_;
  uint64_t forks_ = 0;
};

}  // namespace tidemesh::keepers
