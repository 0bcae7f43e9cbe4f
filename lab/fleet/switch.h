#pragma once

#include "fleet/port_block.h"
#include "fleet/shard.h"
#include "fleet/shared_cable.h"
#include "fleet/ticker.h"

namespace tidemesh::lab {

// The network between real processes. A peer binds plan().inside() and sends to others' outside addresses.
// Those all lead here, and what the link model lets through goes on from the sender's outside address, as
// through a NAT. It works on threads of its own until it is stopped or destroyed.
class Switch {
 public:
  using SendAway = std::function<void(ByteView parcels)>;
  // For a run on several hosts: the peers that are on this one, and who takes parcels to the others.
  struct Part {
    std::vector<PeerIndex> peers;
    SendAway send_away;  // is called on several threads at once
  };

  // The scenario, the cast and the clock must outlive it.
  static Result<std::unique_ptr<Switch>> start(const Scenario& scenario, const Cast& cast,
                                               const TrueClock& clock, std::optional<Part> part = {},
                                               bool with_cables = false);

  const AddressPlan& plan() const { return plan_; }
  const std::map<PeerIndex, SharedCable>& cables() const { return cables_; }
  GuestSockets& sockets_of(PeerIndex guest) { return shards_[shard_for(guest)]->sockets_of(guest); }
  // Carries out a cue about links, cuts, moves or floods, and ignores any other.
  void apply(const Cue& cue);
  // Takes parcels that came from another host. For any thread.
  void accept(ByteView parcels);
  void stop();

  // Brings `log` up to date with what the peer has offered, and been sent, since `from`.
  void copy_offered(PeerIndex peer, Duration from, PeerLog& log);
  SwitchTally tally();

 private:
  explicit Switch(const Cast& cast) : cast_(cast) {}
  void dispatch(HeldBatch& batch);
  bool is_here(PeerIndex peer) const { return peer < here_.size() && here_[peer]; }
  size_t shard_for(PeerIndex peer) const { return shard_of(cast_.first_on_line_of(peer), shards_.size()); }

  const Cast& cast_;
  Fd claim_;
  AddressPlan plan_;
  std::vector<bool> here_;
  SendAway send_away_;
  std::map<PeerIndex, SharedCable> cables_;
  std::vector<std::unique_ptr<Shard>> shards_;
  std::vector<std::unique_ptr<Ticker>> tickers_;  // one for each shard; last, so they stop first
};

}  // namespace tidemesh::lab
