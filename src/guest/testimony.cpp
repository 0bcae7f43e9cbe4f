// What a node tells a guest about who may be a host. The guest takes no node's word for it, so each charge
// and each defence comes with the signed orders: see web/src/guest/orders.ts.

#include "guest/testimony.h"

#include "guest/guests.h"
#include "meeting/admission.h"

namespace tidemesh::guest {
namespace {

bool voids_orders(const meeting::Appointment& terms) { return !terms.chair || terms.since > 0; }

// A removal keeps its id when it is countersigned, and after a dismissal only that copy counts.
meeting::EntryId id_of_copy(const meeting::Entry& entry) {
  return entry.witness ? entry.id ^ Reader { entry.witness->by.key }.u64() : entry.id;
}

}  // namespace

// With all that voids a chair's orders, or the other side could show those of one who has been dismissed.
// Whoever asks may be shut out, so it is not told who else chairs.
std::vector<const meeting::Entry*> new_evidence_about(const meeting::Log& log, const PeerId& id,
                                                      std::set<meeting::EntryId>& sent) {
  std::vector<const meeting::Entry*> evidence = meeting::grounds_for(log, id);
  for (const meeting::Entry& entry : log.all<meeting::Appointment>()) {
    if (voids_orders(*entry.as<meeting::Appointment>())) evidence.push_back(&entry);
  }
  for (const meeting::Entry& entry : log.all<meeting::Dismissal>()) evidence.push_back(&entry);
  std::vector<const meeting::Entry*> unsent;
  for (const meeting::Entry* entry : evidence) {
    if (!entry->as<meeting::Title>() && sent.insert(id_of_copy(*entry)).second) unsent.push_back(entry);
  }
  return unsent;
}

// By the orders alone, and not by who is in sight, so that the two sides of a cut do not accuse each other.
// A node that is behind may safely accuse, since the accused can show what it has missed.
void Guests::bear_witness(Instant now, GuestId id, Guest& guest, const PeerId& about) {
  using enum Word::Verdict;
  Word word{about, shut_out};
  if (meeting_.standing(about) == meeting::Standing::admitted)
    word.verdict = meeting_.standing(now) == meeting::Standing::catching_up ? cannot_tell : admitted;
  if (word.verdict != shut_out && about != context_.mesh.self().id)
    return outbox_.push_back({id, word, now + 1s, true});

  for (const meeting::Entry* entry : new_evidence_about(meeting_.log(), about, guest.grounds))
    tell(id, Ground{*entry});
  tell(id, word);  // on their channel, so that it comes after them
}

}  // namespace tidemesh::guest
