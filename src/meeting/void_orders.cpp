#include "meeting/void_orders.h"

#include "base/algorithms.h"
#include "meeting/clashes.h"

namespace tidemesh::meeting {
namespace {

// The appointment is fetched with the dismissal, but can come after it. Later than this, its user has been
// told that the order is void, and would not expect it back.
constexpr Duration kNewsComesWithin = 30s;
// Long enough for a weekly meeting.
constexpr Date kRecalledFor = 8 * kDay;
constexpr size_t kMostShown = 20;

bool lets_in(const Entry& order) {
  return order.as<Certificate>() || (order.as<Door>() && order.as<Door>()->mode == DoorMode::open);
}

bool shuts_out(const Entry& order) { return !lets_in(order) && (order.as<Removal>() || roll_of(order.body)); }

// All the pages of a roll are about one thing.
std::pair<Subject, Subject> subjects_of(const Entry& order) {
  const Subject subject = order.subject();
  return {{subject.topic, subject.who}, {subject.topic, subject.who, UINT64_MAX}};
}

}  // namespace

void VoidOrders::note(Instant now, const std::vector<Entry>& voided) {
  if (now > decide_by_) undecided_.clear();
  for (const Entry& order : voided) {
    if (order.author != self_) continue;
    all_.push_back(order);
    undecided_.push_back(order);
    decide_by_ = now + kNewsComesWithin;
  }
}

void VoidOrders::recall(Date today, const std::vector<Entry>& voided) {
  for (const Entry& order : voided) {
    if (order.author == self_ && order.stamp + kRecalledFor > today) all_.push_back(order);
  }
}

std::vector<Entry> VoidOrders::take_due(Instant now, Date today, const CommonDate& dates) {
  std::vector<Entry> due;
  if (undecided_.empty() || now > decide_by_ || !log_.is_chair(self_)) return due;
  const Stamp appointed = log_.latest_appointment(self_)->stamp;
  // A wrong date must let nobody in. To shut somebody out by one does less harm than to leave the door open.
  std::erase_if(undecided_, [&](const Entry& order) {
    if (order.stamp <= appointed || lets_in(order)) return true;
    if (!shuts_out(order) && !surely_follows(order, appointed, today, dates)) return false;
    if (!shuts_out(order) || !is_taken_back(order)) due.push_back(order);
    return true;
  });
  return due;
}

bool VoidOrders::is_taken_back(const Entry& order) const {
  return std::ranges::any_of(all_, [&](const Entry& each) {
    return each.stamp > order.stamp && lets_in(each) && subjects_of(each) == subjects_of(order);
  });
}

// The other chairs must show that this node's clock is not ahead.
bool VoidOrders::surely_follows(const Entry& order, Stamp appointed, Date today,
                                const CommonDate& dates) const {
  std::optional<Date> lead;
  for (const Entry& appointment : log_.all<Appointment>()) {
    const PeerId& chair = appointment.as<Appointment>()->who;
    if (const std::optional<int64_t> ahead = dates.ahead_ms(chair); ahead && log_.is_chair(chair))
      lead = std::max(lead.value_or(0), static_cast<Date>(std::max<int64_t>(-*ahead, 0)));
  }
  const Dating* dating = log_.find<Dating>(self_, order.id);
  const Date given = dating ? std::min(dating->given, order.stamp) : order.stamp;
  return lead && *lead < kSlackMs && given > appointed + *lead && given <= today + kSlackMs;
}

// One that its user has given afresh has an earlier stamp, if the clock has been put right.
bool VoidOrders::is_answered(const Entry& order) const {
  const auto [first, end] = subjects_of(order);
  return std::ranges::any_of(log_.between(first, end), [&](const Entry& each) {
    return each.stamp >= order.stamp ||
           (each.author == self_ && each.term > order.term && !contains(all_, each.stamp, &Entry::stamp));
  });
}

std::vector<std::string> VoidOrders::unanswered() const {
  std::vector<std::string> subjects;
  for (const Entry& order : all_) {
    if (subjects.size() < kMostShown && !is_answered(order) && !contains(subjects, describe_subject(order)))
      subjects.push_back(describe_subject(order));
  }
  return subjects;
}

}  // namespace tidemesh::meeting
