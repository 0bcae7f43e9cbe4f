#include <algorithm>
#include <boost/range/algorithm_ext/erase.hpp>

#include "base/algorithms.h"
#include "base/prefetch.h"
#include "guest/pod/host.h"
#include "receive/pod/member.h"

// Which relay carries each symbol, and to whom.
namespace tidemesh::pod {
namespace {

// journal/pods.md has the runs that chose these.
// An order waits for others in its bundle, and its relay takes a turn.
constexpr Duration kHandling = 3ms;
// Of what a relay itself allows, since orders come to it less evenly than they leave.
constexpr double kShareOfAllowance = 0.95;
constexpr Duration kMostSpent = kLongestBurst * 2 / 3;
// A browser's window never falls below four packets, and one may lie unacknowledged.
constexpr double kWindowBytes = 2500;
constexpr Duration kAckTakes = 6ms;
// What these count for in choosing a relay, beside the time that it takes.
constexpr Duration kForEachViewerLeft = 3ms;
constexpr Duration kForMissingAll = 80ms;
constexpr Duration kForAnotherSymbolsRelay = 15ms;
constexpr int kSpentOverDelay = 12;
constexpr Duration kForEachViewerHurried = 2ms;

// So that at 2% loss on each of two hops, about one generation in 200 at most is short.
size_t spares_for(size_t copies) {
  return copies == 0 ? 0 : copies <= 2 ? 1 : copies <= 7 ? 2 : 2 + copies / 8;
}

}  // namespace

struct Host::Viewer {
  Guest* guest;
  size_t place;  // of that guest
  Instant expires;
  Instant due_by;
  Instant repairable_by;  // a copy that is due later leaves no time for repair
  // Of this generation.
  std::shared_ptr<size_t> spares{};
  size_t hurried_copies = 0;

  // Says whether spares protect that copy.
  bool note_due(const Parcel& parcel, Instant due);
};

// One symbol's record.
struct Host::Parcel {
  const Frame& frame;
  Instant leaves;
  const Pod& pod;
  SharedBytes record;
  bool is_spare;
  uint64_t& relays;  // a bit for each place that carries some of this generation

  double bytes() const { return static_cast<double>(record->size() + kCopyOverheadBytes); }
  Instant at(const Guest& relay) const {
    return std::max(leaves + relay.seat.rtt / 2 + kHandling, relay.line_clear_at);
  }
  Instant copied_by(const Guest& relay) const { return at(relay) + relay.line.speed().time_for(bytes()); }
};

bool Host::Viewer::note_due(const Parcel& parcel, Instant due) {
  if (!parcel.is_spare && due > repairable_by && hurried_copies++ == 0) spares = std::make_shared<size_t>(0);
  return parcel.is_spare || due > repairable_by;
}

void Host::spread(Instant now, const Frame& frame, std::span<const GuestId> ids) {
  const Instant leaves = now + queue_;
  std::vector<Viewer> viewers;
  viewers.reserve(ids.size());
  output_.reserve(ids.size());
  for (const GuestId id : ids) {
    Guest& guest = guests_.at(id);
    const Duration rtt = guest.seat.rtt;
    const Instant expires = frame.play_by + guest.seat.grace, last = expires - rtt / 2 - kDueMargin;
    // A repair and the receipt before it meet the same jitter as the copy.
    viewers.push_back({&guest, guest.place, expires, last, last - kReceiptGap - rtt - 2 * lateness_});
  }
  std::ranges::sort(viewers, {}, &Viewer::due_by);
  for (size_t generation = 0; generation < frame.dated.layout().generations; ++generation)
    spread_generation(leaves, frame, generation, viewers);
}

void Host::spread_generation(Instant leaves, const Frame& frame, size_t generation,
                             std::span<Viewer> viewers) {
  const Pod& pod = pods_[*viewers.front().guest->pod];
  const size_t symbols = frame.dated.layout().symbols_in(generation);
  Viewers served;
  for (Viewer& viewer : viewers) {
    viewer.spares = nullptr;
    viewer.hurried_copies = 0;
    served.push_back(&viewer);
  }
  uint64_t relays = 0;
  for (size_t place = 0; place < symbols; ++place)
    spread_symbol({frame, leaves, pod, frame.dated.record(generation, place), false, relays}, served);
  for (size_t given = 0;; ++given) {
    boost::range::remove_erase_if(
        served, [&](const Viewer* viewer) { return given >= spares_for(viewer->hurried_copies); });
    if (served.empty()) return;
    spread_symbol({frame, leaves, pod, frame.dated.record(generation, symbols + given), true, relays},
                  served);
  }
}

void Host::spread_symbol(const Parcel& parcel, Viewers viewers) {
  while (Guest* relay = viewers.size() > 1 ? choose_relay(parcel, viewers) : nullptr)
    give_order(parcel, *relay, viewers);
  for (const Viewer* viewer : viewers)
    output_.push_back({viewer->guest->seat.id, parcel.record, viewer->expires, parcel.frame.urgent,
                       parcel.is_spare ? Output::Kind::spare : Output::Kind::own});
}

// Of a copy that leaves the relay `at` that time. Nothing if that way is shut, full or too slow.
std::optional<Instant> Host::arrival(const Parcel& parcel, const Guest& relay, Instant at,
                                     const Viewer& viewer) {
  const Way& way = relay.ways[viewer.place];
  if (!way.is_open || parcel.leaves < way.rests_until) return std::nullopt;
  const bool has_room = way.clear_at < at + *way.rtt + kAckTakes;
  return has_room && at + *way.rtt / 2 <= viewer.due_by ? std::optional{at + *way.rtt / 2} : std::nullopt;
}

// Null if none would serve two of them. The viewers only add to a relay's cost, so few relays need be tried.
Host::Guest* Host::choose_relay(const Parcel& parcel, const Viewers& viewers) const {
  using Rank = std::pair<Duration, size_t>;  // a cost, and the relay's place
  boost::container::static_vector<Rank, kMostMembers> untried;
  for (const Guest* relay : parcel.pod) {
    if (relay == nullptr || !relay->relays() || parcel.leaves < relay->silent_until ||
        relay->spent_until > parcel.leaves + kMostSpent)
      continue;
    untried.emplace_back(parcel.at(*relay) - parcel.leaves +
                             from_ms(to_ms(kForMissingAll) * relay->line.missed()) +
                             (std::max(relay->spent_until, parcel.leaves) - parcel.leaves) / kSpentOverDelay +
                             (parcel.relays >> relay->place & 1 ? kForAnotherSymbolsRelay : 0ms),
                         relay->place);
  }
  Guest* best = nullptr;
  for (Rank least{Duration::max(), 0}; !untried.empty(); untried.pop_back()) {
    std::iter_swap(std::ranges::min_element(untried), untried.end() - 1);
    Rank rank = untried.back();
    if (rank >= least) break;
    auto& [cost, place] = rank;
    Guest& relay = *parcel.pod[place];
    for (const Viewer* viewer : viewers) prefetch(relay.ways[viewer->place]);
    const Instant at = parcel.copied_by(relay);
    size_t reached = 0, keeps = 0;
    for (const Viewer* viewer : viewers) {
      keeps += viewer->guest == &relay;
      const auto due = reached < kMostCopiesOfAnOrder ? arrival(parcel, relay, at, *viewer) : std::nullopt;
      reached += due.has_value();
      if (due > viewer->repairable_by && !parcel.is_spare) cost += kForEachViewerHurried;
      if (rank >= least) break;
    }
    cost += kForEachViewerLeft *
            static_cast<int64_t>(std::min(viewers.size(), kMostCopiesOfAnOrder + 1) - reached - keeps);
    if (reached + keeps > 1 && rank < least) std::tie(best, least) = std::pair{&relay, rank};
  }
  return best;
}

// Takes those whom it serves out of `viewers`.
void Host::give_order(const Parcel& parcel, Guest& relay, Viewers& viewers) {
  RelayOrder order;
  Instant expires = kLongAgo;
  parcel.relays |= uint64_t{1} << relay.place;
  boost::range::remove_erase_if(viewers, [&](Viewer* viewer) {
    Guest& guest = *viewer->guest;
    if (&guest == &relay) {
      expires = std::max(expires, viewer->expires);
      viewer->note_due(parcel, parcel.leaves + relay.seat.rtt / 2);
      return order.keeps = true;
    }
    const auto due =
        order.copies.size() < kMostCopiesOfAnOrder && relay.spent_until <= parcel.leaves + kMostSpent
            ? arrival(parcel, relay, parcel.copied_by(relay), *viewer)
            : std::nullopt;
    if (!due) return false;
    Way& way = relay.ways[guest.place];
    relay.line_clear_at = *due - *way.rtt / 2;
    relay.spent_until = std::max(relay.spent_until, parcel.leaves) +
                        (relay.line.allowed() * (kSteadyShare * kShareOfAllowance)).time_for(parcel.bytes());
    way.clear_at = std::max(way.clear_at, relay.line_clear_at) +
                   from_ms(to_ms(*way.rtt + kAckTakes) * parcel.bytes() / kWindowBytes);
    const CopyNumber number = ++guest.last_number;
    order.copies.push_back(
        {way.id, static_cast<uint16_t>(number), tag_of(guest.key, number, *parcel.record)});
    if (parcel.is_spare) ++*viewer->spares;
    guest.awaited.push_back({number, parcel.record, *due - queue_, viewer->expires, parcel.frame.urgent,
                             relay.seat.id, viewer->note_due(parcel, *due) ? viewer->spares : nullptr});
    repair_at_ = std::min(repair_at_, *due);
    expires = std::max(expires, viewer->expires - guest.seat.rtt / 2 - *way.rtt / 2 + relay.seat.rtt / 2);
    return true;
  });
  output_.push_back({relay.seat.id, share(order_record(order, *parcel.record)), expires, parcel.frame.urgent,
                     Output::Kind::order});
}

}  // namespace tidemesh::pod
