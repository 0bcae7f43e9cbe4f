#include "mesh/hole_puncher.h"

#include "base/algorithms.h"

namespace tidemesh {
namespace {

constexpr Duration kSpan = 1s;
// In that span. The guests of one host that has died may all come at once, and an office's share an address.
constexpr size_t kMostPunches = 64;
constexpr ptrdiff_t kMostForOneNetwork = 8;
// No browser dials from a port of the system's.
constexpr uint16_t kLeastPort = 1024;

bool is_unicast(const Address& address) {
  if (!address.is_v4()) return address.ip != Address{}.ip && address.ip[0] != 0xff;
  const uint32_t first = address.v4_ip() >> 24;
  return first > 0 && first < 224;
}

// Nobody outside may have this node send into its own LAN, or to its own machine.
bool is_outside(const Address& own, const Address& guest) {
  return is_unicast(guest) && guest.port >= kLeastPort && (!guest.is_private() || own.is_private()) &&
         (!guest.is_loopback() || own.is_loopback());
}

}  // namespace

void HolePuncher::punch(Instant now, const Address& own, const Address& guest) {
  while (!latest_.empty() && now - latest_.back().at >= kSpan) latest_.pop_back();
  unsent_ = std::min(unsent_, latest_.size());
  const auto is_beside = [&](const Punch& punch) { return punch.to.has_network_of(guest); };
  if (!is_outside(own, guest) || latest_.size() >= kMostPunches || contains(latest_, guest, &Punch::to) ||
      std::ranges::count_if(latest_, is_beside) >= kMostForOneNetwork)
    return;
  latest_.push_front({now, guest});
  ++unsent_;
}

bool HolePuncher::poll_transmit(Datagram& out) {
  if (unsent_ == 0) return false;
  out.to = latest_[--unsent_].to;
  out.size = 1;
  out.bytes[0] = 0;
  return true;
}

}  // namespace tidemesh
