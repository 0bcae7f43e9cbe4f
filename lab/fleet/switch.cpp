#include "fleet/switch.h"

#include <algorithm>
#include <numeric>

#include "fleet/parcel.h"

namespace tidemesh::lab {
namespace {

// A datagram is late by half of this on average.
constexpr Duration kTick = 500us;
// In the daily call that is 35,000 datagrams a second, which took 0.4 of a core on the slowest hosts tried.
constexpr size_t kPeersPerShard = 13;
constexpr size_t kCabledPeersPerShard = 26;

bool needs_many_ports(const PeerSpec& peer) { return peer.guest || peer.nat == Nat::symmetric; }

void copy_since(Duration from, const OfferedBytes& all, OfferedBytes& log) {
  const size_t first = std::min<size_t>(std::max(from, Duration{}) / OfferedBytes::kSlot, log.slots.size());
  log.slots.resize(first);
  log.slots.insert(log.slots.end(), all.slots.begin() + static_cast<ptrdiff_t>(first), all.slots.end());
}

}  // namespace

Result<std::unique_ptr<Switch>> Switch::start(const Scenario& scenario, const Cast& cast,
                                              const TrueClock& clock, std::optional<Part> part,
                                              bool with_cables) {
  std::vector<PeerIndex> peers(cast.peers.size());
  std::iota(peers.begin(), peers.end(), 0);
  if (part) peers = part->peers;

  const size_t shards = threads_for(peers.size(), with_cables ? kCabledPeersPerShard : kPeersPerShard);
  Result<PortBlock> block = take_port_block({.shards = shards,
                                             .many_ports = std::ranges::any_of(cast.peers, needs_many_ports),
                                             .sites = cast.sites,
                                             .same_on_all_hosts = part.has_value()});
  if (!block) return tl::unexpected{block.error()};

  std::unique_ptr<Switch> self{new Switch{cast}};
  self->claim_ = std::move(block->claim);
  self->plan_ = block->plan;
  self->here_.resize(cast.peers.size());
  if (part) self->send_away_ = std::move(part->send_away);
  std::vector<std::vector<PeerIndex>> shares(shards);
  for (const PeerIndex peer : peers) {
    self->here_[peer] = true;
    shares[shard_of(cast.first_on_line_of(peer), shards)].push_back(peer);
  }
  for (size_t i = 0; i < shards; ++i) {
    self->shards_.push_back(std::make_unique<Shard>(scenario, cast, shares[i], block->plan,
                                                    std::move(block->sockets[i]), clock,
                                                    std::bind_front(&Switch::dispatch, self.get())));
  }
  for (const PeerIndex peer : peers) {
    // Those who share a line must be read in the order of time, which only one socket gives.
    if (!with_cables || cast.peers[peer].guest || cast.peers[peer].site) continue;
    Result<SharedCable> made = SharedCable::create();
    if (!made) return tl::unexpected{made.error()};
    self->shards_[self->shard_for(peer)]->plug_in(peer, *made->cable);
    self->cables_.emplace(peer, std::move(*made));
  }
  for (const auto& shard : self->shards_) {
    self->tickers_.push_back(
        std::make_unique<Ticker>("switch", kTick, std::bind_front(&Shard::tick, shard.get())));
  }
  return self;
}

void Switch::dispatch(HeldBatch& batch) {
  Bytes parcels;
  std::vector<HeldBatch> by_shard(shards_.size());
  for (std::unique_ptr<Held>& held : batch) {
    if (const PeerIndex receiver = held->envelope.receiver; is_here(receiver)) {
      by_shard[shard_for(receiver)].push_back(std::move(held));
    } else {
      append_parcel(held->envelope, held->datagram, parcels);
    }
  }
  for (size_t i = 0; i < shards_.size(); ++i) {
    if (!by_shard[i].empty()) shards_[i]->post(by_shard[i]);
  }
  if (send_away_ && !parcels.empty()) send_away_(parcels);
}

void Switch::accept(ByteView parcels) {
  HeldBatch batch;
  for_each_parcel(parcels, [&](const Envelope& envelope, ByteView datagram) {
    if (is_here(envelope.receiver))
      batch.push_back(std::make_unique<Held>(envelope, Bytes{datagram.begin(), datagram.end()}));
  });
  dispatch(batch);
}

void Switch::apply(const Cue& cue) {
  const auto held = tickers_[shard_for(cue.peer)]->hold();
  shards_[shard_for(cue.peer)]->apply(cue);
}

void Switch::stop() {
  for (const auto& ticker : tickers_) ticker->stop();
}

void Switch::copy_offered(PeerIndex peer, Duration from, PeerLog& log) {
  const auto held = tickers_[shard_for(peer)]->hold();
  copy_since(from, shards_[shard_for(peer)]->offered(peer), log.offered);
  copy_since(from, shards_[shard_for(peer)]->inbound(peer), log.inbound);
}

SwitchTally Switch::tally() {
  SwitchTally total;
  for (size_t i = 0; i < shards_.size(); ++i) {
    const auto held = tickers_[i]->hold();
    total.merge(shards_[i]->tally());
  }
  return total;
}

}  // namespace tidemesh::lab
