#include "meeting/stay.h"

#include <utility>

namespace tidemesh::meeting {
namespace {

// The pages of a roll do not all come at once, and it may be corrected.
constexpr Duration kShutOutAfter = 5s;
constexpr Duration kLongestLapse = 4s;
// On some systems only the date shows a sleep. But then the links fail too, as they do not when it is set.
constexpr Duration kSleepShowsWithin = 30s;
// The witnesses' word has come by then, and has been answered.
constexpr Date kHearsWitnessesWithin = 15'000;

}  // namespace

void Stay::look_around(Instant now, Date today, bool is_alone, bool lists_others, bool is_shut_out) {
  const Moment at{now, today};
  const Moment last = std::exchange(looked_, at).value_or(at);
  if (is_alone || now > last.now + kLongestLapse) disturbed_at_ = now;
  if (today > last.today + kLongestAbsence) leap_ = {now, last.today};
  if (leap_ && now > leap_->now + kSleepShowsWithin) leap_.reset();
  if (leap_ && disturbed_at_ + kLongestLapse >= leap_->now) settle();

  if (is_shut_out && !shut_out_) {
    shut_out_ = at;
    was_in_ = !has_ended_;
  }
  if (is_shut_out && now >= shut_out_->now + kShutOutAfter) end(shut_out_->today);
  if (!is_shut_out && shut_out_ && was_in_ && today < shut_out_->today + kLongestAbsence) has_ended_ = false;
  if (!is_shut_out) shut_out_.reset();

  if (is_alone && !alone_) alone_ = at;
  if (!is_alone && alone_ && today > alone_->today + kLongestAbsence) {
    found_company_ = today;
    cut_off_since_ = lost_touch_ ? std::optional{alone_->today} : std::nullopt;
    earlier_company_ = company_;
  }
  if (!is_alone) alone_.reset();
  lost_touch_ = is_alone && (lost_touch_ || lists_others);
}

void Stay::note_company(Instant confirmed_at, Stamp stamp) {
  if (shut_out_) company_ = earlier_company_ = std::nullopt;
  const auto [now, today] = *looked_;
  if (shut_out_ || has_ended_ || leap_ || confirmed_at + kLongestLapse < now) return;
  if (gave_up_at_ && confirmed_at >= *gave_up_at_) {
    gave_up_at_.reset();
    company_ = {.gave_up_at = today};
  }
  if (company_) company_ = {today, stamp, company_->gave_up_at};
}

bool Stay::is_just_back(Date today) const {
  return cut_off_since_ && !shut_out_ && today < found_company_ + kHearsWitnessesWithin;
}

std::optional<Date> Stay::note_given_up(Date missed_at) {
  if (leap_) settle();
  // To be alone is not to be away, unless the meeting went on elsewhere.
  if (has_ended_ || missed_at < arrived_ || missed_at + kLongestAbsence >= found_company_)
    return std::nullopt;
  company_ = earlier_company_;
  if (company_) end(company_->until);
  has_ended_ = true;
  return found_company_;
}

std::optional<Stay::Goodbye> Stay::stop(Date today, Instant confirmed_at) {
  if (shut_out_) settle();
  if (arrived_ == 0 || has_ended_) return std::nullopt;
  if (leap_) return Goodbye{confirmed_at >= leap_->now ? today : leap_->today, leap_->today};
  if (is_just_back(today)) return Goodbye{today, cut_off_since_};
  return lost_touch_ ? Goodbye{today, alone_->today} : Goodbye{today};
}

void Stay::settle() {
  if (shut_out_) end(shut_out_->today);
  if (leap_) end(std::exchange(leap_, std::nullopt)->today);
}

void Stay::end(Date date) {
  if (arrived_ != 0 && !std::exchange(has_ended_, true)) untold_end_ = date;
}

std::optional<Date> Stay::take_end() { return std::exchange(untold_end_, std::nullopt); }

void Stay::begin(Date today) {
  arrived_ = today;
  has_ended_ = false;
  leap_.reset();
  found_company_ = 0;
  cut_off_since_.reset();
  gave_up_at_.reset();
  company_ = earlier_company_ = std::nullopt;
}

}  // namespace tidemesh::meeting
