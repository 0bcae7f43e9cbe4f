#pragma once

#include "meeting/history/readers.h"
#include "meeting/keeping/holdings.h"
#include "meeting/outbox.h"

namespace tidemesh::meeting {

// Fetches the bodies of one section's stubs that this node may read. It has such stubs once a chair has
// admitted it, or if it has heard of an entry from a member who had only the stub. It asks one link after
// another.
class Backfill {
 public:
  Backfill(Section section, const Holdings& holdings, const Readers& readers, const Mesh& mesh,
           Outbox& outbox)
      : section_(section),
        holdings_(holdings),
        archive_(holdings.archive()),
        readers_(readers),
        mesh_(mesh),
        outbox_(outbox) {}

  // That member has answered with a stub. With `has_body`, it could have sent more.
  void note_withheld(Instant now, Peer from, const Stub& stub, bool has_body);
  void note_body(Instant now, EntryId id);
  // Call after anything else.
  void pump(Instant now, const std::function<bool(Peer)>& trusts);

  // There is a body that is saved, and that this node may read and lacks.
  bool lacks() const { return lacks_; }
  // And some link has yet to be asked for it.
  bool is_busy() const { return lacks_ && !has_asked_all_; }

 private:
  // One member is asked for all, a batch at a time.
  struct Pass {
    Peer peer;
    Instant heard_at;
    Position next{};
    std::set<EntryId> asked{};
    bool has_brought = true;  // the last batch
    bool is_repeat = false;
  };

  void review(Instant now);
  // The first from there on whose body this node may read. Null if there is none.
  const Stub* find(Position from) const;
  void begin_pass(Instant now, const std::function<bool(Peer)>& trusts);
  void ask(Instant now);

  Section section_;
  const Holdings& holdings_;
  const Archive& archive_;
  const Readers& readers_;
  const Mesh& mesh_;
  Outbox& outbox_;
  Readers::Scope scope_;
  std::set<EntryId> refused_;  // by a holder, who does not take this node to have been in that call
  std::optional<Pass> pass_;
  std::map<Peer, Instant> asked_at_;
  uint64_t additions_ = 0;
  std::tuple<size_t, size_t, const void*> reviewed_;  // how many stubs and refusals, and the last block
  bool wants_ = false;
  bool lacks_ = false;
  bool has_asked_all_ = false;
  Instant look_at_ = kLongAgo;
};

}  // namespace tidemesh::meeting
