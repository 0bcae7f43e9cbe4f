// What a node tells a guest about who may be a host. The guest takes no node's word for it, so each charge
// and each defence comes with the signed orders: see web/src/guest/orders.ts.

#include "guest/testimony.h"

#include "base/algorithms.h"
#include "guest/guests.h"
#include "meeting/admission.h"

namespace tidemesh::guest {

// With all that voids a chair's orders, or the other side could show those of one who has been dismissed. And
// with the chains that lead from the orders in force to those that they have replaced. Whoever asks may be
// shut out, so it is not told who else chairs.
std::vector<const meeting::Entry*> new_evidence_about(const meeting::Log& log, const PeerId& id,
                                                      meeting::Date today, std::set<meeting::EntryId>& sent) {
  using namespace meeting;
  const Ledger& orders = log.orders();
  std::vector<const Entry*> evidence = grounds_for(log, id, today);
  std::set<PeerId> chairs;
  for (const Subject& subject : {kDoor, kLink, Subject{kTopic<Certificate>, id}}) {
    for (const Entry* order : orders.chain_on(subject)) {
      evidence.push_back(order);
      chairs.insert(order->author);
    }
  }
  for (const PeerId& chair : orders.chairs().all()) {
    if (chairs.contains(chair) || orders.chairs().dismissals_of(chair) > 0)
      std::ranges::copy(orders.chairs().entries_about(chair), std::back_inserter(evidence));
  }
  std::erase_if(evidence, [&](const Entry* entry) {
    return entry->as<Title>() || entry->section() == Section::badges || !sent.insert(entry->id).second;
  });
  return evidence;
}

// By the orders alone, and not by who is in sight, so that the two sides of a cut do not accuse each other.
// A node that is behind may safely accuse, since the accused can show what it has missed.
void Guests::bear_witness(Instant now, GuestId id, Guest& guest, const PeerId& about) {
  using enum Word::Verdict;
  Word word{about, shut_out};
  if (meeting_.standing(about) == meeting::Standing::admitted) {
    word.verdict = meeting_.may(now, meeting::Deed::witness) ? admitted : cannot_tell;
  } else if (about == context_.mesh.self().id && meeting_.may(now, meeting::Deed::seat_guests)) {
    word.verdict = cannot_tell;  // that guest may be about to admit it
  }
  if (guest.is_outdated || (word.verdict != shut_out && about != context_.mesh.self().id))
    return outbox_.push_back({id, word, now + 1s, true});

  for (const meeting::Entry* entry :
       new_evidence_about(meeting_.log(), about, meeting_.certificate_date(), guest.grounds))
    tell(id, Ground{*entry});
  tell(id, word);  // on their channel, so that it comes after them
}

}  // namespace tidemesh::guest
