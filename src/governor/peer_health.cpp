#include "governor/peer_health.h"

#include "base/check.h"
#include "base/ramp.h"

namespace tidemesh {
namespace {

constexpr Duration kCompareEvery = 100ms;
constexpr Duration kReportLasts = 1300ms;  // outlasts one lost advert
// What a healthy call's own bursts add.
constexpr Duration kLeastUsual = 3ms;
// Times the usual lag. By a difference, noise would single members out whenever all have long queues.
constexpr double kStragglesFrom = 1.5;
constexpr double kStragglesAt = 3;
// Others report the queue on nearly all their links, which is shorter than that on most, even if all share
// it.
constexpr double kOwnPerCommon = 0.75;
// Beyond the usual strain, which among machines that are alike varies by this factor.
constexpr double kStrainsDiffer = 1.2;
constexpr double kStrainedFrom = 0.1;
constexpr double kStrainedAt = 0.5;
// Beyond the tail of the steadier members likewise. Wi-Fi that stops for 100 ms now and then reads 1 to 2%.
constexpr double kTailsDiffer = 1.5;
constexpr double kStallsFrom = 0.005;
constexpr double kStallsAt = 0.045;
constexpr double kLateAnywayFrom = 0.02;  // with 0.2, slow/stalls served 2 to 6 points fewer

template <typename... Marks>
constexpr uint32_t set_of(Marks... marks) {
  return (... | (1u << static_cast<int>(marks)));
}
constexpr uint32_t kOfOneStream = set_of(PeerMark::dead_end, PeerMark::disputed);
constexpr uint32_t kBarUpstream =
    set_of(PeerMark::failed_to_deliver, PeerMark::slow, PeerMark::closed) | kOfOneStream;
// The marks that bar each role, in the order of the roles.
constexpr std::array kBars{
    set_of(PeerMark::failed_to_deliver),
    set_of(PeerMark::failed_to_deliver, PeerMark::slow),
    kBarUpstream,
    kBarUpstream | set_of(PeerMark::withholder),
    kBarUpstream | set_of(PeerMark::withholder, PeerMark::on_trial),
    set_of(PeerMark::failed_to_deliver, PeerMark::failed_to_relay, PeerMark::convicted, PeerMark::denounced),
    set_of(PeerMark::on_trial),  // parity hides what a hub loses, and a whole region pays when it does not
    kBarUpstream | set_of(PeerMark::poor_guardian),
};
static_assert(kBars.size() == static_cast<size_t>(PeerRole::guardian) + 1);

}  // namespace

void PeerHealth::observe(Instant now, const LocalHealth& local) {
  own_ = local.report();
  if (now - kCompareEvery < compared_at_) return;
  compared_at_ = now;
  std::shift_right(recent_.begin(), recent_.end(), 1);
  recent_.front() = {own_.lag, from_ms(to_ms(local.links().common_lag()) * kOwnPerCommon)};
  lasting_ = {std::ranges::min(recent_, {}, &Lags::own).own,
              std::ranges::min(recent_, {}, &Lags::common).common};

  rows_.erase_if([&](const Row& row) { return now - row.at > kReportLasts; });
  std::vector<HealthReport> reports{own_};
  for (const Row& row : rows_) reports.push_back(row.report);
  const auto ranked = [&](auto field, ptrdiff_t place) {
    std::ranges::nth_element(reports, reports.begin() + place, {}, field);
    return reports[static_cast<size_t>(place)].*field;
  };
  // The lower of two in the middle, so that of two members neither speaks for both.
  const ptrdiff_t middle = (std::ssize(reports) - 1) / 2;
  usual_ = {ranked(&HealthReport::lag, std::ssize(reports) / 4), ranked(&HealthReport::strain, middle),
            ranked(&HealthReport::tail, std::ssize(reports) / 4)};
}

void PeerHealth::forget(Peer peer) {
  rows_.erase_if([&](const Row& row) { return row.peer == peer; });
  std::erase_if(marks_, [&](const Entry& each) { return each.peer == peer; });
}

void PeerHealth::mark(const Entry& entry) {
  TM_CHECK(entry.stream == StreamId{} ||
           (set_of(entry.mark) & (kOfOneStream | set_of(PeerMark::withholder))));
  const auto known = std::ranges::find_if(marks_, [&](const Entry& each) {
    return each.peer == entry.peer && each.mark == entry.mark && each.stream == entry.stream;
  });
  if (known == marks_.end()) return marks_.push_back(entry);
  known->until = std::max(known->until, entry.until);
}

void PeerHealth::lift(PeerMark mark, std::optional<Peer> from_only) {
  std::erase_if(marks_,
                [&](const Entry& e) { return e.mark == mark && e.peer == from_only.value_or(e.peer); });
}

void PeerHealth::expire(Instant now) {
  std::erase_if(marks_, [&](const Entry& each) { return each.until <= now; });
}

bool PeerHealth::has(Peer peer, PeerMark mark, StreamId stream) const {
  return has_any(peer, set_of(mark), stream);
}

bool PeerHealth::allows(Peer peer, PeerRole role, StreamId stream) const {
  return !has_any(peer, kBars[static_cast<size_t>(role)], stream);
}

bool PeerHealth::has_any(Peer peer, uint32_t marks, StreamId stream) const {
  return std::ranges::any_of(marks_, [&](const Entry& each) {
    return each.peer == peer && (set_of(each.mark) & (each.stream == stream ? marks : marks & ~kOfOneStream));
  });
}

HealthReport PeerHealth::of(Peer peer) const {
  const Row* row = rows_.find(peer);
  return row ? row->report : HealthReport{};
}

bool PeerHealth::stalls() const { return own_.tail - usual_.tail * kTailsDiffer > kLateAnywayFrom; }

double PeerHealth::level_of(const HealthReport& report) const {
  return std::max(
      {ramp(to_ms(report.lag) / to_ms(std::max(usual_.lag, kLeastUsual)), kStragglesFrom, kStragglesAt),
       ramp(report.strain - usual_.strain * kStrainsDiffer, kStrainedFrom, kStrainedAt),
       ramp(report.tail - usual_.tail * kTailsDiffer, kStallsFrom, kStallsAt)});
}

}  // namespace tidemesh
