#pragma once

#include <deque>

#include "meeting/messages.h"
#include "meeting/owed_orders.h"
#include "mesh/mesh.h"

namespace tidemesh::meeting {

// Holds all of the log's traffic to a small share of an uplink with media, whatever members say and whatever
// a newcomer has to fetch. Urgent new orders go before all else. The rest share what is left, orders most and
// history least, so that none starves another: a crowd that asks for orders would, and so would a busy chat
// on a thin line. The first copies of what this node writes have a lane to themselves, since nobody else can
// pass that on. A message that does not fit is dropped, and a later comparison makes up for it.
class Outbox {
 public:
  enum class Priority : uint8_t {
    order,
    own,
    news,
    history,
    archive,  // old chat and visits
    senders,  // where a guest with a camera or microphone is hosted: it is dark until that has spread
  };

  Outbox(const Log& log, Mesh& mesh, Counters& counters, Instant now)
      : mesh_(mesh),
        counters_(counters),
        urgent_(log, ages_, true),
        certificates_(log, ages_, true),
        fetched_(log, ages_, false),
        filled_at_(now) {}

  // False if it does not fit.
  bool send(Peer to, const Message& message, Priority priority);
  // For the keepers' leader, which paces itself. All saving waits for these few.
  void send_at_once(Peer to, const Message& message);
  // For orders, which must be in the log by the next flush. This node's own are never dropped.
  void push_order(Peer to, const Entry& order, bool own);
  // Pushes it again, ahead of all else.
  void repeat_order(Peer to, const Entry& order);
  void send_order(Peer to, const Entry& order, Urgency urgency);
  bool has_orders_for(Peer peer) const { return fetched_.has_any_for(peer); }
  bool has_pushes_for(Peer peer) const {
    return urgent_.has_any_for(peer) || certificates_.has_any_for(peer);
  }
  bool is_talking() const { return is_waiting(Lane::talk); }
  // More of that waits than can leave in a moment.
  bool is_backed_up(Priority priority = Priority::order) const;
  bool has_history_for(Peer peer) const;
  // That member has been seen to have all the orders that this node has.
  void forget_orders_for(Peer peer);
  void forget(Peer peer);
  // While the node is back from an absence and has yet to catch up. No media uses its uplink then.
  void set_hurried(bool hurried) { hurried_ = hurried; }
  // So many members wait for more of the history than has been queued. Call before each flush.
  void note_backlog(Instant now, size_t askers, bool is_large_vote);
  // That has gone on for some seconds.
  bool has_backlog(Instant now) const;

  // Each closing leaves with its age.
  Stopwatch& ages() { return ages_; }

  Rate pace() const;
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
  enum class Lane : uint8_t { talk, fetched, certificates, own, news, history, archive, senders, urgent };
  static constexpr size_t kSharingLanes = 8;  // all but the last

  Rate usual_pace() const;
  static size_t queue_of(Lane lane);
  bool is_waiting(Lane lane) const;
  std::optional<Lane> next_lane() const;
  Item take(Lane lane);
  void charge(Lane lane, double bytes);

  Mesh& mesh_;
  Counters& counters_;
  std::array<Queue, 6> queues_;  // by priority
  Stopwatch ages_;
  OwedOrders urgent_;
  OwedOrders certificates_;
  OwedOrders fetched_;
  std::array<double, kSharingLanes> lead_bytes_{};  // how far each is ahead of its share
  double credit_bytes_ = 0;
  Instant filled_at_;
  bool hurried_ = false;
  uint64_t media_bytes_ = 0;  // that the node had sent and received, at the last look
  Instant media_at_ = kLongAgo;
  Instant backlog_since_ = kLongAgo;
  Instant backlog_at_ = kLongAgo;
  size_t hurried_askers_ = 0;
  size_t downlinks_ = 1;  // among which its pace is shared
};

}  // namespace tidemesh::meeting
