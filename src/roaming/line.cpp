#include "roaming/line.h"

#include <algorithm>

namespace tidemesh::roaming {
namespace {

// Beyond the least round trip: jitter, and a busy node's batch.
constexpr Duration kPongSlack = 15ms;
// Everybody comes through the link's doors. So the more other members there are, the dearer a seat at a door
// is taken to be, until it only hands newcomers on. In a small meeting it may be a region's only open member.
constexpr int64_t kMembersThatNeedDoors = 300;
constexpr Duration kDoorsSurchargeForEach = 100us;
constexpr Duration kMostDoorsSurcharge = 40ms;

}  // namespace

Line::Line(const Door& to, Instant now)
    : Reading{to.id, Stage::dialling, now, now},
      network(to.network),
      behind_nat(to.behind_nat),
      dialled_at(now) {}

void Line::update(Instant now, const Reading& reading, Duration waited) {
  if (stage == Stage::dialling) dial_took = now - dialled_at;
  if (reading.answered_at != answered_at) pings_.clear();
  silence =
      std::min(reading.received_at == received_at ? silence + waited : waited, now - reading.received_at);
  static_cast<Reading&>(*this) = reading;
  if (only_hands_on && price)
    *price +=
        std::clamp((reached - kMembersThatNeedDoors) * kDoorsSurchargeForEach, 0us, kMostDoorsSurcharge);
  if (answers()) least_rtt = std::min(least_rtt, rtt);
  overdue = static_cast<int>(
      std::ranges::count_if(pings_, [&](Instant at) { return now >= at + rtt + kPongSlack; }));
  alive_since = is_alive() ? std::min(alive_since, now) : kNever;
}

void Line::note_ping(Instant now) {
  pinged_at = now;
  if (answers() && std::ssize(pings_) < kSilentPings) pings_.push_back(now);
}

}  // namespace tidemesh::roaming
