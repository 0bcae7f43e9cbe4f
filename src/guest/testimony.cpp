// What a node tells a guest about who may be a host. The guest takes no node's word for it, so each charge
// and each defence comes with the signed orders: see web/src/guest/orders.ts.

#include "guest/guests.h"
#include "meeting/admission.h"

namespace tidemesh::guest {
namespace {

// With all that says who chairs, or the other side could show the orders of a chair who has been dismissed.
std::vector<const meeting::Entry*> evidence_about(const meeting::Log& log, const PeerId& id) {
  std::vector<const meeting::Entry*> evidence = meeting::grounds_for(log, id);
  std::erase_if(evidence, [](const meeting::Entry* entry) { return entry->as<meeting::Title>(); });
  for (const meeting::Entry& entry : log.all<meeting::Appointment>()) evidence.push_back(&entry);
  for (const meeting::Entry& entry : log.all<meeting::Dismissal>()) evidence.push_back(&entry);
  return evidence;
}

}  // namespace

// By the orders alone, and not by who is in sight, so that the two sides of a cut do not accuse each other.
// A node that is behind may safely accuse, since the accused can show what it has missed.
void Guests::bear_witness(Instant now, GuestId id, Guest& guest, const PeerId& about) {
  using enum Word::Verdict;
  Word word{about, shut_out};
  if (meeting_.standing(about) == meeting::Standing::admitted)
    word.verdict = meeting_.standing(now) == meeting::Standing::catching_up ? cannot_tell : admitted;
  if (word.verdict != shut_out && about != context_.mesh.self().id)
    return outbox_.push_back({id, word, now + 1s, true});

  for (const meeting::Entry* entry : evidence_about(meeting_.log(), about)) {
    if (guest.grounds.insert(entry->id).second) tell(id, Ground{*entry});
  }
  tell(id, word);  // on their channel, so that it comes after them
}

}  // namespace tidemesh::guest
