#include "wire/renewed_aead.h"

#include <sodium.h>

#include <utility>

namespace tidemesh {
namespace {

Key key_after(const Key& key) { return derive_key(key, "tidemesh 1 next link key"); }

}  // namespace

RenewedAead::Neighbours::~Neighbours() { sodium_memzero(next_key.data(), next_key.size()); }

RenewedAead::RenewedAead(const Key& first) : current_(first), neighbours_(std::make_unique<Neighbours>()) {
  neighbours_->next_key = key_after(first);
}

Aead& RenewedAead::next() {
  std::optional<Aead>& next = neighbours_->next;
  return next ? *next : next.emplace(neighbours_->next_key);
}

void RenewedAead::renew() {
  neighbours_->previous = std::exchange(current_, std::move(next()));
  neighbours_->next.reset();
  neighbours_->next_key = key_after(neighbours_->next_key);
  first_nonce_ += kNoncesPerKey;
}

std::optional<MutableBytes> RenewedAead::open_under_neighbour(uint64_t nonce, ByteView associated,
                                                              MutableBytes message) {
  const uint64_t key = nonce / kNoncesPerKey;
  const uint64_t current = first_nonce_ / kNoncesPerKey;
  if (std::optional<Aead>& previous = neighbours_->previous; previous && key + 1 == current)
    return previous->open(nonce, associated, message);
  if (key != current + 1) return std::nullopt;
  const std::optional<MutableBytes> text = next().open(nonce, associated, message);
  if (text) renew();
  return text;
}

}  // namespace tidemesh
