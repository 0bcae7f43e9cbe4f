#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <span>

#include "meeting/entry.h"

namespace tidemesh::meeting {

// Every ballot in the history. It ends the same in whatever order they came.
class BallotBox {
 public:
  struct Paper {
    uint64_t revision = 0;
    uint8_t choice = 0;
    Date taken = 0;
    EntryId batch = 0;
    const PeerId* node = nullptr;       // that took it
    uint8_t place = 0;                  // in that batch
    const std::string* name = nullptr;  // that its voter gave, if the batch says
  };
  using Voters = std::map<PeerId, std::vector<Paper>>;  // each one's highest revision first

  // It takes any entry, and keeps what it needs.
  void add(const Entry& entry);
  // The papers on that question, of those batches. They point into this box.
  BallotBox part(EntryId question, const std::function<bool(EntryId)>& has_batch) const;
  const Voters& voters_on(EntryId question) const { return peek(by_question_, question); }
  std::span<const Paper> papers_of(EntryId question, const PeerId& voter) const {
    return peek(voters_on(question), voter);
  }
  const std::set<PeerId>& nodes() const { return nodes_; }  // that took any
  uint64_t batches() const { return batches_.size(); }
  bool has_batch(EntryId id) const { return batches_.contains(id); }
  Date last_taken(EntryId question) const { return peek(last_taken_, question); }
  // Null if it is not here.
  const TallyPage* page(EntryId id) const { return find_in(pages_, id); }
  size_t pages() const { return pages_.size(); }

 private:
  std::map<EntryId, Voters> by_question_;
  std::map<EntryId, Date> last_taken_;
  std::set<PeerId> nodes_;
  std::set<std::string> names_;
  std::map<EntryId, TallyPage> pages_;
  std::set<EntryId> batches_;
};

}  // namespace tidemesh::meeting
