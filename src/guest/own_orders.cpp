#include "guest/guests.h"
#include "meeting/admission.h"

// The orders that a guest carries from host to host.
namespace tidemesh::guest {

void Guests::give_own_orders(GuestId id, Guest& guest) {
  const meeting::Log& log = meeting_.log();
  const uint64_t all = log.hash(meeting::Section::orders);
  // A node that is catching up may have had to refuse some that the guest has shown.
  if (!guest.hosting || !meeting_.serves_guests() || std::exchange(guest.orders_seen, all) == all) return;
  OwnOrders own;
  Writer out{own.entries};
  uint64_t sum = 0;
  for (const meeting::Entry* order :
       orders_about(log, guest.hosting->pass.who, meeting_.certificate_date())) {
    const size_t before = own.entries.size();
    order->write(out);
    if (own.entries.size() > OwnOrders::kMostBytes) own.entries.resize(before);
    sum += order->id;
  }
  if (std::exchange(guest.orders_given, sum) != sum) tell(id, std::move(own));
}

void Guests::take_own_orders(Instant now, Guest& guest, const OwnOrders& own) {
  if (!guest.afford(now)) return;
  std::vector<meeting::Entry> orders;
  for (Reader in{own.entries}; !in.empty();) {
    orders.push_back(meeting::Entry::read(in));
    if (in.ok()) continue;
    ++context_.counters.bad_messages;
    return;
  }
  meeting_.take_orders(now, std::move(orders), [&] { return guest.afford(now); });
}

}  // namespace tidemesh::guest
