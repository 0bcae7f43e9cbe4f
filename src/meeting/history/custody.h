#pragma once

#include "meeting/history/archive.h"
#include "meeting/history/transcript.h"
#include "meeting/outbox.h"
#include "mesh/allowance.h"

namespace tidemesh::meeting {

enum class ChatState : uint8_t { received, sending, delivered, sent };

// Asks other members whether they have the chat messages of this node and its guests on their disks, until
// three have each. A message is sent only on those receipts, wherever this node has it from.
class Custody {
 public:
  static constexpr size_t kCopies = 3;

  // `is_safe_here` says for which ids, of messages or orders, this node gives its own receipt.
  Custody(const Archive& archive, Transcript& transcript, const Mesh& mesh, Outbox& outbox,
          std::function<bool(EntryId)> is_safe_here)
      : archive_(archive),
        transcript_(transcript),
        mesh_(mesh),
        outbox_(outbox),
        is_safe_here_(std::move(is_safe_here)),
        random_(~static_cast<uint32_t>(mesh.self().run)) {}

  // One that was sent in an earlier run.
  void restore(EntryId message) { sent_.insert(message); }
  // One that has just been written, here or by a guest.
  void add(Instant now, EntryId message);
  // Of every message as it comes into the archive.
  void note(Instant now, const Entry& message);
  void note(const MeshEvent& event);
  void handle(Peer from, const AskReceipts& ask);
  void handle(Peer from, const Receipts& receipts);
  void handle(Instant now, Peer from, PassedOn message);
  void tick(Instant now);

  // Of a message by this node or one of its guests.
  ChatState state_of(EntryId message) const;
  bool has_news_that_nobody_holds() const { return !only_here_.empty(); }
  const std::set<EntryId>& sent() const { return sent_; }
  bool has_newly_sent() const { return !newly_sent_.empty(); }
  // The messages that have become safe since the last call.
  std::vector<EntryId> take_sent() { return std::exchange(newly_sent_, {}); }

 private:
  void take_on(Instant now, EntryId message);
  void review(Instant now);
  void give_owed_receipts();
  std::vector<EntryId> unconfirmed_by(Peer peer) const;
  void ask_beyond_links(Peer through);
  Mac proof_of(PassedOn answer, Peer other_end) const;

  const Archive& archive_;
  Transcript& transcript_;
  const Mesh& mesh_;
  Outbox& outbox_;
  std::function<bool(EntryId)> is_safe_here_;
  Random random_;
  uint64_t arrivals_ = 0;
  std::map<Peer, uint64_t> arrived_as_;  // by that count
  // Of those that are not safe yet, each with the count of arrivals at its receipt.
  std::map<EntryId, std::map<PeerId, uint64_t>> holders_;
  std::set<EntryId> delivered_;  // of those, as the transcript was last told
  std::set<EntryId> only_here_;  // written in this run, and with no receipt
  std::set<EntryId> sent_;
  std::vector<EntryId> newly_sent_;
  std::set<PeerId> authors_;          // this node and its guests, at the last review
  std::map<Peer, AskReceipts> owed_;  // asked for while those messages were on their way to the disk
  Instant ask_at_ = kLongAgo;
  Duration gap_{};
  std::map<Peer, Allowance> proving_;  // by the member who passes it on
};

}  // namespace tidemesh::meeting
