#include "route/hearsay.h"

namespace tidemesh {
namespace {

// A member has one vote, which the relays that it names share. So it takes two liars for each honest relay.
constexpr size_t kMostNamed = 4;
constexpr size_t kVote = 12;  // which up to four can share evenly
constexpr size_t kEnoughVotes = 2 * kVote;
// A word may be lost, so it is repeated, ever more slowly.
constexpr Duration kFirstRepeat = 500ms;
constexpr Duration kSlowestRepeat = 30s;
constexpr Duration kMayWait = 40ms;
constexpr size_t kMostToldAtOnce = 16;

// Whether it is news. The oldest name makes room.
bool add_name(std::vector<Peer>& word, Peer relay) {
  if (contains(word, relay)) return false;
  if (word.size() == kMostNamed) word.erase(word.begin());
  word.push_back(relay);
  return true;
}

}  // namespace

void Hearsay::hear(Peer witness, Peer relay) { add_name(words_[witness], relay); }

void Hearsay::review(Instant now) {
  size_t named = 0;
  for (const PeerHealth::Entry& each : context_.peer_health().marks()) {
    if (each.mark == PeerMark::convicted && ++named <= kMostNamed && add_name(own_word_, each.peer))
      changed_at_ = now;
  }
  if (!own_word_.empty()) tell(now);
  weigh();
}

void Hearsay::tell(Instant now) {
  size_t told = 0;
  for (const Peer peer : context_.mesh.linked()) {
    const auto last = told_at_.find(peer);
    if (last != told_at_.end() &&
        now < last->second + std::clamp(last->second - changed_at_, kFirstRepeat, kSlowestRepeat))
      continue;
    told_at_[peer] = now;
    for (const Peer relay : own_word_) {
      if (relay != peer) context_.send(peer, Barred{context_.mesh.member(relay).run}, kMayWait);
    }
    if (++told == kMostToldAtOnce) return;
  }
}

void Hearsay::weigh() {
  std::map<Peer, size_t> votes;
  for (const Peer relay : own_word_) votes[relay] = kEnoughVotes;
  for (const auto& [witness, word] : words_) {
    for (const Peer relay : word) votes[relay] += kVote / word.size();
  }
  context_.denounced.clear();
  for (const auto& [relay, count] : votes) {
    if (count >= kEnoughVotes) context_.denounced.push_back(relay);
  }
  std::ranges::stable_sort(context_.denounced, std::greater{}, [&](Peer relay) { return votes.at(relay); });
}

void Hearsay::forget(Peer peer) {
  std::erase(context_.denounced, peer);
  std::erase(own_word_, peer);
  words_.erase(peer);
  for (auto& [witness, word] : words_) std::erase(word, peer);
  told_at_.erase(peer);
}

}  // namespace tidemesh
