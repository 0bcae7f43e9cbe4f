#include "meeting/history/readers.h"

#include <ranges>

#include "meeting/first_seen.h"

namespace tidemesh::meeting {
namespace {

// To find a guest's visits takes a pass over all seats, so a scope is kept for a while.
constexpr Duration kLeastKept = 1s;
constexpr Duration kLongestKept = 30s;
constexpr size_t kMostKnown = 1024;
constexpr size_t kMostMisdated = 4096;
constexpr Date kEndOfTime = kLatestStamp + 1;

Readers::Scope merged(Readers::Scope spans) {
  std::ranges::sort(spans);
  Readers::Scope scope;
  for (const Calls::Span& span : spans) {
    if (scope.empty() || scope.back().until < span.from) scope.push_back(span);
    scope.back().until = std::max(scope.back().until, span.until);
  }
  return scope;
}

bool covers(const Readers::Scope& scope, Date date) {
  const auto span = std::ranges::upper_bound(scope, date, {}, &Calls::Span::until);
  return span != scope.end() && span->from <= date;
}

}  // namespace

void Readers::add(const Entry& entry) {
  if (entry.author == mesh_.self().id) {
    if (stub_of(entry)) own_.insert(entry.id);
    if (const auto* word = entry.as<Redated>()) {
      for (const Redated::Row& row : word->rows) true_dates_[row.id] = row.date;
    }
  }
  if (stub_of(entry)) return calls_.note(entry.stamp, entry.stamp);
  old_visits_ += is_of_present_call(entry.stamp) ? 0 : 1;
  if (const auto* visit = entry.as<Attended>(); visit != nullptr && !visit->is_withdrawn())
    calls_.note(visit->arrived, std::max(visit->arrived, visit->until));
  if (const auto* visit = entry.as<Visit>())
    calls_.note(visit->arrived, std::max(visit->arrived, visit->left));
  if (const auto* heard = entry.as<LastHeard>()) {
    for (const LastHeard::Run& each : heard->runs) {
      const Attendance::Run* run = attendance_.find(each.who, each.run);
      if (run != nullptr && run->open_since() != 0) calls_.note(run->open_since(), each.until);
    }
  }
  if (const auto* batch = entry.as<GuestVisits>()) {
    for (const GuestVisits::Came& came : batch->came) calls_.note(came.date, came.date);
    const Attendance::Run* run = attendance_.find(entry.author, batch->host);
    for (const GuestVisits::Went& went : batch->went) {
      const bool is_known = run != nullptr && run->seats.contains(went.seat);
      calls_.note(is_known ? run->seats.at(went.seat).arrived : went.date, went.date);
    }
  }
}

void Readers::note_fresh(const Entry& entry) {
  if (stub_of(entry) && !is_of_present_call(entry.stamp) && true_dates_.size() < kMostMisdated)
    true_dates_.emplace(entry.id, at_.date);
}

// What it has lately written by a clock that is slow is as much younger than it says.
Date Readers::true_date_of(EntryId entry, Stamp stamp) const {
  if (const auto known = true_dates_.find(entry); known != true_dates_.end()) return known->second;
  if (own_.contains(entry) && stamp <= at_.own && at_.own < stamp + Calls::kReach)
    return stamp + (at_.date - at_.own);
  return transcript_.contains(entry) ? transcript_.date_of(entry).date : stamp;
}

bool Readers::is_misdated(EntryId entry, Stamp stamp) const {
  return stamp / Calls::kSlot + 1 < members_date_ / Calls::kSlot &&
         is_of_present_call(true_date_of(entry, stamp));
}

bool Readers::reads_all(const PeerId& reader) const {
  return log_.is_chair(reader) || log_.find<Certificate>(reader) != nullptr;
}

bool Readers::may_read(const PeerId& reader, EntryId entry, Stamp stamp) const {
  if (is_of_present_call(stamp)) return true;
  const Date date = true_date_of(entry, stamp);
  if (is_of_present_call(date)) return true;
  const Scope& scope = scope_of(reader);
  return covers(scope, date) || covers(scope, stamp);
}

const Readers::Scope& Readers::scope_of(const PeerId& reader) const {
  static const Scope everything{{0, kEndOfTime}};
  if (reads_all(reader)) return everything;
  if (known_.size() >= kMostKnown && !known_.contains(reader)) known_.clear();
  Known& known = known_[reader];
  const auto grounds = [&] {
    return calls_.version() + old_visits_ + at_.date / Calls::kSlot + (log_.has_been_seen(reader) ? 1 : 0);
  };
  if (at_.now >= known.at + (known.grounds == grounds() ? kLongestKept : kLeastKept)) {
    note_those_present();
    known = {find_scope(reader), at_.now, grounds()};
  }
  return known.scope;
}

// A visit that goes on has written nothing since it began.
void Readers::note_those_present() const {
  Date earliest = at_.date;
  const auto note = [&](const Member& member) {
    const Attendance::Run* run = attendance_.find(member.id, member.run);
    if (run != nullptr && run->open_since() + 2 * Calls::kReach >= at_.date)
      earliest = std::min(earliest, run->open_since());
  };
  note(mesh_.self());
  for (const Peer peer : mesh_.members()) note(mesh_.member(peer));
  calls_.note(earliest, at_.date);
}

// As a member, or as a guest of this node.
Date Readers::present_since(const PeerId& reader) const {
  Date since = at_.date;
  const Member* node = reader == mesh_.self().id ? &mesh_.self() : mesh_.participant(reader);
  const Attendance::Run* run = node != nullptr ? attendance_.find(reader, node->run) : nullptr;
  if (const Attended* visit = run != nullptr ? run->last_visit() : nullptr; visit && visit->end == End::open)
    since = std::min(since, visit->arrived);
  if (const Attendance::Run* own = attendance_.find(mesh_.self().id, mesh_.self().run)) {
    for (const Attendance::Seat& seat : own->seats | std::views::values) {
      if (seat.who == reader && seat.is_taken()) since = std::min(since, seat.arrived);
    }
  }
  return since;
}

// Members date their own visits, so those count only from when others first saw that key.
Readers::Scope Readers::find_scope(const PeerId& reader) const {
  const Date seen = std::min(first_seen(log_, reader).value_or(at_.date), at_.date);
  const Date earliest = seen - std::min(seen, Calls::kSlot);
  const auto from = [&](Date arrived) { return arrived >= earliest ? arrived : seen; };
  Scope spans{{calls_.around(from(present_since(reader)), at_.date).from, kEndOfTime}};
  if (earliest < spans.front().from) {
    for (const Attendee& visit : attendance_.rows_of(reader, earliest)) {
      if (visit.until() >= from(visit.arrived))
        spans.push_back(calls_.around(from(visit.arrived), visit.until()));
    }
  }
  // Or a node whose clock is fast would not ask for the present call.
  if (reader == mesh_.self().id)
    spans.push_back({calls_.around(members_date_, members_date_).from, kEndOfTime});
  return merged(std::move(spans));
}

}  // namespace tidemesh::meeting
