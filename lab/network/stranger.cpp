#include "network/stranger.h"

#include "base/datagram.h"

namespace tidemesh::lab {
namespace {

constexpr uint64_t kStrangerDraws = 0x666c6f6f64;
// A newcomer replaces a random one, so that replays come from a moment ago and from long ago.
constexpr size_t kMaxOverheard = 256;

}  // namespace

Stranger::Stranger(uint64_t seed, PeerIndex victim, AddressPlan plan)
    : random_(scramble(seed ^ kStrangerDraws) + victim), victim_(victim), address_(plan.stranger()) {}

void Stranger::set_rate(Duration now, double datagrams_per_second) {
  per_second_ = datagrams_per_second;
  since_ = now;
  sent_ = 0;
  if (per_second_ <= 0) overheard_ = {};
}

void Stranger::overhear(const Envelope& envelope, ByteView bytes) {
  if (per_second_ <= 0 || bytes.empty() || envelope.is_on_lan()) return;
  Overheard& slot = overheard_.size() < kMaxOverheard ? overheard_.emplace_back()
                                                      : overheard_[random_.below(kMaxOverheard)];
  slot.envelope = envelope;
  slot.bytes.assign(bytes.begin(), bytes.end());
}

Duration Stranger::next_due() const {
  if (per_second_ <= 0) return Duration::max();
  return since_ + from_seconds(static_cast<double>(sent_) / per_second_);
}

Envelope Stranger::forge(const Address& victim, Bytes& out) {
  Envelope envelope{next_due(), victim_, address_, victim};
  ++sent_;
  if (overheard_.empty() || random_.chance(0.25)) {
    fill_with_noise(out);
    return envelope;
  }
  const Overheard& real = overheard_[random_.below(overheard_.size())];
  out = real.bytes;
  maybe_damage(out);
  // Under the real sender's address a copy gets through a NAT too.
  if (random_.chance(0.5)) {
    envelope.from = real.envelope.from;
    envelope.to = real.envelope.to;
  }
  return envelope;
}

void Stranger::fill_with_noise(Bytes& out) {
  out.resize(1 + random_.below(kMaxDatagramBytes));
  for (uint8_t& byte : out) byte = static_cast<uint8_t>(random_());
}

void Stranger::maybe_damage(Bytes& copy) {
  const size_t place = random_.below(copy.size());
  const uint64_t choice = random_.below(3);
  if (choice == 0) copy.resize(place);
  if (choice == 1) copy[place] ^= static_cast<uint8_t>(1 + random_.below(255));
}

}  // namespace tidemesh::lab
