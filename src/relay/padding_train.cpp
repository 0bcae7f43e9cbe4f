#include "relay/padding_train.h"

#include <array>

namespace tidemesh {
namespace {

constexpr std::array<uint8_t, kMaxPayloadBytes> kPadding{0xff};
constexpr size_t kPeers = 5;

}  // namespace

bool is_padding(ByteView payload) { return payload.front() == kPadding.front(); }

void PaddingTrain::start(size_t datagrams) {
  // Each train has other peers, in case one of them is what held up the last.
  const std::span<const Peer> peers = mesh_.neighbours().empty() ? mesh_.linked() : mesh_.neighbours();
  peers_.clear();
  while (peers_.size() < std::min(kPeers, peers.size())) peers_.push_back(peers[turn_++ % peers.size()]);
  full_left_ = peers_.empty() ? 0 : datagrams;
  timed_left_ = peers_.size();
}

bool PaddingTrain::poll_transmit(Instant now, Datagram& out) {
  bool sealed = false;
  if (full_left_ > 0) {
    sealed = mesh_.seal(now, peers_[--full_left_ % peers_.size()], kPadding, out);
  } else if (timed_left_ > 0) {
    const Peer peer = peers_[--timed_left_];
    mesh_.probe(now, peer);
    sealed = mesh_.seal(now, peer, ByteView{kPadding}.first(1), out);
  }
  // A train with a gap in it would prove too much.
  if (!sealed) full_left_ = timed_left_ = 0;
  return sealed;
}

}  // namespace tidemesh
