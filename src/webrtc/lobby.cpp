#include "webrtc/lobby.h"

#include <openssl/rand.h>

#include "base/check.h"
#include "wire/fields.h"

namespace tidemesh::webrtc {
namespace {

// A newcomer takes the place of whoever is there. A guest needs its own for two round trips, so it takes a
// flood of about this many in that time to make it try again.
constexpr size_t kPlaces = 65'536;
// As long as a silent connection lasts.
constexpr Duration kLongestStay = 5s;

}  // namespace

Lobby::Lobby() { TM_CHECK(RAND_bytes(key_.data(), sizeof key_) == 1); }

void Lobby::enter(Instant now, const Address& from, size_t name) {
  places_.resize(kPlaces);
  const Visitor* known = find(now, from);
  places_[place_of(from)] = {from, name, now, known && known->name == name && known->challenged};
}

Lobby::Visitor* Lobby::find(Instant now, const Address& from) {
  if (places_.empty()) return nullptr;
  Visitor& visitor = places_[place_of(from)];
  return visitor.from == from && now < visitor.checked_at + kLongestStay ? &visitor : nullptr;
}

void Lobby::leave(const Address& from) {
  if (places_.empty()) return;
  if (Visitor& visitor = places_[place_of(from)]; visitor.from == from) visitor = {};
}

Mac Lobby::cookie_for(const Address& from) const {
  Bytes address;
  Writer out{address};
  write_address(out, from);
  return mac_of(key_, address);
}

size_t Lobby::place_of(const Address& from) const { return Reader{cookie_for(from)}.u32() % kPlaces; }

}  // namespace tidemesh::webrtc
