#include "relay/padding.h"

#include <algorithm>
#include <array>

#include "base/algorithms.h"

namespace tidemesh {
namespace {

// The second byte, if there is one, is how many full datagrams the sender wants back.
constexpr uint8_t kPaddingRecord = 0xff;
constexpr std::array<uint8_t, kMaxPayloadBytes> kFull{kPaddingRecord};

constexpr size_t kPeers = 5;
constexpr int kLoneTailDivisor = 3;
constexpr size_t kUsualRequest = 6;
constexpr size_t kLargestRequest = 24;
// With this gap after each datagram owed, obliging others takes at most 1.1 Mbit/s however much they ask.
constexpr Duration kGapPerDatagram = 10ms;

}  // namespace

bool Padding::handle_payload(Instant now, Peer from, ByteView payload) {
  if (payload.front() != kPaddingRecord) return false;
  if (payload.size() > 1 && payload[1] > 0 && now >= obliging_from_) {
    owed_to_ = from;
    owed_ = std::min<size_t>(payload[1], kLargestRequest);
    obliging_from_ = now + kGapPerDatagram * static_cast<int>(owed_);
  }
  return true;
}

// The next `count` in turn, in case one of them is what held up the last train.
void Padding::take_turns(std::span<const Peer> among, size_t count, std::vector<Peer>& chosen) {
  chosen.clear();
  while (chosen.size() < count) chosen.push_back(among[turn_++ % among.size()]);
}

std::span<const Peer> Padding::candidates(size_t fewest_neighbours) const {
  return mesh_.neighbours().size() < fewest_neighbours ? mesh_.linked() : mesh_.neighbours();
}

void Padding::start_train(Instant now, size_t datagrams, Rate capacity) {
  const std::span<const Peer> peers = candidates(kPeers);
  take_turns(peers, std::min(kPeers, peers.size()), train_peers_);
  full_left_ = peers.empty() ? 0 : datagrams;
  timed_left_ = train_peers_.size();
  // With one peer the narrow link may be its downlink, and jitter could let the tail reach that first.
  const Duration train_time = capacity.time_for(static_cast<double>(datagrams * kMaxDatagramBytes));
  tail_at_ = peers.size() == 1 ? now + train_time / kLoneTailDivisor : now;
}

bool Padding::poll_train(Instant now, Datagram& out) {
  bool sealed = false;
  if (full_left_ > 0) {
    sealed = mesh_.seal(now, train_peers_[--full_left_ % train_peers_.size()], kFull, out);
  } else if (timed_left_ > 0) {
    const Peer peer = train_peers_[--timed_left_];
    mesh_.probe(now, peer);
    sealed = mesh_.seal(now, peer, ByteView{kFull}.first(1), out);
  }
  // A train with a gap in it would prove too much.
  if (!sealed) full_left_ = timed_left_ = 0;
  return sealed;
}

void Padding::ask_for(size_t datagrams) {
  const std::span<const Peer> all = candidates(1);
  const std::span<const Peer> peers = all.first(std::min(all.size(), 2 * kPeers));
  const size_t count = std::min({peers.size(), kPeers, divide_up(datagrams, kUsualRequest)});
  if (count == 0) return;
  take_turns(peers, count, to_ask_);
  asked_of_each_ = static_cast<uint8_t>(std::min(divide_up(datagrams, count), kLargestRequest));
}

bool Padding::poll_transmit(Instant now, Datagram& out) {
  while (!to_ask_.empty()) {
    const Peer peer = to_ask_.back();
    to_ask_.pop_back();
    if (mesh_.seal(now, peer, std::array{kPaddingRecord, asked_of_each_}, out)) return true;
  }
  if (owed_ == 0) return false;
  const bool sealed = mesh_.seal(now, owed_to_, kFull, out);
  owed_ = sealed ? owed_ - 1 : 0;
  return sealed;
}

}  // namespace tidemesh
