#include "sim/ice_checks.h"

namespace tidemesh::lab {
namespace {

// Chromium's. The candidates take turns.
constexpr Duration kGapWhileSearching = 48ms;
constexpr Duration kConsentGap = 2500ms;

}  // namespace

std::optional<Address> IceChecks::poll(Instant now) {
  if (now < next_at_) return std::nullopt;
  next_at_ = now + (searching_ ? kGapWhileSearching : kConsentGap);
  return searching_ ? candidates_[sent_++ % candidates_.size()] : path_;
}

void IceChecks::handle_answer(Instant now, const Address& from) {
  if (!std::exchange(searching_, false)) return;
  path_ = from;
  next_at_ = now + kConsentGap;
}

void IceChecks::restart(const guest::Door& door) {
  candidates_ = door.via;
  candidates_.insert(candidates_.begin() + !door.via.empty(), door.addresses.begin(), door.addresses.end());
  searching_ = true;
  sent_ = 0;
  next_at_ = kLongAgo;
}

}  // namespace tidemesh::lab
