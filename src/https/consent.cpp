#include "https/consent.h"

#include "base/algorithms.h"
#include "base/rate.h"

namespace tidemesh::https {
namespace {

// As long as a home router keeps a mapping.
constexpr Duration kContactLasts = 30s;
// About a hundred knocks a second, which also bounds the contacts.
constexpr Rate kGreetingsRate = Rate::from_kbps(100);

bool is_public(const Address& address) { return !address.is_private() && !address.is_loopback(); }

// A private network is open only in a meeting that is held within it.
bool may_be_member(const Address& to, std::span<const Address> own) {
  if (contains(own, to)) return true;
  if (to.port < 1024 && to.port != 443) return false;
  if (to.is_loopback()) return !own.empty() && std::ranges::all_of(own, &Address::is_loopback);
  const bool is_link_local = to.is_v4() ? to.v4_ip() >> 16 == 0xa9fe : to.ip[0] == 0xfe;
  if (to.is_private()) return !is_link_local && !own.empty() && std::ranges::none_of(own, is_public);
  return to.is_v4() ? to.v4_ip() >> 24 != 0 && to.v4_ip() >> 24 < 224 : (to.ip[0] & 0xe0) == 0x20;
}

}  // namespace

Consent::Contact* Consent::find(Instant now, const Address& address) {
  if (now > swept_at_ + kContactLasts) {
    swept_at_ = now;
    std::erase_if(contacts_, [now](const auto& each) { return each.second.lasts_until < now; });
  }
  const auto found = contacts_.find(address);
  return found == contacts_.end() || found->second.lasts_until < now ? nullptr : &found->second;
}

bool Consent::lets_out(Instant now, const Address& to, ByteView datagram, std::span<const Address> own) {
  if (const Contact* contact = find(now, to); contact && contact->has_answered) return true;
  if (!greetings_.has(now) || !may_be_member(to, own) || !seal_.open(datagram)) return false;
  greetings_.spend(now, kGreetingsRate.time_for(static_cast<double>(datagram.size() + kIpv4UdpBytes)));
  contacts_[to] = {now + kContactLasts};
  return true;
}

bool Consent::lets_in(Instant now, const Address& from, ByteView datagram) {
  Contact* contact = find(now, from);
  if (!contact || (!contact->has_answered && !seal_.open(datagram))) return false;
  *contact = {now + kContactLasts, true};
  return true;
}

}  // namespace tidemesh::https
