#include "meeting/common_date.h"

#include <algorithm>
#include <utility>

#include "meeting/admission.h"

namespace tidemesh::meeting {
namespace {

constexpr size_t kMostReadings = 14;
constexpr auto kLeastErrorMs = static_cast<int64_t>(kDatesDifferBy);

bool is_known(const Log& log, const PeerId& id, Date today) {
  return log.is_chair(id) || certificate_of(log, id, today);
}

int64_t middle_of(std::vector<int64_t> ahead, int64_t leaning) {
  std::ranges::sort(ahead);
  return std::clamp(leaning, ahead[(ahead.size() - 1) / 2], ahead[ahead.size() / 2]);
}

bool is_same_hour(int64_t a_ms, int64_t b_ms) { return std::abs(a_ms - b_ms) < static_cast<int64_t>(kHour); }

Date moved(Date date, int64_t by_ms) {
  return static_cast<Date>(std::max<int64_t>(static_cast<int64_t>(date) + by_ms, 1));
}

}  // namespace

void CommonDate::note(const Log& log, const PeerId& member, Date theirs, Date own) {
  if (theirs > kLatestDate) return;
  std::erase_if(readings_, [&](const Reading& each) { return each.member == member; });
  if (theirs == 0) return;
  readings_.push_back({member, static_cast<int64_t>(theirs) - static_cast<int64_t>(own)});
  if (readings_.size() <= kMostReadings) return;
  const auto doubtful =
      std::ranges::find_if(readings_, [&](const Reading& each) { return !is_known(log, each.member, own); });
  readings_.erase(doubtful == readings_.end() ? readings_.begin() : doubtful);
}

bool CommonDate::note_holder(const Log& log, const PeerId& member, Date theirs) {
  const Certificate* certificate = log.find<Certificate>(member);
  if (!certificate || theirs < certificate->until) return given_up_.erase(member) > 0;
  return std::exchange(given_up_[member], {certificate->until, theirs}).until != certificate->until;
}

void CommonDate::note_set_back(Date by) {
  for (Reading& each : readings_) each.ahead_ms += static_cast<int64_t>(by);
}

bool CommonDate::all_agree() const {
  return std::ranges::all_of(readings_,
                             [](const Reading& each) { return std::abs(each.ahead_ms) < kLeastErrorMs; });
}

bool CommonDate::has_a_chair(const Log& log, int64_t ahead_ms) const {
  return std::ranges::any_of(readings_, [&](const Reading& each) {
    return is_same_hour(each.ahead_ms, ahead_ms) && log.is_chair(each.member);
  });
}

bool CommonDate::is_in_by_a_chairs_date(const Log& log, const PeerId& member, Date theirs, Date own) const {
  return theirs < own && certificate_of(log, member, theirs) &&
         has_a_chair(log, -static_cast<int64_t>(own - theirs));
}

int64_t CommonDate::error(const Log& log, Date own, int64_t leaning) const {
  if (all_agree()) return 0;
  std::vector<int64_t> ahead{0};
  std::vector<int64_t> known{0};
  for (const Reading& each : readings_) {
    if (standing_of(log, each.member, own) == Standing::admitted ||
        is_in_by_a_chairs_date(log, each.member, moved(own, each.ahead_ms), own))
      ahead.push_back(each.ahead_ms);
    if (is_known(log, each.member, own)) known.push_back(each.ahead_ms);
  }
  int64_t error = middle_of(std::move(ahead), leaning);
  if (known.size() > 1) error = std::clamp(error, std::ranges::min(known), std::ranges::max(known));
  return std::abs(error) < kLeastErrorMs ? 0 : error;
}

Date CommonDate::from(const Log& log, Date own) const { return moved(own, error(log, own)); }

// Always the same chair's, or it would swing between two who differ.
Date CommonDate::for_history(const Log& log, Date own, bool chairs) const {
  const Reading* chair = nullptr;
  for (const Reading& each : readings_) {
    if (!chairs && log.is_chair(each.member) && (!chair || each.member < chair->member)) chair = &each;
  }
  return moved(own, error(log, own, chair ? chair->ahead_ms : 0));
}

bool CommonDate::is_borne_out(const Log& log, Date own) const {
  const int64_t common = error(log, own);
  return std::ranges::any_of(readings_, [&](const Reading& each) {
    return std::abs(each.ahead_ms - common) < kLeastErrorMs &&
           standing_of(log, each.member, own) == Standing::admitted;
  });
}

bool CommonDate::is_in_doubt(const Log& log, Date own) const {
  const int64_t lead = static_cast<int64_t>(for_certificates(log, own)) - static_cast<int64_t>(own);
  return !readings_.empty() && !has_a_chair(log, lead);
}

Date CommonDate::for_certificates(const Log& log, Date own) const {
  if (const int64_t common = error(log, own); all_agree() || has_a_chair(log, common))
    return moved(own, common);
  std::vector<int64_t> ahead{0};
  for (const Reading& each : readings_) {
    if (log.is_regular(each.member)) ahead.push_back(each.ahead_ms);
  }
  return has_a_chair(log, 0) ? own : moved(own, std::max<int64_t>(middle_of(std::move(ahead), 0), 0));
}

Date CommonDate::date_of_holder(const Log& log, const PeerId& holder) const {
  const auto found = given_up_.find(holder);
  const Certificate* certificate = found == given_up_.end() ? nullptr : log.find<Certificate>(holder);
  if (!certificate || certificate->until != found->second.until) return 0;
  const auto bears_own_out = [&](const Reading& each) {
    return each.member != holder && is_same_hour(each.ahead_ms, 0);
  };
  return std::ranges::any_of(readings_, bears_own_out) ? 0 : found->second.theirs;
}

}  // namespace tidemesh::meeting
