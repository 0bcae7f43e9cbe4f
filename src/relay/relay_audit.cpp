#include "relay/relay_audit.h"

#include "base/algorithms.h"

namespace tidemesh {
namespace {

// In an overload a sound relay may be the slower of a frame's two every other time. Resting it then would
// only overload the others, and slowness is for prices to deal with.
constexpr double kChanceOfMiss = 0.5;

}  // namespace

uint16_t came_by(const Mesh& mesh, const Assembly& assembly) {
  uint16_t bits = 0;
  for (const Sender sender : assembly.senders()) bits |= Ask::bit_of(mesh.member(sender.peer).run);
  return bits;
}

// A relay is blamed only against another path that worked, so a viewer that gets nothing blames nobody.
void note_request(Instant now, const Mesh& mesh, Peer asker, const Ask& ask, Ledger& ledger) {
  using enum Ledger::Fate;
  const Instant asked_at = now - mesh.link(asker).rtt / 2;
  for (Ledger::Entry& entry : ledger.entries()) {
    if (entry.to != asker || entry.first_hop == asker) continue;
    const bool may_have_come = ask.came_by & Ask::bit_of(mesh.member(entry.first_hop).run);
    entry.fate = may_have_come ? came : ask.came_by != 0 && entry.arrives < asked_at ? missed : unclear;
  }
}

// A relay has missed a frame if most of those to whom it should have passed it say so.
void audit_relays(Instant now, const Ledger& ledger, FailureDetector& failures) {
  using enum Ledger::Fate;
  constexpr auto kDuty = FailureDetector::Duty::relay;
  std::vector<Peer> in_question;
  for (const Ledger::Entry& entry : ledger.entries()) {
    if (entry.first_hop != entry.to &&
        (entry.fate == missed || failures.is_suspected(entry.first_hop, kDuty)))
      in_question.push_back(entry.first_hop);
  }
  sort_unique(in_question);
  for (const Peer relay : in_question) {
    int balance = 0;
    std::vector<Peer> witnesses;
    for (const Ledger::Entry& entry : ledger.entries()) {
      if (entry.first_hop != relay || entry.to == relay) continue;
      balance += (entry.fate == missed) - (entry.fate == came);
      if (entry.fate == missed) witnesses.push_back(entry.to);
    }
    sort_unique(witnesses);
    const auto sole_witness = witnesses.size() == 1 ? std::optional{witnesses.front()} : std::nullopt;
    if (balance > 0) failures.on_missed(now, relay, kDuty, kChanceOfMiss, sole_witness);
    if (balance < 0) failures.on_arrived(relay, kDuty, kChanceOfMiss);
  }
}

}  // namespace tidemesh
