#include "mesh/wall_witness.h"

namespace tidemesh {
namespace {

constexpr Duration kReviewEvery = 250ms;
// By this much two wall clocks may differ and both be called right.
constexpr Duration kTolerance = 5ms;
// With wall clocks up to 30 ms wrong, asking half of the links to agree served 98.5% of call-200's pairs.
constexpr size_t kLinksForEachDissent = 10;
// A reading is told again at once when it has moved by this much, and otherwise ever more seldom.
constexpr Duration kNews = 2ms;
constexpr Duration kFirstPause = 1s;
constexpr Duration kLongestPause = 16s;
// A clock that is being slewed has news all the time.
constexpr Duration kShortestPause = 500ms;

bool causality_allows(const LinkView& link, Duration offset) {
  return offset >= link.clock.offset - link.clock.way_back - kTolerance &&
         offset <= link.clock_at_most + kTolerance;
}

}  // namespace

WallWitness::Exchange& WallWitness::exchange(Peer peer) {
  if (index(peer) >= exchanges_.size()) exchanges_.resize(index(peer) + 1);
  return exchanges_[index(peer)];
}

void WallWitness::handle_timeout(Instant now) {
  if (now < review_at_ || !lead_) return;
  review_at_ = now + kReviewEvery;
  count_votes();
  for (const Peer peer : links_.up()) {
    if (!links_.is_outsider(peer)) tell(now, peer);
  }
}

// A few wrong clocks must not silence the right ones. So those that own to being refuted all round do not
// count against a clock that most links allow, and one dissenter, who may be lying, never does.
void WallWitness::count_votes() {
  size_t votes = 0, against = 0, credibly_against = 0;
  for (const Peer peer : links_.up()) {
    const std::optional<WallReading>& heard = exchange(peer).heard;
    // A LAN is so quick that it would refute clocks which are good enough for any path outside.
    if (!heard || links_.view(peer).local || links_.is_outsider(peer)) continue;
    ++votes;
    if (causality_allows(links_.view(peer), heard->lead - *lead_)) continue;
    ++against;
    credibly_against += !heard->refuted;
  }
  refuted_ = against > 1 && 2 * against > votes;
  is_witness_ = !refuted_ && credibly_against <= std::max<size_t>(1, votes / kLinksForEachDissent);
}

void WallWitness::tell(Instant now, Peer peer) {
  Exchange& own = exchange(peer);
  const bool news =
      !own.told || own.told->refuted != refuted_ || std::chrono::abs(own.told->lead - *lead_) > kNews;
  if (now < (news ? own.tell_at - own.pause + kShortestPause : own.tell_at)) return;
  own.pause = news ? kFirstPause : std::min(4 * own.pause, kLongestPause);
  own.tell_at = now + own.pause;
  own.told = {*lead_, refuted_};
  links_.send(peer, *own.told);
}

}  // namespace tidemesh
