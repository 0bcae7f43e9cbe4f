#include "meeting/history/date_watch.h"

#include <utility>

namespace tidemesh::meeting {
namespace {

constexpr Date kLeastMove = 1000;
constexpr Duration kFirstRest = 1s;

}  // namespace

bool Correction::finds_wrong(Date date, Instant then) const {
  return then >= since && apart(date, at.date_of(then)) > kDatesDifferBy;
}

bool Correction::mend(Date& date, Instant then) const {
  if (!finds_wrong(date, then)) return false;
  date = at.date_of(then);
  return true;
}

bool DateWatch::has_leapt(HistoryMoment at) const {
  return looked_ && at.own > looked_->own + static_cast<Date>((at.now - looked_->now) / 1ms) + kDatesDifferBy;
}

Instant DateWatch::reach(HistoryMoment at) const {
  return has_leapt(at) ? at.now : std::max(leapt_at_, at.now - Correction::kReachesBack);
}

// A machine that has stood still, stopwatch and all, looks like one whose clock has been set forward. So a
// call that it has held stays where it is, unless a guest shows that it was awake. With no call yet, the
// clock is the likelier cause.
std::optional<Correction> DateWatch::look(HistoryMoment at, const State& state) {
  if (!looked_) steady_ = at;
  if (has_leapt(at) && state.has_had_company) leapt_before_ = std::exchange(leapt_at_, at.now);
  if (has_leapt(at) && !state.has_had_company) unsure_until_ = at.now;
  looked_ = at;
  if (leapt_at_ > leapt_before_ && state.was_awake_at(leapt_at_)) {
    leapt_at_ = leapt_before_;
    has_moved_ = true;
  }
  if (apart(at.date_of(steady_.now), steady_.date) > kLeastMove) {
    steady_ = at;
    has_moved_ = true;
  }
  if (!state.may_write || at.now < rests_until_ || !std::exchange(has_moved_, false)) return std::nullopt;
  return Correction{at, reach(at), unsure_until_};
}

void DateWatch::note_effect(Instant now) {
  rest_ = 4 * rest_ + kFirstRest;
  rests_until_ = now + rest_;
}

}  // namespace tidemesh::meeting
