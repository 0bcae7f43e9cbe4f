#include "mesh/twin_watch.h"

#include <utility>

#include "base/algorithms.h"

namespace tidemesh {
namespace {

constexpr Duration kStep = 1500ms;  // longer than a bid and its answer take
constexpr Duration kNewFor = 15s;
constexpr Duration kContestEndsAfter = 20s;

}  // namespace

void TwinWatch::note(Instant now, const Announcement& own, const Announcement& other) {
  // Only a run that has lived beside this one can name it, and only one that still lives can do so again.
  if (other.stage != Announcement::Stage::present || !contains(other.earlier_runs, own.member.run) ||
      !contains(own.earlier_runs, other.member.run) || count_of(other.version) < count_of(own.version))
    return;
  if (std::exchange(rival_, other.member.run) != rival_ || now > last_outbid_at_ + kContestEndsAfter)
    first_outbid_at_ = now;
  last_outbid_at_ = now;
  const int by_person = 1 + other.member.relays_only - own.member.relays_only;
  const bool was_here_first = first_outbid_at_ > started_at_ + kNewFor;
  const int claim = by_person == 1 ? 1 + 2 * was_here_first + (own.member.run > rival_) : 3 * by_person;
  gives_way_ |= now >= first_outbid_at_ + kStep * claim + kStep / 3;
}

}  // namespace tidemesh
