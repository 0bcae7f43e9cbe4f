#include "meeting/past.h"

#include <numeric>

#include "base/algorithms.h"
#include "meeting/clearance.h"

namespace tidemesh::meeting {
namespace {

// With the longest name and basis, a certificate then fits a letter.
constexpr size_t kMostSpans = 8;

bool appoints(const Entry& word) {
  return word.as<Reappointment>() || (word.as<Appointment>() && word.as<Appointment>()->chair);
}

}  // namespace

// It parts them at their widest gaps, so that one date far ahead does not take in the days before it.
std::vector<uint64_t> spans_over(std::vector<Date> dates) {
  sort_unique(dates);
  if (dates.empty()) return {};
  std::vector<size_t> starts(dates.size() - 1);
  std::iota(starts.begin(), starts.end(), 1);
  std::ranges::stable_sort(starts, std::greater{}, [&](size_t at) { return dates[at] - dates[at - 1]; });
  starts.resize(std::min(starts.size(), kMostSpans - 1));
  std::ranges::sort(starts);
  std::vector<uint64_t> spans{dates.front()};
  for (const size_t at : starts) spans.insert(spans.end(), {dates[at - 1], dates[at]});
  spans.push_back(dates.back());
  return spans;
}

OrderTime::OrderTime(const Ledger& orders, const Entry& order)
    : date_(orders.date_of(order)), spans_(order.basis ? order.basis->names : std::vector<uint64_t>{}) {
  if (const Entry* redating = orders.redating_of(order))
    std::ranges::copy(redating->basis->names, std::back_inserter(spans_));
  // One that has crossed an appointment holds only once that term is over.
  if (const auto* removal = order.as<Removal>())
    date_ = out_of_chair_from(orders.chairs(), removal->who, date_);
}

bool OrderTime::knew(Date record) const {
  for (size_t first = 0; first + 1 < spans_.size(); first += 2) {
    if (spans_[first] <= record && record <= spans_[first + 1]) return true;
  }
  return false;
}

bool replaces(const Entry& later, const Entry& earlier) {
  if (earlier.basis) return later.basis && contains(later.basis->replaces, earlier.name());
  return later.basis ? earlier.stamp < later.basis->after_old : earlier.order() < later.order();
}

Date out_of_chair_from(const Chairs& chairs, const PeerId& id, Date date) {
  std::vector<const Entry*> words = chairs.entries_about(id);
  std::ranges::sort(words, {}, &Entry::stamp);
  for (auto word = words.begin(); word != words.end() && (*word)->stamp <= date + kDatesDifferBy; ++word) {
    if (!appoints(**word)) continue;
    const auto end = std::find_if(word, words.end(), [](const Entry* each) { return !appoints(*each); });
    if (end == words.end() || *word == chairs.term_of(id)) return kLatestDate;
    date = std::max(date, std::min<Date>((*end)->stamp, kLatestDate) + kRemovalTakes);
  }
  return date;
}

const Entry* holding_among(const Ledger& orders, std::vector<const Entry*> given) {
  std::set<EntryId> replaced;
  Stamp after_old = 0;
  for (const Entry* order : given) {
    if (order->basis) replaced.insert(order->basis->replaces.begin(), order->basis->replaces.end());
    after_old = std::max(after_old, order->basis ? order->basis->after_old : order->stamp);
  }
  std::erase_if(given, [&](const Entry* order) {
    return order->basis ? replaced.contains(order->name()) : order->stamp < after_old;
  });
  if (given.empty()) return nullptr;
  // As the ledger ranks orders that have crossed.
  return std::ranges::max(given, {}, [&](const Entry* order) {
    return std::tuple{is_stop(*order), orders.date_of(*order), order->name()};
  });
}

const Entry* certificate_during(const Ledger& orders, const PeerId& id, When from, When until,
                                const StayedSince& stayed_since) {
  std::vector<const Entry*> given = orders.counting({kTopic<Certificate>, id});
  // A removal ends the vouching only for what begins after it.
  std::erase_if(given, [&](const Entry* order) {
    const OrderTime time{orders, *order};
    return time.is_surely_after(until) || (order->as<Removal>() != nullptr && !time.is_surely_before(from));
  });
  const Entry* held = holding_among(orders, std::move(given));
  const auto* certificate = held != nullptr ? held->as<Certificate>() : nullptr;
  if (certificate == nullptr) return nullptr;
  const Date end = certificate->until;
  return from.date < end || (from.date - end < kLongestMeeting && stayed_since(end)) ? held : nullptr;
}

}  // namespace tidemesh::meeting
