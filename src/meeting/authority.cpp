// The part of the log that knows whose orders count: the organiser's, the chairs', and those of a dismissed
// chair that stand. docs/protocol.md has the rules.

#include <algorithm>

#include "meeting/log.h"
#include "meeting/stamps.h"

namespace tidemesh::meeting {
namespace {

// Of one author and kind about one subject. A chair's latest may be void while the one before it stands.
constexpr size_t kOverruledOfOneAuthor = 2;
constexpr size_t kMostOverruled = 16'384;

}  // namespace

std::optional<PeerId> Log::organiser() const {
  const Entry* founding = find({kTopic<Founding>});
  return founding ? std::optional{founding->author} : std::nullopt;
}

const Entry* Log::latest_appointment(const PeerId& id) const {
  const auto both = appointments_of(id);
  return both.empty() ? nullptr : &*std::ranges::max_element(both, {}, &Entry::order);
}

const Entry* Log::dismissal_of(const PeerId& id) const {
  const auto pages = pages_about(id);
  return pages.empty() ? nullptr : &pages.back();
}

bool Log::is_half_dismissed(const PeerId& id) const {
  const Entry* page = dismissal_of(id);
  const auto whole = dismissed_.find(id);
  return page && (whole == dismissed_.end() || find(whole->second)->stamp < page->stamp);
}

bool Log::is_chair(const PeerId& id) const {
  const Entry* appointment = latest_appointment(id);
  if (!appointment || !appointment->as<Appointment>()->chair) return false;
  const Entry* dismissal = dismissal_of(id);
  return !dismissal || dismissal->stamp < appointment->stamp;
}

// Whether it was given under an appointment that followed that dismissal. Only in older logs does its date
// decide that.
bool Log::is_of_later_term(const Entry& order, const Entry& dismissal) const {
  const bool has_term = order.term != 0;
  const Entry* appointment =
      has_term ? latest_appointment(order.author) : find({kTopic<Appointment>, order.author, 0});
  return appointment && std::min(appointment->stamp, has_term ? order.term : order.stamp) > dismissal.stamp;
}

bool Log::predates_dismissal(const Entry& order) const {
  const Entry* dismissal = dismissal_of(order.author);
  return dismissal && !is_of_later_term(order, *dismissal);
}

bool Log::may_say(const Entry& entry) const {
  if (const auto* founding = entry.as<Founding>()) return is_behind(secret_, entry.author, *founding);
  if (const auto* dismissal = entry.as<Dismissal>()) {
    const auto whole = dismissed_.find(dismissal->who);
    if (whole != dismissed_.end() && entry.subject() < whole->second) return false;
  }
  if (entry.author == organiser()) return true;
  const Entry* appointment = latest_appointment(entry.author);
  return appointment && !entry.as<Appointment>() && !entry.as<Dismissal>() && !is_void(entry, *appointment);
}

bool Log::is_void(const Entry& order, const Entry& appointment) const {
  const Appointment& terms = *appointment.as<Appointment>();
  if (!terms.chair || order.stamp <= terms.since) return true;
  const auto whole = dismissed_.find(order.author);
  if (whole == dismissed_.end()) return false;
  const Entry& first = *find(whole->second);
  if (is_of_later_term(order, first)) return false;

  const auto is_named = [&](const Fingerprint& name) {
    const uint64_t pages = first.as<Dismissal>()->roll.pages;
    const Entry* page =
        find(subject_of_page(order.author, first.stamp, pages, RollPage::page_of(name, pages)));
    return page->as<Dismissal>()->roll.lists(key_, name);
  };
  if (is_named(order.fingerprint())) return false;
  return !order.witness || is_wild(order.stamp, first.stamp) || !is_named(fingerprint_of(order.witness->by));
}

// Nothing is void until the last page is here, so that no order which stands can lapse meanwhile.
std::vector<Entry> Log::complete_dismissal(const Entry& page) {
  const PeerId chair = page.as<Dismissal>()->who;
  const uint64_t pages = page.as<Dismissal>()->roll.pages;
  const Subject first = subject_of_page(chair, page.stamp, pages, 0);
  const auto held = between(first, subject_of_page(chair, page.stamp, pages, pages));
  if (static_cast<uint64_t>(std::ranges::distance(held)) < pages) return {};

  const uint64_t heard_at = std::ranges::min(held | std::views::transform(&Held::version));
  dismissed_[chair] = first;
  while (pages_about(chair).front().subject() < first) erase(pages_about(chair).front());
  return void_orders_of(chair, heard_at);
}

std::vector<Entry> Log::void_orders_of(const PeerId& chair, uint64_t heard_at) {
  std::vector<Held> voided;
  for (const auto& [id, order] : by_id(Section::orders)) {
    if (order->author == chair && !may_say(*order)) voided.push_back(*static_cast<const Held*>(order));
  }
  std::vector<Entry> accepted_before;
  for (Held& order : voided) {
    erase(order);
    // The dismissals of older logs brought nothing back, and must leave what they left then.
    if (dismissed_.contains(chair)) restore_overruled(order.subject());
    for (auto [each, end] = overruled_.equal_range(order.subject()); each != end; ++each) {
      if (each->second.version < heard_at && !may_say(each->second)) accepted_before.push_back(each->second);
    }
    if (order.version < heard_at) accepted_before.push_back(std::move(order));
  }
  return accepted_before;
}

std::vector<const Entry*> Log::overruled() const {
  std::vector<const Entry*> orders;
  for (const auto& [subject, order] : overruled_) {
    if (const Entry* latest = find(subject); latest && latest->order() > order.order())
      orders.push_back(&order);
  }
  return orders;
}

// A countersigned copy of a removal that is held counts too, since it outlasts a dismissal.
void Log::recall_overruled(Entry order) {
  if (is_missed_stop(order)) note_missed_stop(order);
  if (order.witness || !by_id(Section::orders).contains(order.id))
    note_overruled({std::move(order), version_});
}

void Log::note_overruled(Held order) {
  if (order.as<Founding>() || order.as<Appointment>() || order.as<Dismissal>()) return;
  const auto [first, end] = overruled_.equal_range(order.subject());
  const auto same = std::find_if(first, end, [&](const auto& each) { return each.second.id == order.id; });
  if (same != end) {
    if (order.witness) same->second.witness = order.witness;
    return;
  }
  const auto is_own = [&](const auto& each) {
    return each.second.author == order.author && each.second.body.index() == order.body.index();
  };
  if (static_cast<size_t>(std::count_if(first, end, is_own)) >= kOverruledOfOneAuthor)
    overruled_.erase(std::find_if(first, end, is_own));
  if (overruled_.size() < kMostOverruled) overruled_.emplace(order.subject(), order);
}

void Log::restore_overruled(const Subject& subject) {
  const auto [first, end] = overruled_.equal_range(subject);
  auto latest = end;
  for (auto each = first; each != end; ++each) {
    if (may_say(each->second) && (latest == end || each->second.order() > latest->second.order()))
      latest = each;
  }
  if (latest != end) insert(std::move(overruled_.extract(latest).mapped()));
}

}  // namespace tidemesh::meeting
