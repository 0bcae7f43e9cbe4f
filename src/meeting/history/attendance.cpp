#include "meeting/history/attendance.h"

#include <ranges>

namespace tidemesh::meeting {
namespace {

using Ending = Attendee::End;

// A guest who finds another host sooner, or loads its page again, has not left.
constexpr Date kLongestMove = 60'000;
// A watcher's word can be 30 s late, and a run's last note 10 s early.
constexpr Date kNoteTrailsBy = 40'000 + kDatesDifferBy;

// The latest of what was heard of a run from `first` up to `end`, or zero.
Date latest_heard(const Attendance::Run& run, Date first, Date end, const auto& counts) {
  Date latest = 0;
  for (const Attendance::Heard& each : run.heard) {
    if (each.until >= first && each.until < end && counts(each)) latest = std::max(latest, each.until);
  }
  return latest;
}

bool is_a_watchers(const Attendance::Heard& heard) { return heard.witness != Witness::note; }
bool is_anybodys(const Attendance::Heard&) { return true; }

// The best that tells of about that date.
Witness witness_of(const Attendance::Run& run, Date left) {
  Witness best = Witness::note;
  for (const Attendance::Heard& each : run.heard) {
    if (each.until <= left && each.until + kDatesDifferBy >= left) best = std::min(best, each.witness);
  }
  return best;
}

// `next` is when that run's next visit began.
std::pair<Date, Ending> end_of(const Attendance::Run& run, const Attended& visit, Date next) {
  const Date first = std::max(visit.arrived, visit.outlasts + 1);
  const Date seen_to_go = latest_heard(run, first, next, is_a_watchers);
  if (visit.alone_since != 0 && seen_to_go != 0)
    return {std::max(visit.alone_since, seen_to_go), Ending::last_heard};
  if (visit.end == End::goodbye) return {visit.until, Ending::left};
  const Date shut_out = latest_heard(run, first, next, std::mem_fn(&Attendance::Heard::shut_out));
  if (shut_out != 0) return {shut_out, Ending::last_heard};
  const Date heard = latest_heard(run, first, next, is_anybodys);
  if (heard == 0 && visit.end == End::open) return {0, Ending::unknown};
  return {std::max(visit.until, heard), Ending::last_heard};
}

void add_visits(std::vector<Attendee>& rows, const PeerId& id, const Attendance::Run& run, bool is_present) {
  bool goes_on = false;
  for (auto each = run.visits.begin(); each != run.visits.end();) {
    const Attended& visit = (each++)->second.first;
    if (visit.is_withdrawn()) {
      goes_on = false;
      continue;
    }
    const Attended* next = each == run.visits.end() ? nullptr : &each->second.first;
    const auto [left, end] =
        is_present && !next && visit.end == End::open
            ? std::pair{Date{0}, Ending::present}
            : end_of(run, visit, next ? std::max(next->arrived, visit.until) : UINT64_MAX);
    const Date arrived = goes_on ? rows.back().arrived : visit.arrived;
    if (goes_on) rows.pop_back();
    rows.push_back({id, visit.name, arrived, left ? std::max(left, arrived) : 0, end});
    if (left != 0 && visit.end == End::open) rows.back().witness = witness_of(run, left);
    // It was long alone, and nobody else held a meeting meanwhile.
    goes_on = next && visit.alone_since != 0 && end == Ending::last_heard && left == next->arrived;
  }
}

// A seat that its host never gave up lasts as long as the host was heard.
Attendee row_of(const Attendance::Seat& seat, const Attendance::Run& host, bool is_host_present) {
  Attendee row{seat.who, seat.name, seat.arrived};
  if (seat.end != End::open) {
    row.left = std::max(seat.until, seat.arrived);
    row.end = seat.end == End::unheard ? Ending::last_heard : Ending::left;
  } else if (is_host_present) {
    row.end = Ending::present;
  } else {
    row.left = latest_heard(host, std::max(seat.arrived, host.back_since()), UINT64_MAX, is_anybodys);
    row.end = row.left == 0 ? Ending::unknown : Ending::last_heard;
    if (row.left != 0) row.witness = witness_of(host, row.left);
  }
  return row;
}

std::vector<Attendee> by_arrival(std::vector<Attendee> rows) {
  if (!std::ranges::is_sorted(rows, {}, &Attendee::arrived))
    std::ranges::stable_sort(rows, {}, &Attendee::arrived);
  return rows;
}

}  // namespace

bool has_stayed(std::span<const Attendee> visits, const PeerId& id, Date since, Date date) {
  bool is_in = false;
  for (const Attendee& row : visits) {
    if (row.id != id) continue;
    if (row.arrived < since) is_in = row.end == Ending::unknown || row.until() + kLongestAbsence > since;
    if (row.end == Ending::left && row.left < date) is_in = false;
  }
  return is_in;
}

Date Attendance::Run::seen_to_go() const {
  const Attended* visit = last_visit();
  return latest_heard(*this, std::max(visit ? visit->arrived : 0, back_since()), UINT64_MAX, is_a_watchers);
}

Date Attendance::Run::open_since() const {
  const Attended* visit = last_visit();
  Date since = visit && visit->end != End::goodbye ? visit->arrived : 0;
  for (const Seat& seat : seats | std::views::values)
    since = std::max(since, seat.is_taken() ? seat.arrived : 0);
  return since;
}

bool Attendance::Run::may_have_more() const {
  const Attended* visit = last_visit();
  if (guests == 0 && (!visit || visit->end != End::open)) return false;
  if (last_batch.value_or(batch) > batch) return true;
  const Date noted = latest_heard(*this, 0, UINT64_MAX, std::mem_fn(&Heard::by_itself));
  // A batch is sent before it is saved, so a crash can take the last few. Only a copy lacks later ones.
  constexpr Date kCrashFollowsNoteWithin = 15'000;
  const auto is_after_a_copy = [&](const Seat& seat) {
    return std::max(seat.arrived, seat.until) > noted + kCrashFollowsNoteWithin;
  };
  if (last_batch.value_or(batch) < batch && std::ranges::any_of(seats | std::views::values, is_after_a_copy))
    return true;
  // An earlier note is from an old copy of its folder.
  return noted == 0 || noted + kNoteTrailsBy < latest_heard(*this, 0, UINT64_MAX, is_anybodys);
}

void Attendance::review(const PeerId& id, RunTag run) {
  if (find(id, run)->may_have_more()) {
    may_have_more_.emplace(id, run);
  } else {
    may_have_more_.erase({id, run});
  }
}

void Attendance::add(const Entry& entry) {
  old_.add(entry);
  if (entry.as<Visit>() || entry.as<Attended>()) people_.try_emplace(entry.author);
  if (const auto* batch = entry.as<GuestVisits>()) add(entry.author, *batch);
  if (const auto* word = entry.as<Unadmitted>())
    unadmitted_.emplace(word->who, word->date, entry.author, entry.stamp);
  if (const auto* visit = entry.as<Attended>()) {
    auto& [known, id] =
        runs_[{entry.author, visit->run}].visits.try_emplace(visit->visit, *visit, entry.id).first->second;
    if (std::pair{visit->revision, entry.id} > std::pair{known.revision, id})
      std::tie(known, id) = std::tie(*visit, entry.id);
    if (visit->end == End::unheard) runs_[{entry.author, visit->run}].broken_off.push_back(*visit);
    disputed_.erase({entry.author, known.run, known.visit});
    if (known.is_date_disputed) disputed_.emplace(entry.author, known.run, known.visit);
    review(entry.author, visit->run);
  }
  if (const auto* heard = entry.as<LastHeard>()) {
    for (const LastHeard::Run& each : heard->runs) {
      const bool by_itself = each.who == entry.author;
      Run& run = runs_[{each.who, each.run}];
      run.heard.push_back({each.until, by_itself, each.shut_out,
                           by_itself ? Witness::note : heard->witness.value_or(Witness::link)});
      if (by_itself) run.last_batch = std::max(run.last_batch, heard->last_batch);
      review(each.who, each.run);
    }
  }
}

void Attendance::add(const PeerId& host, const GuestVisits& batch) {
  hosts_of_batches_.push_back(batch.host);
  Runs::value_type& keyed = *runs_.try_emplace({host, batch.host}).first;
  Run& run = keyed.second;
  if (batch.number >= run.batch) std::tie(run.batch, run.guests) = std::tie(batch.number, batch.count);
  run.outlasts = std::max(run.outlasts, batch.outlasts.value_or(0));
  with_gaps_.erase({host, batch.host});
  if (++run.batches_held < run.batch) with_gaps_.emplace(host, batch.host);
  review(host, batch.host);
  for (const auto& [number, pass, date] : batch.came) {
    Seat& seat = run.seats[number];
    if (batch.number < seat.named_in) continue;
    if (seat.run != RunTag{})
      std::erase_if(people_.at(seat.who), [&](const SeatAt& at) { return at.seat == &seat; });
    seat = {pass.who,     pass.run, seat.end,   pass.since,   pass.name,
            batch.number, date,     seat.until, seat.ended_in};
    if (seat.run == RunTag{}) continue;
    const auto is_earlier = [](const SeatAt& a, const SeatAt& b) {
      if (a.arrived != b.arrived) return a.arrived < b.arrived;
      return std::tie(a.host->first, a.number) < std::tie(b.host->first, b.number);
    };
    const SeatAt added{date, &keyed, number, &seat};
    std::vector<SeatAt>& seats = people_[seat.who];
    seats.insert(std::ranges::upper_bound(seats, added, is_earlier), added);
  }
  for (const auto& [number, date, end] : batch.went) {
    Seat& seat = run.seats[number];
    std::tie(seat.ended_in, seat.until, seat.end) =
        std::max(std::tuple{seat.ended_in, seat.until, seat.end}, std::tuple{batch.number, date, end});
  }
}

std::vector<PeerId> Attendance::hosts_with_gaps() const {
  std::vector<PeerId> ids;
  std::ranges::unique_copy(with_gaps_ | std::views::keys, std::back_inserter(ids));
  return ids;
}

bool Attendance::has_gap_of(const PeerId& host) const {
  const auto first = with_gaps_.lower_bound({host, RunTag{}});
  return first != with_gaps_.end() && first->first == host;
}

std::vector<PeerId> Attendance::disputed() const {
  std::vector<PeerId> ids;
  std::ranges::unique_copy(disputed_ | std::views::elements<0>, std::back_inserter(ids));
  return ids;
}

std::set<PeerId> Attendance::arrivals_since(Date date) const {
  std::set<PeerId> ids;
  for (const auto& [key, run] : runs_) {
    if (run.last_visit() && run.last_visit()->arrived + kDatesDifferBy >= date) ids.insert(key.first);
  }
  for (const auto& [id, seats] : people_) {
    if (!seats.empty() && seats.back().arrived + kDatesDifferBy >= date) ids.insert(id);
  }
  return ids;
}

std::set<PeerId> Attendance::perhaps_in_between(Date from, Date until) const {
  std::set<PeerId> ids;
  const auto never = [](const auto&...) { return false; };
  for (const Attendee& row : rows(never, never)) {
    if (row.arrived <= until && (row.left == 0 || row.left >= from)) ids.insert(row.id);
  }
  return ids;
}

bool Attendance::broke_off_between(const PeerId& id, Date from, Date until) const {
  for (auto each = runs_.lower_bound({id, RunTag{}}); each != runs_.end() && each->first.first == id;
       ++each) {
    for (const Attended& visit : each->second.broken_off) {
      const Date left = end_of(each->second, visit, visit.until + kDatesDifferBy).first;
      if (from <= left && left <= until) return true;
    }
  }
  return false;
}

std::optional<Date> Attendance::last_unadmitted(const PeerId& id, Date from, Date until) const {
  const auto first = unadmitted_.lower_bound({id, from - std::min(from, kDatesDifferBy), {}, 0});
  const auto end = unadmitted_.lower_bound({id, until + kDatesDifferBy + 1, {}, 0});
  return first == end ? std::nullopt : std::optional{std::get<1>(*std::prev(end))};
}

// A host speaks of its own seats only, and of none that it gave once it knew.
bool Attendance::was_wrongly_given(const Seat& seat, const PeerId& host) const {
  for (auto word = unadmitted_.lower_bound({seat.who, 0, {}, 0}); word != unadmitted_.end(); ++word) {
    const auto& [who, date, author, said] = *word;
    if (who != seat.who) break;
    if (author == host && seat.arrived < said &&
        (seat.end == End::open || date <= seat.until + kDatesDifferBy))
      return true;
  }
  return false;
}

const Attendance::Seat* Attendance::latest_seat_of(const PeerId& guest) const {
  const std::span<const SeatAt> seats = peek(people_, guest);
  if (seats.empty()) return nullptr;
  return std::ranges::max(seats, {}, [](const SeatAt& at) { return at.seat->since; }).seat;
}

bool Attendance::has_visit_of(const Member& person, const Member& node) const {
  const Run* run = find(node.id, node.run);
  if (!run || person.id == node.id) return run && run->last_visit();
  return std::ranges::any_of(run->seats, [&](const auto& each) { return each.second.run == person.run; });
}

// A key is at one host at a time, so its latest seat says how a visit ended. One who had slipped in begins
// another visit with its first rightful seat.
void Attendance::add_seats(std::vector<Attendee>& rows, std::span<const SeatAt> seats,
                           const IsPresent& is_present) const {
  const Seat* before = nullptr;
  bool had_slipped_in = false;
  for (const SeatAt& each : seats) {
    const Seat& seat = *each.seat;
    const auto& [host, run] = *each.host;
    Attendee row = row_of(seat, run, seat.end == End::open && is_present(host.first, host.second));
    const bool has_slipped_in = was_wrongly_given(seat, host.first);
    const bool is_same = before && before->end != End::goodbye && (has_slipped_in || !had_slipped_in);
    if (is_same && (rows.back().end == Ending::present ||
                    row.arrived <= std::max(before->arrived, rows.back().left) + kLongestMove)) {
      row.arrived = rows.back().arrived;
      rows.pop_back();
    } else if (seat.end == End::goodbye && seat.until == seat.arrived && &each != &seats.back() &&
               std::next(&each)->seat->run == seat.run) {
      continue;  // it only told of the end of that guest's visit before, and that is known
    }
    rows.push_back(std::move(row));
    before = &seat;
    had_slipped_in = has_slipped_in;
  }
}

std::vector<Attendee> Attendance::rows(const IsPresent& is_present,
                                       const OldVisits::MayHaveBeenOut& may_have_been_out) const {
  const std::vector<Attendee> old = old_rows(may_have_been_out);
  std::vector<Attendee> rows;
  for (const PeerId& id : people_ | std::views::keys)
    std::ranges::move(rows_of(id, old, is_present, Part::all), std::back_inserter(rows));
  return by_arrival(std::move(rows));
}

std::vector<Attendee> Attendance::rows_of(const PeerId& id, std::span<const Attendee> old_rows,
                                          const IsPresent& is_present, Part part) const {
  const auto old = std::ranges::equal_range(old_rows, id, {}, &Attendee::id);
  std::vector<Attendee> rows(old.begin(), old.end());
  for (auto each = runs_.lower_bound({id, RunTag{}}); each != runs_.end() && each->first.first == id; ++each)
    add_visits(rows, id, each->second, is_present(id, each->first.second));
  std::span<const SeatAt> seats = peek(people_, id);
  while (part == Part::last_day && !seats.empty() && seats.back().arrived - seats.front().arrived > kDay)
    seats = seats.subspan(1);
  add_seats(rows, seats, is_present);
  return by_arrival(std::move(rows));
}

std::vector<Attendee> Attendance::rows_of(const PeerId& id, Date since) const {
  std::vector<Attendee> rows;
  for (auto each = runs_.lower_bound({id, RunTag{}}); each != runs_.end() && each->first.first == id; ++each)
    add_visits(rows, id, each->second, false);
  if (!rows.empty()) return by_arrival(std::move(rows));
  const std::vector<SeatAt> seats = filtered(peek(people_, id), [&](const SeatAt& at) {
    // Seats are numbered as they are taken. The last may be known only by its end.
    const Seat& last = at.host->second.seats.rbegin()->second;
    return std::max(last.arrived, last.until) >= since;
  });
  add_seats(rows, seats, [](const auto&...) { return false; });
  return rows;
}

std::multimap<PeerId, Date> Attendance::ends_since(
    Date date, const std::function<bool(const PeerId&, RunTag)>& is_present) const {
  std::vector<Attendee> rows;
  for (const auto& [key, run] : runs_) {
    const bool is_here = is_present(key.first, key.second);
    add_visits(rows, key.first, run, is_here);
    for (const Seat& seat : run.seats | std::views::values) {
      if (seat.end == End::open || seat.until >= date) rows.push_back(row_of(seat, run, is_here));
    }
  }
  std::multimap<PeerId, Date> ends;
  for (const Attendee& row : rows) {
    if (row.end != Ending::present && row.until() >= date) ends.emplace(row.id, row.until());
  }
  return ends;
}

bool Attendance::has_had_other_nodes(const PeerId& self,
                                     const std::function<bool(const PeerId&)>& counts) const {
  const auto is_other = [&](const PeerId& id) { return id != self && counts(id); };
  const auto was_visited = [&](const auto& run) {
    return !run.second.visits.empty() && is_other(run.first.first);
  };
  return std::ranges::any_of(runs_, was_visited) || std::ranges::any_of(old_.visitors(), is_other);
}

const std::string* name_vouched_in(const Ledger& orders, const Attendance& visits, const PeerId& author,
                                   When when) {
  const Entry* order = certificate_during(orders, author, when, when, [&](Date since) {
    return has_stayed(visits.rows_of(author, since - std::min(since, kDay / 2)), author, since, when.date);
  });
  return order != nullptr ? &order->as<Certificate>()->name : nullptr;
}

}  // namespace tidemesh::meeting
