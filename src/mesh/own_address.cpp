#include "mesh/own_address.h"

#include <algorithm>
#include <functional>

namespace tidemesh {
namespace {

constexpr size_t kObservations = 3;
constexpr Duration kViewLasts = 60s;
// Sooner than this, yet another address is an answer that was on its way, or a NAT with a pool of addresses.
constexpr Duration kShortestStay = 1500ms;
constexpr int kLanHostBits = 16;  // a guess: the host does not tell

}  // namespace

void OwnAddress::set_local(std::vector<Address> local) {
  local_ = std::move(local);
  observations_.clear();
  claim_.reset();
}

bool OwnAddress::is_local(const Address& address) const { return std::ranges::count(local_, address) > 0; }

// Both are the host's own, as with a port that the router forwards. Colleagues see the one, and the world the
// other.
bool OwnAddress::is_public_face_of(const Address& outer, const Address& inner) const {
  return outer.is_v4() && !outer.is_private() && !outer.is_loopback() && inner.is_private() &&
         is_local(outer) && is_local(inner);
}

// Members on the same LAN, or over IPv6, see an address that the host knows of and announces anyway.
bool OwnAddress::is_side_view(Instant now, const Address& seen) const {
  if (seen_at_ && is_public_face_of(*seen_at_, seen)) return true;
  if (observations_.empty() || now > observations_.back().at + kViewLasts || seen == seen_at_) return false;
  if (seen.is_v4() != seen_at_->is_v4()) return !seen.is_v4();
  return is_local(seen) && (!seen_at_->is_private() || seen.is_private());
}

bool OwnAddress::observe(Instant now, const Report& report, size_t observers) {
  const Address& seen = report.seen;
  if (is_side_view(now, seen)) return false;
  // An answer can name any run as its sender.
  const auto is_by_same = [&](const Report& each) {
    return each.observer == report.observer || each.from == report.from;
  };
  const auto earlier = std::ranges::find_if(observations_, is_by_same);
  const bool remapped = earlier != observations_.end() && earlier->seen != seen && !symmetric_;
  std::erase_if(observations_, is_by_same);

  const bool new_ip = !seen_at_ || !seen.has_ip_of(*seen_at_);
  const auto agrees = [&](const Report& each) {
    return new_ip ? each.seen.has_ip_of(seen) : each.seen == seen;
  };
  const bool borne_out = std::ranges::any_of(observations_, agrees);
  const bool claimed = seen != seen_at_ &&
                       (new_ip || remapped || (borne_out && !symmetric_) || (claim_ && claim_->seen == seen));
  const bool moved =
      !seen_at_ || is_public_face_of(seen, *seen_at_) ||
      (claimed && (borne_out || observers < 2) && (now >= moved_at_ + kShortestStay || is_local(*seen_at_)));
  claim_ = claimed && !moved ? std::optional{report} : std::nullopt;
  if (moved) {
    symmetric_ &= !seen_at_ || !is_public_face_of(seen, *seen_at_);
    moved_at_ = seen_at_ ? now : kLongAgo;
    seen_at_ = seen;
    std::erase_if(observations_, std::not_fn(agrees));
  }
  observations_.push_back({report, now});
  if (observations_.size() > kObservations) observations_.pop_front();

  if (std::ranges::count(observations_, seen, &Observation::seen) > 1 || (observers < 2 && remapped)) {
    symmetric_ = false;
    seen_at_ = seen;
  } else if (observations_.size() >= std::clamp<size_t>(observers, 2, kObservations)) {
    symmetric_ |= observations_[0].seen != observations_[1].seen;
  }
  return moved;
}

std::vector<Address> OwnAddress::all() const {
  if (!seen_at_) return {};
  std::vector<Address> addresses{*seen_at_};
  std::ranges::remove_copy(local_, std::back_inserter(addresses), *seen_at_);
  return addresses;
}

bool OwnAddress::is_sure(size_t observers) const {
  return observers > 0 && observations_.size() >= std::min(observers, kObservations) &&
         (symmetric_ || observations_.back().seen == seen_at_);
}

bool OwnAddress::is_outside(const Address& from) const {
  if (!seen_at_) return true;
  // Not every LAN has private addresses.
  const auto is_on_lan_of = [&](const Address& own) {
    return own.is_v4() && from.is_v4() && !own.has_ip_of(*seen_at_) &&
           own.v4_ip() >> kLanHostBits == from.v4_ip() >> kLanHostBits;
  };
  if (std::ranges::any_of(local_, is_on_lan_of)) return false;
  if (from.is_v4() != seen_at_->is_v4() || (from.is_private() && !seen_at_->is_private())) return false;
  return !from.has_network_of(*seen_at_) || (from.ip == seen_at_->ip && is_local(*seen_at_));
}

}  // namespace tidemesh
