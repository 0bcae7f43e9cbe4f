#include "meeting/stamps.h"

#include <algorithm>

#include "meeting/admission.h"

namespace tidemesh::meeting {
namespace {

constexpr size_t kMostReadings = 14;
// A reading is as old as its letter, which can wait some seconds on a thin line.
constexpr int64_t kLeastErrorMs = 5000;

bool is_known(const Log& log, const PeerId& id, Date today) {
  return log.is_chair(id) || certificate_of(log, id, today);
}

}  // namespace

void CommonDate::note(const Log& log, const PeerId& member, Date theirs, Date own) {
  if (theirs == 0 || theirs > kLatestDate) return;
  std::erase_if(readings_, [&](const Reading& each) { return each.member == member; });
  readings_.push_back({member, static_cast<int64_t>(theirs) - static_cast<int64_t>(own)});
  if (readings_.size() <= kMostReadings) return;
  const auto doubtful =
      std::ranges::find_if(readings_, [&](const Reading& each) { return !is_known(log, each.member, own); });
  readings_.erase(doubtful == readings_.end() ? readings_.begin() : doubtful);
}

void CommonDate::note_jump(int64_t forward_ms) {
  for (Reading& each : readings_) each.ahead_ms -= forward_ms;
}

Date CommonDate::from(const Log& log, Date own) const {
  std::vector<int64_t> ahead{0};
  std::vector<int64_t> known{0};
  for (const Reading& each : readings_) {
    if (standing_of(log, each.member, own) == Standing::admitted) ahead.push_back(each.ahead_ms);
    if (is_known(log, each.member, own)) known.push_back(each.ahead_ms);
  }
  std::ranges::sort(ahead);
  // Of two in the middle, the one that is nearer to its own.
  int64_t error = std::clamp<int64_t>(0, ahead[(ahead.size() - 1) / 2], ahead[ahead.size() / 2]);
  if (known.size() > 1) error = std::clamp(error, std::ranges::min(known), std::ranges::max(known));
  if (std::abs(error) < kLeastErrorMs) return own;
  return static_cast<Date>(std::max<int64_t>(static_cast<int64_t>(own) + error, 1));
}

Date CommonDate::by_a_chair(const Log& log, Date own) const {
  const Date common = from(log, own);
  const int64_t error = static_cast<int64_t>(common) - static_cast<int64_t>(own);
  const bool agrees = std::ranges::any_of(readings_, [&](const Reading& each) {
    return log.is_chair(each.member) && std::abs(each.ahead_ms - error) < static_cast<int64_t>(kHour);
  });
  return agrees ? common : own;
}

std::vector<const Entry*> rivals_of(const Log& log, const Body& order) {
  const Entry draft{{}, 0, order};
  const Subject subject = draft.subject();
  std::vector<const Entry*> rivals;
  const auto add = [&](const Entry* rival) {
    if (rival) rivals.push_back(rival);
  };
  const bool has_order_for_all = subject.topic == kTopic<Mute> || subject.topic == kTopic<LowerHand>;
  if (draft.as<Appointment>() || draft.as<Dismissal>()) {
    add(log.find({kTopic<Appointment>, subject.who}));
    add(log.dismissal_of(subject.who));
  } else if (draft.as<Door>() || draft.as<NewLink>() || (has_order_for_all && subject.who == kEverybody)) {
    for (const Entry& each : log.between({subject.topic}, {subject.topic + 1})) add(&each);
  } else {
    add(log.find(subject));
    if (has_order_for_all) add(log.find({subject.topic, kEverybody}));
  }
  return rivals;
}

Result<Stamp> stamp_for(const Log& log, const PeerId& chair, const std::vector<Body>& orders, Date today) {
  Stamp stamp = today;
  if (const Entry* dismissal = log.dismissal_of(chair)) stamp = std::max(stamp, dismissal->stamp + 1);
  if (const Appointment* terms = log.find<Appointment>(chair)) stamp = std::max(stamp, terms->since + 1);
  for (const Body& order : orders) {
    for (const Entry* rival : rivals_of(log, order)) {
      if (is_wild(rival->stamp, today) && rival->author != chair && log.is_chair(rival->author)) {
        return fail(
            "chair {:.8} has dated an order on this beyond any clock; the organiser must dismiss them",
            rival->author.to_string());
      }
      stamp = std::max(stamp, rival->stamp + 1);
    }
  }
  return stamp;
}

}  // namespace tidemesh::meeting
