#include "meeting/headcount.h"

#include <algorithm>

namespace tidemesh::meeting {
namespace {

constexpr size_t kWitnesses = 2;  // or one chair, as for the orders
// By then the list has been compared four times or more, and the signals eight.
constexpr Duration kQuiet = 4s;
constexpr Duration kLongestCount = 30s;  // however many keep coming

}  // namespace

void Headcount::note_same_signals(Peer from, bool complete, bool chair) {
  if (!has_signals_) agreeing_[from] = !complete ? 0 : chair ? kWitnesses : 1;
}

void Headcount::note_fetched(Instant now, const PeerId& author) {
  if (!done_ && authors_.insert(author).second) learned_at_ = now;
}

void Headcount::review(Instant now, const Mesh& mesh, Instant trusted_from) {
  if (is_sure_) return;
  if (!began_at_) began_at_ = learned_at_ = now;
  if (const size_t listed = mesh.members().size() + mesh.guests().size(); listed > most_listed_) {
    most_listed_ = listed;
    learned_at_ = now;
  }
  size_t witnesses = 0;
  for (const auto& [peer, weight] : agreeing_) witnesses += weight;
  const bool all_agree = !mesh.linked().empty() && std::ranges::all_of(mesh.linked(), [&](Peer peer) {
    return agreeing_.contains(peer);
  });
  const bool is_over = now >= std::min(learned_at_ + kQuiet, *began_at_ + kLongestCount);
  has_signals_ |= witnesses >= kWitnesses || all_agree || is_over;
  const bool has_matched = mesh.members_matched_at() >= std::max(*began_at_, trusted_from);
  is_sure_ = has_signals_ && (has_matched || (is_over && mesh.members().empty()));
  done_ |= is_over || is_sure_;
}

}  // namespace tidemesh::meeting
