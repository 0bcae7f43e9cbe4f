#include "mesh/wall_witness.h"

namespace tidemesh {
namespace {

constexpr Duration kReviewEvery = 250ms;
// By this much two wall clocks may differ and both be called right.
constexpr Duration kTolerance = 5ms;
// With wall clocks up to 30 ms wrong, asking half of the links to agree served 98.5% of call-200's pairs.
constexpr size_t kLinksForEachDissent = 10;
// At three, a far viewer loses its picture to a wrong clock that all three of its near neighbours refute.
constexpr size_t kAlwaysForgiven = 2;
// A wrong clock costs frames only if it agrees with the stream's other end to within about a deadline. The
// further apart the clocks around here are, the less likely is that to be chance. So a dissenter that is
// further off than this counts for that much less.
constexpr Duration kNearMiss = 300ms;
// A reading is told again at once when it has moved by this much, and otherwise ever more seldom.
constexpr Duration kNews = 2ms;
constexpr Duration kFirstPause = 1s;
constexpr Duration kLongestPause = 16s;
// A clock that is being slewed has news all the time.
constexpr Duration kShortestPause = 500ms;

// How far that offset lies outside what the link allows. Less than nothing if it is inside.
Duration beyond_causality(const LinkView& link, Duration offset) {
  return std::max(link.clock.offset - link.clock.way_back - offset, offset - link.clock_at_most);
}

}  // namespace

WallWitness::Exchange& WallWitness::exchange(Peer peer) {
  if (index(peer) >= exchanges_.size()) exchanges_.resize(index(peer) + 1);
  return exchanges_[index(peer)];
}

WallLeads WallWitness::leads() const {
  return {synchronised_ || of_present_.is_witness ? clock_.present() : std::nullopt,
          of_former_.is_witness ? clock_.former() : std::nullopt};
}

void WallWitness::handle_timeout(Instant now) {
  if (now < review_at_ || !clock_.present()) return;
  review_at_ = now + kReviewEvery;
  const std::optional<Duration> former = clock_.former();
  of_present_ = count_votes(*clock_.present());
  // The present reading is what will be the former one, should the clock be stepped before the next review.
  of_former_ = former ? count_votes(*former) : of_present_;
  clock_.weigh(now, of_present_.allowing, of_former_.allowing, of_former_.is_witness);
  const WallReading likelier = of_former_.allowing > of_present_.allowing
                                   ? WallReading{*former, of_former_.refuted}
                                   : WallReading{*clock_.present(), of_present_.refuted};
  for (const Peer peer : links_.up()) {
    if (!links_.is_outsider(peer)) tell(now, peer, likelier);
  }
}

// Wrong clocks must not silence the right ones. So those that own to being refuted all round do not count
// against a clock that most links allow, and nor do a few dissenters, who may be lying.
WallWitness::Verdict WallWitness::count_votes(Duration lead) {
  size_t allowing = 0, against = 0;
  double dissent = 0, credible_dissent = 0;
  for (const Peer peer : links_.up()) {
    const std::optional<WallReading>& heard = exchange(peer).heard;
    // A LAN is so quick that it would refute clocks which are good enough for any path outside.
    if (!heard || links_.view(peer).local || links_.is_outsider(peer)) continue;
    const Duration miss = beyond_causality(links_.view(peer), heard->lead - lead);
    ++(miss <= kTolerance ? allowing : against);
    if (miss <= kTolerance) continue;
    const double weight = std::min(to_ms(kNearMiss) / to_ms(miss), 1.0);
    dissent += weight;
    if (!heard->refuted) credible_dissent += weight;
  }
  const bool refuted = against > 1 && against > allowing;
  const size_t forgiven = std::max(kAlwaysForgiven, (allowing + against) / kLinksForEachDissent);
  return {allowing, refuted, (refuted ? dissent : credible_dissent) <= static_cast<double>(forgiven)};
}

void WallWitness::tell(Instant now, Peer peer, const WallReading& reading) {
  Exchange& own = exchange(peer);
  const bool news = !own.told || own.told->refuted != reading.refuted ||
                    std::chrono::abs(own.told->lead - reading.lead) > kNews;
  if (now < (news ? own.tell_at - own.pause + kShortestPause : own.tell_at)) return;
  own.pause = news ? kFirstPause : std::min(4 * own.pause, kLongestPause);
  own.tell_at = now + own.pause;
  own.told = reading;
  links_.send(peer, reading);
}

}  // namespace tidemesh
