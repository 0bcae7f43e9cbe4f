#include "meeting/history/own_visit.h"

#include <utility>

namespace tidemesh::meeting {
namespace {

// A roll, or a row of it, can come a moment after its order.
constexpr Duration kShutOutAfter = 5s;
constexpr Duration kLongestLapse = 4s;
// On some systems only the date shows a sleep. But then the links fail too, as they do not when it is set.
constexpr Duration kSleepShowsWithin = 30s;
constexpr Duration kRestateSpacing = 1s;

int64_t ms_between(Date earlier, Date later) { return static_cast<int64_t>(later - earlier); }

}  // namespace

Instant OwnVisit::links_confirmed_at() const {
  Instant latest = kLongAgo;
  for (const Peer peer : mesh_.linked()) latest = std::max(latest, mesh_.link(peer).confirmed_at);
  return latest;
}

void OwnVisit::look_around(HistoryMoment at, State state) {
  const HistoryMoment last = std::exchange(looked_, at).value_or(at);
  if (mesh_.linked().empty() || at.now > last.now + kLongestLapse) disturbed_at_ = at.now;
  has_leapt_ |= ms_between(last.own, at.own) - (at.now - last.now) / 1ms > int64_t{kDatesDifferBy};
  const bool may_have_slept = state.may_have_stood_still || at.now > last.now + kLongestLapse;
  if (may_have_slept && at.own > last.own + kLongestAbsence) leap_ = {at.now, last.own, last.date};
  // To have its clock set does not make it long alone.
  if (!may_have_slept && alone_)
    alone_->own = at.own - std::min(at.own, static_cast<Date>((at.now - alone_->now) / 1ms));
  if (leap_ && at.now > leap_->now + kSleepShowsWithin) leap_.reset();
  if (leap_ && disturbed_at_ + kLongestLapse >= leap_->now) {
    end(std::exchange(leap_, std::nullopt)->date, End::unheard);
    if (alone_) alone_ = at;
  }
  follow_company(at, last);
  follow_standing(at, state);
  if (state.is_in && (!lost_touch_ || state.has_guests) && !leap_) heard_until_ = at.date;
  if (state.is_in && !is_open() && !mesh_.self().relays_only) begin(at);
  if (state.is_in && is_open() && !leap_ && at.now >= written_at_ + kRestateSpacing)
    restate(at, state.is_date_disputed);
}

// To be alone is not to be away, unless the meeting went on elsewhere. Only the others' word can show that,
// so it ends one visit and begins the next, and the attendance joins them again if there is none.
void OwnVisit::follow_company(HistoryMoment at, HistoryMoment last) {
  const bool is_alone = mesh_.linked().empty();
  if (!is_alone && alone_ && at.own > alone_->own + kLongestAbsence && is_open()) {
    visit_->alone_since = std::max(company_until_, visit_->arrived);
    end(at.date, End::unheard);
    begin(at);
  }
  if (is_alone && !alone_) alone_ = last;
  if (!is_alone) alone_.reset();
  if (!is_alone) company_until_ = std::max(company_until_, at.date_of(links_confirmed_at()));
  lost_touch_ = is_alone && (lost_touch_ || !mesh_.members().empty());
}

// A short wait at the door is part of a visit. A removal ends it, however soon it is taken back.
void OwnVisit::follow_standing(HistoryMoment at, State state) {
  const bool is_shut_out = state.is_shut_out;
  was_removed_ = state.is_removed || (was_removed_ && shut_out_);
  if (is_shut_out && !shut_out_) shut_out_ = at;
  if (is_shut_out && is_open() && at.now >= shut_out_->now + kShutOutAfter) {
    end(shut_out_->date, End::unheard);
    ended_by_order_ = true;
  }
  if (is_shut_out || !shut_out_) return;
  const bool is_soon = at.own < std::exchange(shut_out_, std::nullopt)->own + kLongestAbsence;
  if (!std::exchange(ended_by_order_, false) || !is_soon || was_removed_ || mesh_.self().relays_only) return;
  visit_->outlasts = at.date;
  visit_->alone_since = 0;
  write(at.date, End::open);
}

void OwnVisit::restate(HistoryMoment at, bool is_date_disputed) {
  Attended& visit = *visit_;
  bool has_changed = std::exchange(visit.name, mesh_.self().name) != visit.name;
  const bool is_dated_so =
      !has_leapt_ && !Correction{at, kLongAgo}.finds_wrong(visit.arrived, timed_.back().arrived_at);
  if (is_dated_so && visit.is_date_disputed != is_date_disputed &&
      at.now >= written_at_ + static_cast<int64_t>(visit.revision * visit.revision) * kRestateSpacing) {
    visit.is_date_disputed = is_date_disputed;
    has_changed = true;
  }
  const Attendance::Run* run = attendance_.find(mesh_.self().id, mesh_.self().run);
  // A date in the future is denied only when it has come, or it would cover an absence that is yet to be.
  if (const Date missed = run ? run->seen_to_go() : 0;
      missed > visit.outlasts && missed <= at.date && !alone_) {
    visit.outlasts = missed;
    has_changed = true;
  }
  if (has_changed) write(at.date, End::open);
}

bool OwnVisit::correct_dates(const Correction& correction, bool is_date_disputed) {
  const size_t before = words_.size();
  for (auto& [visit, arrived_at, until_at] : timed_) {
    if (visit.is_withdrawn() || !correction.mend(visit.arrived, arrived_at)) continue;
    const Date alone_for = visit.until - std::min(visit.until, visit.alone_since);
    visit.until = correction.at.date_of(std::clamp(until_at, arrived_at, correction.at.now));
    if (visit.alone_since != 0)
      visit.alone_since = visit.until - std::min(alone_for, visit.until - visit.arrived);
    visit.outlasts = std::min(visit.outlasts, visit.until);
    visit.is_date_disputed = is_date_disputed || arrived_at < correction.unsure_until;
    ++visit.revision;
    words_.push_back(visit);
  }
  if (words_.size() == before) return false;
  visit_ = timed_.back().visit;
  company_until_ = std::min(company_until_, correction.at.date);
  written_at_ = correction.at.now;
  return true;
}

void OwnVisit::begin(HistoryMoment at) {
  visit_ = Attended{mesh_.self().run, visit_ ? visit_->visit + 1 : 0, 0, mesh_.self().name, at.date};
  timed_.push_back({*visit_, at.now});
  heard_until_ = at.date;
  has_leapt_ = false;
  leap_.reset();
  ended_by_order_ = false;
  write(at.date, End::open);
}

void OwnVisit::end(Date date, End how) {
  if (!is_open()) return;
  if (lost_touch_) visit_->alone_since = std::max(company_until_, visit_->arrived);
  write(date, how);
}

void OwnVisit::write(Date until, End how) {
  ++visit_->revision;
  visit_->until = std::min(until, kLatestDate);
  visit_->end = how;
  words_.push_back(*visit_);
  timed_.back().visit = *visit_;
  timed_.back().until_at = looked_->now - ms_between(until, looked_->date) * 1ms;
  written_at_ = looked_->now;
}

void OwnVisit::say_goodbye(HistoryMoment at) {
  look_around(at, {.is_shut_out = shut_out_.has_value()});
  ended_by_order_ = false;
  if (shut_out_) end(shut_out_->date, End::unheard);
  // Nothing more will show whether it has slept.
  const Date until = leap_ && links_confirmed_at() < leap_->now ? leap_->date : at.date;
  end(std::min(until, at.date_of(std::min(at.now, unattended_since_))), End::goodbye);
}

void OwnVisit::withdraw(HistoryMoment at) {
  for (auto& [visit, arrived_at, until_at] : timed_) {
    if (visit.is_withdrawn() || at.now > arrived_at + Correction::kReachesBack) continue;
    visit = {visit.run, visit.visit, visit.revision + 1, visit.name, visit.arrived, 0, End::goodbye};
    words_.push_back(visit);
  }
  if (!timed_.empty()) visit_ = timed_.back().visit;
}

}  // namespace tidemesh::meeting
