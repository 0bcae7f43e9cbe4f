#pragma once

#include <array>
#include <vector>

#include "base/flat_map.h"
#include "base/ids.h"
#include "base/peer.h"
#include "governor/local_health.h"

namespace tidemesh {

// What is held against a peer.
enum class PeerMark : uint8_t {
  failed_to_deliver,  // the frames that it says it has
  slow,               // its round trip has grown, and the other gateways' have not
  closed,             // it says that it is leaving, or swamped
  dead_end,           // of one stream: that does not come this way, or it has just been handed over
  disputed,           // of one stream: what it sends is false, or its source cheats
  withholder,         // it kept back a stream that others were getting
  on_trial,           // it has lately failed, and has not made up for that
  failed_to_relay,    // the symbols that it was given
  convicted,          // it spoils symbols, and is believed in nobody's name
  denounced,          // others say so, and the other relays can do its work
  poor_guardian,      // it does not answer, or lacks most of the streams
};

// What a peer may do for this node. Each of the first five asks more than the one before.
enum class PeerRole : uint8_t {
  feeder,        // go on sending what it does
  gateway,       // the same, as a viewer's gateway
  upstream,      // be turned to for a stream
  new_upstream,  // be moved to while there are others
  heir,          // have a region's stream depend on it, as nominee or standby
  relay,
  hub,
  guardian,
};

// The one table of this node's peers: how each keeps up, and which work it may be given. Reports are compared
// with each other, so a queue on one member's line or machine sends its work elsewhere, and one that all
// share moves nothing. A peer of which nothing is known is taken to be well.
class PeerHealth {
 public:
  struct Entry {
    Peer peer;
    PeerMark mark;
    Instant until;
    StreamId stream{};  // that it is of; or for a withholder, one of the source that it kept back
  };

  // Call every few tens of milliseconds.
  void observe(Instant now, const LocalHealth& local);
  void hear(Instant now, Peer peer, const HealthReport& report) { rows_.obtain(peer) = {peer, report, now}; }
  void forget(Peer peer);

  // A mark that is there already is kept for the longer of the two times.
  void mark(const Entry& entry);
  void lift(PeerMark mark, std::optional<Peer> from_only = {});
  void expire(Instant now);
  // Their times may be changed.
  std::span<Entry> marks() { return marks_; }
  bool has(Peer peer, PeerMark mark, StreamId stream = {}) const;
  bool allows(Peer peer, PeerRole role, StreamId stream = {}) const;

  const HealthReport& own() const { return own_; }
  HealthReport of(Peer peer) const;
  // Of the neighbour in the middle: see LocalHealth.
  double usual_strain() const { return usual_.strain; }
  double usual_thrift() const { return LocalHealth::thrift_at(usual_.strain); }
  // From 0 to 1: how far it is a *straggler*, whose line or machine is full or stalls while others' do not.
  double level(Peer peer) const { return level_of(of(peer)); }
  double own_level() const { return level_of({lasting_.own, own_.strain, own_.tail}); }
  // This node stalls so much more than the others that its misses are no reason to buy spares or to move.
  bool stalls() const;
  // From 0 to 1: the prompter members here have nothing like the queue that most of this node's links have.
  double others_are_prompt() const { return level_of({lasting_.common}); }

 private:
  struct Row {
    Peer peer{};
    HealthReport report;
    Instant at;
  };
  struct Lags {
    Duration own{}, common{};
  };

  double level_of(const HealthReport& report) const;
  bool has_any(Peer peer, uint32_t marks, StreamId stream) const;

  FlatMap<Peer, Row> rows_;
  std::vector<Entry> marks_;  // the oldest first
  HealthReport own_, usual_;
  Instant compared_at_ = kLongAgo;
  // Over the time that others' reports take to come, or this node would be alone at the start of any shock.
  std::array<Lags, 8> recent_{};
  Lags lasting_;  // the least of those
};

}  // namespace tidemesh
