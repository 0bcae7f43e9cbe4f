#include "platform/udp_paths.h"

#include <algorithm>
#include <bit>
#include <random>

#include "platform/network.h"

namespace tidemesh {
namespace {

// Four times the peers of a node that 4,000 others talk to.
constexpr int kSetBits = 11;
constexpr size_t kPlacesInSet = 8;
// A link that works is heard every 750 ms, and a guest more often.
constexpr Duration kSilence = 2s;

}  // namespace

std::span<UdpPaths::Peer> UdpPaths::places_for(const Address& address) {
  const auto words = std::bit_cast<std::array<uint64_t, 2>>(address.ip);
  uint64_t hash = (address.port + key_[2]) * key_[2];
  for (size_t i = 0; i < words.size(); ++i) hash = (std::rotl(hash, 32) ^ words[i]) * key_[i];
  hash = (hash ^ hash >> 32) * key_[2];
  return std::span{peers_}.subspan((hash >> (64 - kSetBits)) * kPlacesInSet, kPlacesInSet);
}

UdpPaths::Peer* UdpPaths::find(const Address& address) {
  if (peers_.empty()) return nullptr;
  const std::span<Peer> places = places_for(address);
  const auto found = std::ranges::find(places, address, &Peer::address);
  return found == places.end() ? nullptr : &*found;
}

Address UdpPaths::on_arrival(Instant at, const Address& from, const std::optional<Address>& asked) {
  if (asked && peers_.empty()) {
    peers_.resize(kPlacesInSet << kSetBits);
    std::random_device device;
    for (uint64_t& word : key_) word = uint64_t{device()} << 32 | device() | 1;
  }
  if (asked) {
    Peer* peer = find(from);
    // A flood of strangers is not answered, so it pushes out nobody who is.
    const auto worth = [at](const Peer& each) {
      return std::pair{each.source != Source::undecided && each.heard_at + kSilence > at, each.heard_at};
    };
    if (!peer) peer = &(*std::ranges::min_element(places_for(from), {}, worth) = {.address = from});
    // After a silence the routes may be others.
    if (peer->asked != *asked || peer->heard_at + kSilence <= at) peer->source = Source::undecided;
    peer->asked = *asked;
    peer->heard_at = at;
  }
  return nat64_ ? nat64_->to_v4(from) : from;
}

UdpPaths::Path UdpPaths::path_to(Instant now, const Address& peer) {
  const Address to = nat64_ ? nat64_->to_v6(peer) : peer;
  Peer* known = find(to);
  if (!known) return {to};
  if (known->source == Source::undecided) {
    const std::optional<Address> usual = source_towards(to);
    known->source = usual && usual->has_ip_of(known->asked) ? Source::usual : Source::asked;
  }
  if (known->source == Source::usual) return {to};
  // That address may have lost its way out, so a silent peer is tried from both.
  known->odd_turn = !known->odd_turn;
  if (known->heard_at + kSilence <= now && known->odd_turn) return {to};
  return {to, known->asked};
}

bool UdpPaths::is_plain(const Address& peer) {
  const Peer* known = find(peer);
  return !nat64_ && (!known || known->source == Source::usual);
}

void UdpPaths::forget(const Address& to) {
  if (Peer* known = find(to)) *known = {};
}

}  // namespace tidemesh
