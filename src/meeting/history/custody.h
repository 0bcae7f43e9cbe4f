#pragma once

#include "meeting/history/archive.h"
#include "meeting/log.h"
#include "meeting/outbox.h"
#include "mesh/allowance.h"

namespace tidemesh::meeting {

// Follows orders, which need no keepers, until three other members have them on their disks. The pages of a
// close count as orders. Only receipts count as copies, wherever this node has an order from.
class Custody {
 public:
  static constexpr size_t kCopies = 3;

  // `is_safe_here` says for which ids this node gives its own receipt.
  Custody(const Log& log, const Archive& archive, const Mesh& mesh, Outbox& outbox,
          std::function<bool(EntryId)> is_safe_here)
      : log_(log),
        archive_(archive),
        mesh_(mesh),
        outbox_(outbox),
        is_safe_here_(std::move(is_safe_here)),
        random_(~static_cast<uint32_t>(mesh.self().run)) {}

  // `author` is whom fewest_copies() tells of it: this node's user or a guest.
  void add(Instant now, EntryId id, const PeerId& author = {});
  void note(const MeshEvent& event);
  void handle(Peer from, const AskReceipts& ask);
  void handle(Instant now, Peer from, const Receipts& receipts);
  void handle(Instant now, Peer from, PassedOn message);
  // While this node is in the meeting, and has caught up.
  void tick(Instant now);
  // Call after anything else.
  void pump(Instant now);

  // How many other members have it on their disks, up to kCopies. Nothing while it is worth waiting for more,
  // or no disk at all has it. Whoever confirms it with fewer must say so.
  std::optional<size_t> copies(EntryId id) const;
  // The same for the worst of that author's. Nothing unless some have fewer than kCopies.
  std::optional<size_t> fewest_copies(const PeerId& author) const;
  bool is_sent(EntryId id) const { return sent_.contains(id); }
  // It has been added, and is neither sent nor replaced by another.
  bool is_open(EntryId id) const { return items_.contains(id); }
  bool has_receipt(EntryId id, Peer from) const;
  // A chair who has been dismissed has a reason to tell nobody of an order.
  bool keeps_orders(Peer peer) const;
  // Those that are not sent yet, and were added with an author.
  std::vector<EntryId> own_orders() const;
  Instant last_receipt_at() const { return last_receipt_at_; }
  uint64_t changes() const { return changes_; }

 private:
  struct Item {
    PeerId author;
    Instant since;
    bool is_awaited = true;                // by whoever is to confirm it
    std::map<PeerId, uint64_t> holders{};  // each with the count of arrivals at its receipt
  };

  void end_waits(Instant now);
  bool is_worth_waiting_for(Instant now, const Item& item) const;
  bool is_due_from(const Item& item, Peer peer) const;
  bool has_too_few_links() const;
  void ask(Instant now);
  std::vector<EntryId> unconfirmed_by(Peer peer);
  void ask_beyond_links(Instant now, Peer through);
  Mac proof_of(PassedOn answer, Peer other_end) const;

  const Log& log_;
  const Archive& archive_;
  const Mesh& mesh_;
  Outbox& outbox_;
  std::function<bool(EntryId)> is_safe_here_;
  Random random_;
  uint64_t arrivals_ = 0;
  std::map<Peer, uint64_t> arrived_as_;  // by that count
  std::map<EntryId, Item> items_;        // those that are not sent yet
  std::set<EntryId> sent_;
  std::map<PeerId, size_t> fewest_;
  std::map<Peer, AskReceipts> owed_;  // asked for while those entries were on their way to the disk
  // When each was first asked after its last receipt. Those with no link are taken together.
  std::map<std::optional<Peer>, Instant> unanswered_since_;
  Instant last_receipt_at_ = kLongAgo;
  Instant ask_at_ = kLongAgo;
  Instant pump_at_ = kLongAgo;
  bool is_pressing_ = false;
  bool awaits_any_ = false;
  Duration gap_{};
  uint64_t changes_ = 0;
  uint64_t changes_counted_ = 0;
  std::map<Peer, Allowance> proving_;  // by the member who passes it on
};

}  // namespace tidemesh::meeting
