#pragma once

#include <deque>
#include <unordered_set>

#include "base/result.h"
#include "meeting/orders.h"
#include "meeting/outbox.h"
#include "meeting/spreading.h"

namespace tidemesh::meeting {

// Private words and their receipts. They reach every node by gossip, so they need no link between their two
// ends, and no node keeps any but in its memory. Whoever wrote one signs it afresh until a receipt comes.
class PrivateWords {
 public:
  // From its first try. It is then shown as not delivered, until a late receipt says otherwise.
  static constexpr Duration kTriedFor = 10s;

  // One that this node's user has written or been sent.
  struct Line {
    enum class State : uint8_t { received, sending, delivered, not_delivered };

    uint64_t id = 0;
    PeerId from;
    std::string name{};
    std::vector<PeerId> to{};  // of the user's own
    bool is_to_chairs = false;
    Date time = 0;
    std::string text{};
    State state = State::received;
    std::vector<PeerId> received_by{};
    uint64_t changed_as = 0;  // by version()
  };
  // One for a guest of this node, which alone can open it.
  struct Passing {
    uint64_t came_as = 0;
    Instant at;
    Entry entry;
  };
  struct Hooks {
    std::function<const Member*(const PeerId&)> find_present;
    std::function<std::string(const Member&)> name_of;
    std::function<bool()> may_serve;
  };

  PrivateWords(const Log& log, Mesh& mesh, Outbox& outbox, Hooks hooks)
      : log_(log), mesh_(mesh), outbox_(outbox), hooks_(std::move(hooks)) {}

  static bool carries(const Entry& entry) { return entry.is<PrivateWord, WordReceipt>(); }
  // `from` is nothing for a guest's.
  void handle(Instant now, Date today, std::optional<Peer> from, const Entry& entry);
  // Returns its id.
  Result<uint64_t> send(Instant now, Date today, std::vector<PeerId> to, bool is_to_chairs,
                        const std::string& text);
  // Call it several times a second.
  void tick(Instant now, Date today);

  const std::deque<Line>& lines() const { return lines_; }
  const std::deque<Passing>& passing() const { return passing_; }
  uint64_t version() const { return version_; }

 private:
  struct Try {
    PrivateWord word;
    Instant next_at;
    Instant ends_at;
  };

  void publish(Instant now, Date today, Body body);
  void pass_on(Instant now, std::optional<Peer> from, const Entry& entry);
  void take(Instant now, Date today, const Entry& entry, const PrivateWord& word);
  void take(const PeerId& reader, const WordReceipt& receipt);
  Line* find(const PeerId& from, uint64_t id);
  void add(Line line);

  const Log& log_;
  Mesh& mesh_;
  Outbox& outbox_;
  Hooks hooks_;
  std::unordered_set<EntryId> seen_;
  std::deque<EntryId> seen_in_order_;
  PushBudget pushes_;
  std::map<Peer, Allowance> checking_;
  RateLimit writing_{8, 1s};
  std::deque<Line> lines_;
  std::map<uint64_t, Try> tries_;
  std::deque<Passing> passing_;
  Stamp stamp_ = 0;
  uint64_t version_ = 0;
};

}  // namespace tidemesh::meeting
