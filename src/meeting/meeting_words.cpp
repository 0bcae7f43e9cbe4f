// The part of Meeting that finds whom a private word is for.

#include "meeting/meeting.h"
#include "meeting/naming.h"

namespace tidemesh::meeting {

PrivateWords::Hooks Meeting::word_hooks() {
  return {[this](const PeerId& id) { return roster_.find(id); },
          [this](const Member& person) { return status_of(person).name; },
          [this] { return may(Deed::serve_guests); }};
}

Result<EntryId> Meeting::whisper(Instant now, const Action& action) {
  const PeerId& self = mesh_.self().id;
  if (action.all == !action.who.empty()) return fail("a private word is for one person, or for the chairs");
  std::vector<PeerId> to;
  if (action.all) {
    for (const PeerId& id : log_.orders().chairs().all()) {
      if (id != self && log_.is_chair(id) && roster_.find(id) != nullptr) to.push_back(id);
    }
    if (to.empty()) return fail("no other chair is here");
  } else {
    // Anybody can take another's name, so it must fit only one.
    const Result<Named> person = find_person({log_, present(), {}, certificate_date()}, action.who, true);
    if (!person) return tl::unexpected{person.error()};
    if (person->id == self) return fail("that is you");
    if (roster_.find(person->id) == nullptr) return fail("that person is not here");
    to.push_back(person->id);
  }
  return words_.send(now, members_date(), std::move(to), action.all, action.text);
}

}  // namespace tidemesh::meeting
