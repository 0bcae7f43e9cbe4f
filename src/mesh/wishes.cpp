#include "mesh/wishes.h"

#include <algorithm>

namespace tidemesh {
namespace {

// Their answers come as one burst of about 17 kB.
constexpr ptrdiff_t kMaxAskedAtOnce = kMaxListed;
// However much is wished of others, so that one who tells of members that it never sends holds up nobody
// else.
constexpr size_t kOwnAsks = 16;
constexpr size_t kOwnWishes = kMaxListed;
constexpr int kMaxTries = 4;
constexpr Duration kAnswerGrace = 80ms;
// A backlog of letters can stand for seconds. So one request in this time goes ahead of it, if it is for
// somebody who is missing from the list. More would let made-up members keep everything else back.
constexpr Duration kHurryEvery = 200ms;

}  // namespace

void Wishes::add(const Rumour& rumour, Peer holder, bool is_unlisted) {
  if (wishes_.size() >= kMaxMembers && ++holders_[holder].wishes > kOwnWishes) return;
  const auto [found, is_new] = wishes_.try_emplace(rumour.run);
  Wish& wish = found->second;
  wish.is_unlisted = is_unlisted;
  const bool better = wish.tries > 0 || links_.view(holder).rtt < links_.view(wish.holder).rtt;
  const bool let_down = wish.tries > 1 && holder != wish.holder;
  if (is_new || let_down || rumour.version > wish.version || (rumour.version == wish.version && better)) {
    wish.version = rumour.version;
    wish.holder = holder;
    wish.tries = std::min(wish.tries, 1);
  }
}

void Wishes::fulfil(RunTag run, Version version) {
  const auto found = wishes_.find(run);
  if (found != wishes_.end() && found->second.version <= version) wishes_.erase(found);
}

void Wishes::ask(Instant now) {
  std::erase_if(wishes_, [&](const auto& each) {
    return now >= each.second.overdue_at &&
           (each.second.tries == kMaxTries || !links_.address(each.second.holder));
  });
  holders_.clear();
  ptrdiff_t asked = 0;
  for (const auto& [run, wish] : wishes_) {
    Holder& holder = holders_[wish.holder];
    ++holder.wishes;
    holder.asks += now < wish.overdue_at;
    asked += now < wish.overdue_at;
  }
  std::map<Peer, Want> wants;
  std::optional<Peer> hurried;
  for (auto& [run, wish] : wishes_) {
    if (now < wish.overdue_at) continue;
    size_t& asks = holders_[wish.holder].asks;
    if (asked >= kMaxAskedAtOnce && asks >= kOwnAsks) continue;
    ++asked;
    ++asks;
    wish.overdue_at = now + (links_.view(wish.holder).rtt + kAnswerGrace) * ++wish.tries;
    wants[wish.holder].runs.push_back(run);
    if (wish.is_unlisted && now >= hurry_at_ && links_.has_backlog()) hurried = wish.holder;
  }
  if (hurried) hurry_at_ = now + kHurryEvery;
  for (const auto& [holder, want] : wants) links_.send(holder, want, holder == hurried);
}

}  // namespace tidemesh
