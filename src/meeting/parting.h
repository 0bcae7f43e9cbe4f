#pragma once

#include "base/result.h"
#include "meeting/log.h"
#include "meeting/outbox.h"

namespace tidemesh::meeting {

// Keeps a node that is leaving until its orders are with those who stay. That some member holds them is not
// enough: that one may be leaving too, and counting on this node, or may be lying.
class Parting {
 public:
  // For Summary::question. Only a member who is not leaving gives it back in its answer.
  static constexpr uint64_t kDoYouStay = uint64_t{1} << 32;

  Parting(const Log& log, const Mesh& mesh, const Outbox& outbox)
      : log_(log), mesh_(mesh), outbox_(outbox), orders_(log.hash(Section::orders)) {}

  void note(Instant now, Peer from, const Summary& theirs);
  void forget(Peer peer) { words_.erase(peer); }
  // Call whenever the log may have changed.
  void follow_log(Instant now);

  void begin(Instant now);
  bool has_begun() const { return begun_at_ != kNever; }
  // The linked members whose turn it is to be asked.
  std::vector<Peer> take_due(Instant now);
  // Nothing while it is worth waiting on.
  std::optional<Result<>> outcome(Instant now) const;

 private:
  struct Word {
    uint64_t orders = 0;  // their hash
    uint64_t count = 0;
    Instant at = kLongAgo;
    bool stays = false;
    Instant asked_at = kLongAgo;
  };

  const Word& word_of(Peer peer) const { return peek(words_, peer); }
  bool has_them(Peer peer) const { return word_of(peer).orders == orders_; }
  bool may_lack_them(Peer peer) const;

  const Log& log_;
  const Mesh& mesh_;
  const Outbox& outbox_;
  std::map<Peer, Word> words_;  // each member's latest
  uint64_t orders_;
  Instant changed_at_ = kLongAgo;
  Instant begun_at_ = kNever;
  Instant progress_at_ = kLongAgo;
  Instant ask_at_ = kLongAgo;
};

}  // namespace tidemesh::meeting
