#pragma once

#include "meeting/log.h"
#include "meeting/outbox.h"
#include "mesh/allowance.h"

namespace tidemesh::meeting {

enum class ChatState : uint8_t { received, sending, delivered, sent };

// Asks other members whether they have the chat messages of this node and its guests on their disks, until
// three have each. A message is sent only on those receipts, wherever this node has it from.
class Custody {
 public:
  static constexpr size_t kCopies = 3;

  Custody(const Log& log, const Mesh& mesh, Outbox& outbox)
      : log_(log), mesh_(mesh), outbox_(outbox), random_(~static_cast<uint32_t>(mesh.self().run)) {}

  // Those that were sent in earlier runs.
  void restore(std::set<EntryId> sent) { sent_ = std::move(sent); }
  void add(Instant now, EntryId message);
  void note(const MeshEvent& event);
  void handle(Peer from, const AskReceipts& ask);
  void handle(Peer from, const Receipts& receipts);
  void handle(Instant now, Peer from, PassedOn message);
  void tick(Instant now);

  // Of a message by this node or one of its guests.
  ChatState state_of(EntryId message) const;
  uint64_t version() const { return version_; }
  // The messages that have become safe since the last call.
  std::vector<EntryId> take_sent() { return std::exchange(newly_sent_, {}); }

 private:
  void review(Instant now);
  std::vector<EntryId> unconfirmed_by(Peer peer) const;
  void ask_beyond_links(Peer through);
  Mac proof_of(PassedOn answer, Peer other_end) const;

  const Log& log_;
  const Mesh& mesh_;
  Outbox& outbox_;
  Random random_;
  uint64_t arrivals_ = 0;
  std::map<Peer, uint64_t> arrived_as_;  // by that count
  // Of those that are not safe yet, each with the count of arrivals at its receipt.
  std::map<EntryId, std::map<PeerId, uint64_t>> holders_;
  std::set<EntryId> sent_;
  std::vector<EntryId> newly_sent_;
  uint64_t reviewed_chat_ = 0;  // its hash
  std::vector<PeerId> reviewed_authors_;
  Instant ask_at_ = kLongAgo;
  Duration gap_{};
  std::map<Peer, Allowance> proving_;  // by the member who passes it on
  uint64_t version_ = 0;
};

}  // namespace tidemesh::meeting
