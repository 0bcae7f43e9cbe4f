#pragma once

#include <set>
#include <unordered_map>

#include "meeting/history/exchange.h"

namespace tidemesh::meeting {

// Finds out, when somebody asks, of which live runs this node holds everything.
//
// The asker sends a wave through the meeting. Each node passes it on, and makes sure that it holds all that
// those hold who had it from that node. It then echoes their runs and its own. So a run that comes back to
// the asker had nothing, when the wave began, that the asker now lacks. No clock is trusted, and a wait that
// ends only leaves runs out. See journal/whole-by-evidence.md.
class Canvass {
 public:
  struct Hooks {
    std::function<bool(Peer)> trusts;
    std::function<void(Instant, Peer)> compare_orders_with;
    // This node has taken ballots or visits that are not yet in the archive.
    std::function<bool()> has_unwritten;
    std::function<bool()> has_loss;
  };
  // Of this node's own waves about one section. Each time is when a wave began.
  struct Findings {
    std::unordered_map<RunTag, Instant> held_as_of;
    Instant ended = kLongAgo;  // the latest that has come back from all who answered
    Instant ended_wide = kLongAgo;

    bool holds(RunTag run, Instant since) const {
      const auto found = held_as_of.find(run);
      return found != held_as_of.end() && found->second >= since;
    }
  };

  Canvass(const Archive& archive, const Log& log, Mesh& mesh, Outbox& outbox, Exchange& exchange, Hooks hooks)
      : archive_(archive),
        log_(log),
        mesh_(mesh),
        outbox_(outbox),
        exchange_(exchange),
        hooks_(std::move(hooks)) {}

  // Waves go out for as long as this is repeated. Each covers the visits and the orders too.
  void want(Section section, Instant since, Instant now) const;
  const Findings& findings(Section section) const { return inquiries_[history_place(section)].findings; }

  // These must come from members who are trusted.
  void handle(Instant now, Peer from, const Wave& wave);
  void handle(Instant now, Peer from, const Echo& echo);
  void forget(Peer peer);
  // Call whenever the archive may have changed, and about ten times a second.
  void pump(Instant now);

 private:
  struct Inquiry {
    Findings findings;
    mutable Instant wanted_since = kLongAgo;
    mutable Instant wanted_at = kLongAgo;
    mutable bool has_missed = false;  // a wave has ended, and did not settle its question
    Instant began_at = kLongAgo;      // the latest wave
    bool was_wide = false;
  };
  // A member to whom this node has passed a wave.
  struct Branch {
    int unanswered = 0;  // times that it has been asked since it was last heard
    Instant ask_at = kLongAgo;
    uint64_t echoed = 0;  // runs
    // Those of them whose entries this node may yet lack, and when the last came.
    std::vector<RunTag> unproven{};
    Instant unproven_since = kLongAgo;
    Echo::Hashes hashes{};
    bool has_same_orders = false;
    bool has_ended = false;
  };
  // This node's share in one wave.
  struct Share {
    Section section;
    bool is_wide;
    Instant began_at;
    std::optional<Peer> parent;  // none at the asker
    std::map<Peer, Branch> branches{};
    std::vector<RunTag> runs{};
    bool awaits_itself = true;
    uint64_t parent_has = 0;
    bool owes_echo = false;

    bool has_ended() const { return branches.empty() && !awaits_itself; }
  };

  void begin_own_waves(Instant now);
  void join(Instant now, uint64_t id, Share share);
  bool is_proven(Instant now, Section section, Peer peer, Branch& branch);
  void review(Instant now, Share& share);
  uint64_t orders_hash() const;
  Echo::Hashes hashes(Section section) const;
  void send(Instant now);

  const Archive& archive_;
  const Log& log_;
  Mesh& mesh_;
  Outbox& outbox_;
  Exchange& exchange_;
  Hooks hooks_;
  std::array<Inquiry, kHistorySections.size()> inquiries_;
  std::map<uint64_t, Share> shares_;
  std::deque<uint64_t> by_age_;
  std::set<uint64_t> busy_;
  std::set<std::pair<Peer, uint64_t>> to_decline_;  // they passed on a wave that this node had from another
  mutable std::pair<uint64_t, uint64_t> orders_hash_;  // the log's, and what that made
  uint32_t waves_ = 0;
  uint64_t losses_ = 0;
  uint64_t served_ = 0;  // the wave for which it last sent
  Allowance sending_;
};

}  // namespace tidemesh::meeting
