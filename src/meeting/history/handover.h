#pragma once

#include "meeting/history/exchange.h"

namespace tidemesh::meeting {

// A message is sent once three others have it, and those may all be about to go. So a node that leaves first
// has members who stay fetch all that it holds, whoever wrote it. They do the same when their turn comes.
class Handover {
 public:
  static constexpr Duration kLongestWait = 10s;

  Handover(const Archive& archive, Mesh& mesh, Outbox& outbox, Exchange& exchange)
      : archive_(archive), mesh_(mesh), outbox_(outbox), exchange_(exchange) {}

  void begin(Instant now);
  bool has_begun() const { return begun_at_ != kNever; }
  // Somebody is still fetching from this node.
  void note_progress(Instant now) { progress_at_ = now; }
  void note_message(Instant now) { message_at_ = now; }
  bool is_over(Instant now) const;

  void handle(Instant now, Peer from, TakeOver);
  void handle(Instant now, Peer from, TookOver answer);
  void forget(Peer peer);
  // This node has been out of touch. They will ask again.
  void forget_leavers() { leavers_.clear(); }
  // Call whenever the archive may have changed, and about ten times a second.
  void pump(Instant now, const std::function<bool(Peer)>& trusts);

 private:
  struct Asked {
    Instant since;
    Instant again_at = kLongAgo;
    std::optional<bool> stays{};
  };

  void ask(Instant now, const std::function<bool(Peer)>& trusts);
  size_t takers() const;

  const Archive& archive_;
  Mesh& mesh_;
  Outbox& outbox_;
  Exchange& exchange_;

  Instant begun_at_ = kNever;
  Instant progress_at_ = kLongAgo;
  Instant message_at_ = kLongAgo;
  Instant taken_at_ = kNever;
  std::map<Peer, Asked> asked_;

  struct Leaver {
    std::optional<uint64_t> arrivals{};  // of the archive, once all of that member's was in it
    bool is_told = false;
  };
  std::map<Peer, Leaver> leavers_;
};

}  // namespace tidemesh::meeting
