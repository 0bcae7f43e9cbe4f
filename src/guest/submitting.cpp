#include "guest/guests.h"

// Passing on a guest's chat, signals and orders.
namespace tidemesh::guest {

void Guests::submit(Instant now, GuestId id, Guest& guest, meeting::Entry entry) {
  // A page that had no host when its user left says so at the next, without coming in.
  const bool is_late_goodbye = entry.as<meeting::Goodbye>() && meeting_.log().has_been_seen(entry.author);
  // A ticket may be what earns it a place.
  const bool is_early_ticket = entry.as<meeting::Ticket>() && !guest.is_here() && is_full_for(guest) &&
                               entry.as<meeting::Ticket>()->key == current_ticket(meeting_.log());
  if (!is_late_goodbye && !is_early_ticket && (!guest.is_here() || entry.author != guest.hosting->pass.who))
    return;
  const bool is_chat = entry.as<meeting::Post>();
  if (is_chat && guest.receipts.is_full()) return;
  // A page says each signal once, and gets no answer. So the last of each kind waits until it can be taken.
  if (const meeting::Signal* signal = entry.as<meeting::Signal>()) {
    const meeting::Signal::Kind kind = signal->kind;
    guest.signals.insert_or_assign(kind, std::move(entry));
    return submit_signals(now, guest);
  }
  const meeting::EntryId message = entry.id;
  if (is_chat) {
    guest.receipts.add(now, message, submit_message(now, guest, std::move(entry)));
  } else if (guest.afford(now)) {
    std::ignore = meeting_.submit(now, std::move(entry));
  }
  give_receipts(now, id, guest);
}

// One that was already on its way when an earlier was refused would leave a gap in the numbers for good.
Result<> Guests::submit_message(Instant now, Guest& guest, meeting::Entry entry) {
  const std::tuple message{entry.as<meeting::Post>()->run, entry.as<meeting::Post>()->number, entry.id};
  // It may have come since, from this guest or by another host.
  if (guest.refused && meeting_.history().transcript().contains(get<2>(*guest.refused)))
    guest.refused.reset();
  if (guest.refused && get<0>(*guest.refused) == get<0>(message) && get<1>(*guest.refused) < get<1>(message))
    return fail("your last message was not taken, so neither is this; send them again");
  const Result<> done = guest.afford(now) ? meeting_.submit(now, std::move(entry))
                                          : fail("you are sending too fast; wait a moment");
  if (!done) guest.refused = message;
  return done;
}

void Guests::submit_signals(Instant now, Guest& guest) {
  while (!guest.signals.empty() && guest.is_here() && meeting_.may(now, meeting::Deed::sign) &&
         meeting_.standing(guest.hosting->pass.who) == meeting::Standing::admitted && guest.afford(now))
    (void)meeting_.submit(now, std::move(guest.signals.extract(guest.signals.begin()).mapped()));
}

void Guests::give_receipts(Instant now, GuestId id, Guest& guest) {
  while (std::optional<Receipt> receipt = guest.receipts.poll(now, meeting_)) tell(id, std::move(*receipt));
}

}  // namespace tidemesh::guest
