#include "meeting/parting.h"

#include <algorithm>

#include "meeting/order_custody.h"

namespace tidemesh::meeting {
namespace {

constexpr size_t kStayers = 2;
constexpr size_t kAskedAtOnce = 3;
constexpr Duration kAskEvery = 100ms;
constexpr Duration kAskAgainAfter = 500ms;
// A member who has missed an order shows that within a few comparisons.
constexpr Duration kSpreading = 1500ms;
// Until then a summary without the order may only have crossed it.
constexpr Duration kCrossing = 500ms;
// A link that has only just gone down may be back in time.
constexpr Duration kLongestCut = 5s;
// How long it waits with no progress, once one member who stays holds the orders, and before.
constexpr Duration kPatienceForASecond = 3s;
constexpr Duration kPatience = 15s;

}  // namespace

void Parting::note(Instant now, Peer from, const Summary& theirs) {
  Word& word = words_[from];
  const uint64_t count = theirs.holdings[0].entries;
  if (word.at != kLongAgo && count > word.count) progress_at_ = now;
  word.orders = theirs.hashes[0];
  word.count = count;
  word.at = now;
  if (theirs.question == kDoYouStay) word.stays = false;
  if (theirs.answers == kDoYouStay) word.stays = true;
}

void Parting::follow_log(Instant now) {
  if (std::exchange(orders_, log_.hash(Section::orders)) != orders_) changed_at_ = now;
}

void Parting::begin(Instant now) { begun_at_ = std::min(begun_at_, now); }

// Long after the last order it takes evidence, so that leaving costs no time. A link that has been cut ever
// since is such.
bool Parting::may_lack_them(Peer peer) const {
  const bool has_been_cut = !mesh_.link(peer).up && mesh_.link(peer).confirmed_at < changed_at_;
  return !has_them(peer) && (begun_at_ < changed_at_ + kSpreading || outbox_.has_pushes_for(peer) ||
                             word_of(peer).at > changed_at_ + kCrossing || has_been_cut);
}

std::vector<Peer> Parting::take_due(Instant now) {
  if (!has_begun() || now < ask_at_ || outcome(now)) return {};
  ask_at_ = now + kAskEvery;
  std::vector<Peer> due{mesh_.linked().begin(), mesh_.linked().end()};
  std::erase_if(due, [&](Peer peer) {
    const Word& word = word_of(peer);
    return (word.stays && has_them(peer)) || now < word.asked_at + kAskAgainAfter;
  });
  std::ranges::stable_sort(due, {}, [&](Peer peer) { return word_of(peer).asked_at; });
  due.resize(std::min(due.size(), kAskedAtOnce));
  for (const Peer peer : due) words_[peer].asked_at = now;
  return due;
}

std::optional<Result<>> Parting::outcome(Instant now) const {
  size_t stayers = 0;
  bool doubt = false;
  bool left_without = false;
  for (const Peer peer : mesh_.members()) {
    if (mesh_.link(peer).confirmed_at + kLongestCut < now) continue;
    stayers += word_of(peer).stays && has_them(peer);
    doubt |= may_lack_them(peer);
    left_without |= word_of(peer).stays && !has_them(peer);
  }
  if (!doubt || stayers >= kStayers) return Result<>{};
  const Duration patience = stayers > 0 ? kPatienceForASecond : kPatience;
  if (now < std::min(std::max(begun_at_, progress_at_) + patience, begun_at_ + OrderCustody::kLongestWait))
    return std::nullopt;
  if (stayers > 0 || !left_without) return Result<>{};
  return fail("no member who stays has confirmed the latest orders");
}

}  // namespace tidemesh::meeting
