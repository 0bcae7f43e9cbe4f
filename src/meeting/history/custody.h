#pragma once

#include "meeting/history/archive.h"
#include "meeting/history/transcript.h"
#include "meeting/keeping/holdings.h"
#include "meeting/keeping/quorum.h"
#include "meeting/outbox.h"
#include "mesh/allowance.h"

namespace tidemesh::meeting {

enum class ChatState : uint8_t { received, sending, delivered, sent };

// Follows what this node and its guests have signed until it is safe: three other members have it on their
// disks, and unless it is an order, the keepers have saved it. Only receipts count as copies, wherever this
// node has an entry from.
class Custody {
 public:
  static constexpr size_t kCopies = 3;
  // The pages of a close count as orders.
  enum class Kind : uint8_t { message, ballot, caption, order };

  // `is_safe_here` says for which ids this node gives its own receipt.
  Custody(const Log& log, const Archive& archive, Transcript& transcript, const Mesh& mesh, Outbox& outbox,
          const Holdings& holdings, const Quorum& quorum, std::function<bool(EntryId)> is_safe_here)
      : log_(log),
        archive_(archive),
        transcript_(transcript),
        mesh_(mesh),
        outbox_(outbox),
        holdings_(holdings),
        quorum_(quorum),
        is_safe_here_(std::move(is_safe_here)),
        random_(~static_cast<uint32_t>(mesh.self().run)) {}

  // One that was sent in an earlier run.
  void restore(EntryId id) { sent_.insert(id); }
  // One that has just been written, here or by a guest. `author` is whom fewest_copies() tells of it.
  void add(Instant now, EntryId id, Kind kind, const PeerId& author = {});
  // Of every message as it comes into the archive.
  void note(Instant now, const Entry& message);
  void note(const MeshEvent& event);
  void handle(Peer from, const AskReceipts& ask);
  void handle(Instant now, Peer from, const Receipts& receipts);
  void handle(Instant now, Peer from, PassedOn message);
  // While this node is in the meeting, and has caught up.
  void tick(Instant now);
  // Call after anything else.
  void pump(Instant now);

  // How many other members have it on their disks, up to kCopies. Nothing while it is worth waiting for more,
  // or for the keepers, or no disk at all has it. Whoever confirms it with fewer must say so.
  std::optional<size_t> copies(EntryId id) const;
  // The same for the worst of that author's. Nothing unless some have fewer than kCopies.
  std::optional<size_t> fewest_copies(const PeerId& author, Kind kind) const;
  bool is_sent(EntryId id) const { return sent_.contains(id) || sent_in_this_run_.contains(id); }
  // It needs the keepers, and they have yet to save it.
  bool is_pending(EntryId id) const;
  // It has been added, and is neither sent nor an order that another has replaced.
  bool is_open(EntryId id) const { return items_.contains(id); }
  bool has_receipt(EntryId id, Peer from) const;
  // A chair who has been dismissed has a reason to tell nobody of an order.
  bool keeps_orders(Peer peer) const;
  // Those that are not sent yet, and were added with an author.
  std::vector<EntryId> own_orders() const;
  bool was_given_in_this_run(EntryId order) const { return given_in_this_run_.contains(order); }
  Instant last_receipt_at() const { return last_receipt_at_; }
  uint64_t changes() const { return changes_; }

  // Of a message by this node or one of its guests.
  ChatState state_of(EntryId message) const;
  bool has_news_that_nobody_holds() const { return !only_here_.empty(); }
  // The messages and ballots, whose authors are shown in later runs too how far they have come.
  const std::set<EntryId>& sent() const { return sent_; }
  bool has_newly_sent() const { return !newly_sent_.empty(); }
  // Those of them that have become safe since the last call.
  std::vector<EntryId> take_sent() { return std::exchange(newly_sent_, {}); }

 private:
  struct Item {
    Kind kind;
    PeerId author;
    Instant since;
    std::map<PeerId, uint64_t> holders{};  // each with the count of arrivals at its receipt
  };

  bool take_on(Instant now, EntryId id, Kind kind, const PeerId& author = {});
  void note_sent(EntryId id, Kind kind);
  void forget(EntryId id);
  void review(Instant now);
  void end_waits(Instant now);
  bool is_worth_waiting_for(Instant now, EntryId id, const Item& item) const;
  void follow_chain();
  bool is_due_from(const Item& item, Peer peer) const;
  bool has_too_few_links() const;
  void give_owed_receipts();
  void ask(Instant now);
  std::vector<EntryId> unconfirmed_by(Peer peer);
  void ask_beyond_links(Instant now, Peer through);
  Mac proof_of(PassedOn answer, Peer other_end) const;

  const Log& log_;
  const Archive& archive_;
  Transcript& transcript_;
  const Mesh& mesh_;
  Outbox& outbox_;
  const Holdings& holdings_;
  const Quorum& quorum_;
  const keepers::Chain::Link* tip_ = nullptr;  // when it last looked for what is saved
  std::function<bool(EntryId)> is_safe_here_;
  Random random_;
  uint64_t arrivals_ = 0;
  std::map<Peer, uint64_t> arrived_as_;  // by that count
  std::map<EntryId, Item> items_;        // those that are not safe yet
  std::set<EntryId> awaited_;            // of those, by whoever is to confirm them
  std::set<EntryId> delivered_;          // of those, as the transcript was last told
  std::set<EntryId> only_here_;          // written in this run, and with no receipt
  std::set<EntryId> sent_;
  std::set<EntryId> sent_in_this_run_;
  std::set<EntryId> given_in_this_run_;
  std::vector<EntryId> newly_sent_;
  std::map<std::pair<PeerId, Kind>, size_t> fewest_;
  std::set<PeerId> authors_;          // this node and its guests, at the last review
  std::map<Peer, AskReceipts> owed_;  // asked for while those entries were on their way to the disk
  // When each was first asked after its last receipt. Those with no link are taken together.
  std::map<std::optional<Peer>, Instant> unanswered_since_;
  Instant last_receipt_at_ = kLongAgo;
  Instant ask_at_ = kLongAgo;
  Instant pump_at_ = kLongAgo;
  bool is_pressing_ = false;
  Duration gap_{};
  uint64_t changes_ = 0;
  uint64_t changes_counted_ = 0;
  std::map<Peer, Allowance> proving_;  // by the member who passes it on
};

}  // namespace tidemesh::meeting
