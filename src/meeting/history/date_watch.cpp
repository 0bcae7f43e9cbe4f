#include "meeting/history/date_watch.h"

#include <utility>

#include "meeting/past.h"

namespace tidemesh::meeting {
namespace {

constexpr Date kLeastMove = 1000;
constexpr Duration kFirstRest = 1s;

Date apart(Date a, Date b) { return std::max(a, b) - std::min(a, b); }

}  // namespace

bool Correction::finds_wrong(Date date, Instant then) const {
  return then >= since && apart(date, at.date_of(then)) > kDatesDifferBy;
}

bool Correction::mend(Date& date, Instant then) const {
  if (!finds_wrong(date, then)) return false;
  date = at.date_of(then);
  return true;
}

std::optional<Correction> DateWatch::look(HistoryMoment at, bool may_write) {
  if (!looked_) steady_ = at;
  const HistoryMoment last = std::exchange(looked_, at).value_or(at);
  // A machine that has stood still, stopwatch and all, looks like one whose clock has been set forward.
  if (at.own > last.own + static_cast<Date>((at.now - last.now) / 1ms) + kDatesDifferBy) leapt_at_ = at.now;
  if (apart(at.date_of(steady_.now), steady_.date) > kLeastMove) {
    steady_ = at;
    has_moved_ = true;
  }
  if (!may_write || at.now < rests_until_ || !std::exchange(has_moved_, false)) return std::nullopt;
  return Correction{at, std::max(leapt_at_, at.now - Correction::kReachesBack)};
}

void DateWatch::note_effect(Instant now) {
  rest_ = 4 * rest_ + kFirstRest;
  rests_until_ = now + rest_;
}

}  // namespace tidemesh::meeting
