#pragma once

#include <deque>

#include "meeting/messages.h"
#include "mesh/mesh.h"

namespace tidemesh::meeting {

// Holds all of the log's traffic to a small share of the uplink, whatever members say and however much a
// newcomer has to fetch. What does not fit is dropped, and a later comparison makes up for it.
class Outbox {
 public:
  enum class Priority : uint8_t { order, news, history };

  Outbox(Mesh& mesh, Counters& counters, Instant now) : mesh_(mesh), counters_(counters), filled_at_(now) {}

  void send(Peer to, const Message& message, Priority priority);
  bool has_history_for(Peer peer) const;
  void forget(Peer peer);

  // Hands the mesh what the pace allows.
  void flush(Instant now);
  Instant next_wake() const;

 private:
  struct Item {
    Peer to;
    Bytes bytes;
  };
  struct Queue {
    std::deque<Item> items;
    size_t bytes = 0;
  };

  Rate pace() const;

  Mesh& mesh_;
  Counters& counters_;
  std::array<Queue, 3> queues_;  // by priority
  double credit_bytes_ = 0;
  Instant filled_at_;
};

}  // namespace tidemesh::meeting
