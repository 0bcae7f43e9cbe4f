#include "mesh/dialer.h"

#include <algorithm>

namespace tidemesh {
namespace {

constexpr uint32_t kEagerRounds = 5;
constexpr Duration kEagerKnockEvery = 100ms;
constexpr Duration kPatientKnockEvery = 200ms;
// With many links cut at once the rounds are spread out: the first link to return hurries all the others.
constexpr Duration kPatientKnockSpacing = 15ms;
constexpr Duration kOutage = 1s;
constexpr Duration kHelloGrace = 30ms;
constexpr Duration kWakeSpacing = 10ms;

}  // namespace

void Dialer::want(Instant now, Peer peer, std::optional<Peer> via, Cause cause) {
  if (cause == Cause::spare_dial && links_.is_full(now, peer)) return;
  links_.want(now, peer);
  if (!links_.view(peer).up && directory_.is_listed(peer)) dial(now, peer, via, cause);
}

void Dialer::want_loosely(Instant now, Peer peer, Peer via) {
  if (links_.is_full(now, peer)) return;
  links_.want_loosely(now, peer);
  if (!links_.view(peer).up) dial(now, peer, via, Cause::spare_dial);
}

void Dialer::want_partner(Instant now, Peer peer) {
  links_.want_partner(now, peer);
  want(now, peer);
}

// One that is refused is asked for again as long as the link is wanted.
void Dialer::dial(Instant now, Peer peer, std::optional<Peer> via, Cause cause) {
  if (const auto found = dials_.find(peer); found != dials_.end()) {
    if (via) found->second.via = via;
  } else if (std::optional<Grant> grant = governor_.ask(now, cause)) {
    begin(now, peer, via, std::move(*grant));
  }
}

void Dialer::begin(Instant now, Peer peer, std::optional<Peer> via, Grant) {
  dials_.emplace(peer, Dial{.since = now, .knock_at = now, .via = via});
  next_wake_ = now;
}

void Dialer::link_changed(Instant now, Peer peer) {
  if (!links_.view(peer).up) {
    if (links_.is_wanted(now, peer) && !links_.is_full(now, peer)) dial(now, peer, std::nullopt, Cause::dial);
    return;
  }
  const auto finished = dials_.extract(peer);
  if (!finished || now < finished.mapped().since + kOutage || now < hurried_all_at_ + kOutage) return;
  hurried_all_at_ = now;
  for (auto& [other, waiting] : dials_) hurry(now, waiting);
}

void Dialer::member_changed(Instant now, Peer peer) {
  if (const auto found = dials_.find(peer); found != dials_.end()) hurry(now, found->second);
}

void Dialer::hurry(Instant now, Dial& waiting) {
  next_wake_ = waiting.knock_at = std::min(waiting.knock_at, now);
}

void Dialer::handle(Instant now, Peer peer, const Address& from, const Answer& answer) {
  const auto found = dials_.find(peer);
  if (found == dials_.end() || !links_.is_wanted(now, peer)) return;
  Dial& waiting = found->second;
  // Once a hello has failed, every address that answers is tried: the quickest may be a stranger with a copy.
  if (now < waiting.hello_again_at && (waiting.hellos < 2 || from == waiting.hello_to)) return;
  const Duration rtt = now - answer.knocked_at;
  ++waiting.hellos;
  waiting.hello_to = from;
  waiting.hello_again_at = now + rtt + kHelloGrace;
  waiting.knock_at = now + rtt / 2 + kHelloGrace;
  next_wake_ = std::min(next_wake_, waiting.knock_at);
  handshakes_.start(from, answer);
}

void Dialer::handle_timeout(Instant now) {
  if (now < next_wake_) return;
  next_wake_ = kNever;
  std::erase_if(dials_, [&](const auto& each) { return !links_.is_wanted(now, each.first); });
  const bool backed_up = knocker_.is_backed_up();
  for (auto& [peer, waiting] : dials_) {
    if (waiting.knock_at <= now && !(backed_up && waiting.rounds > 0)) knock(now, peer, waiting);
    next_wake_ = std::min(next_wake_, std::max(waiting.knock_at, now + kWakeSpacing));
  }
}

void Dialer::knock(Instant now, Peer peer, Dial& waiting) {
  const uint32_t round = waiting.rounds++;
  const Duration patient =
      std::max(kPatientKnockEvery, kPatientKnockSpacing * static_cast<int64_t>(dials_.size()));
  waiting.knock_at = now + (round < kEagerRounds ? kEagerKnockEvery : patient);

  const Announcement& target = directory_.entry(peer).announcement;
  if (links_.may_be_on_site(peer) || (could_link(peer) && target.member.reach != Reach::symmetric))
    knocker_.knock_straight(target, reachability_.address().seen_at());
  if (!could_link(peer)) return;
  if (target.member.reach == Reach::open && round < 2) return;
  if (waiting.via && links_.view(*waiting.via).up && round % 2 == 0) {
    knocker_.knock_by(*waiting.via, target.member.run);
  } else {
    knocker_.knock_by_anchor(target.member, round);
  }
  // As well, and not instead: just after a partition heals, nobody on this side has a way across yet.
  if (round % 8 == 7) knocker_.knock_by_anyone(target.member.run);
}

}  // namespace tidemesh
