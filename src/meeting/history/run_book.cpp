#include "meeting/history/run_book.h"

#include <ranges>
#include <utility>

#include "meeting/history/attendance.h"

namespace tidemesh::meeting {
namespace {

constexpr size_t kMostOnlyListed = 4096;  // anybody can make up members
constexpr size_t kMostStays = 4;          // of one node. With fewer, more restarts look like a break.
constexpr uint64_t kMostPagesFromOutside = 256;

}  // namespace

RunBook::Run& RunBook::note_sign(Instant now, const Key& key, Date date) {
  Run& run = runs_.try_emplace(key, Run{now}).first->second;
  run.last_sign = std::max(run.last_sign, date);
  if (date == 0) return run;
  Node& node = nodes_.try_emplace(key.second, Node{date}).first->second;
  node.first_sign = std::min(node.first_sign, date);
  node.last_sign = std::max(node.last_sign, date);
  return run;
}

void RunBook::note_coming(const PeerId& id, Date date, const std::string& name) {
  const auto node = nodes_.find(id);
  if (node == nodes_.end() || date < node->second.came) return;
  node->second.came = date;
  node->second.name = name;
}

void RunBook::note_stay(const PeerId& id, const Attended& visit) {
  const auto node = nodes_.find(id);
  if (node == nodes_.end() || visit.end == End::open) return;
  std::map<Date, Date>& stays = node->second.stays;
  stays[visit.arrived] = visit.alone_since != 0 ? visit.alone_since : visit.until;
  if (stays.size() > kMostStays) stays.erase(stays.begin());
}

void RunBook::open(Instant now, const Key& key, Date date, uint64_t stint) {
  Run& run = note_sign(now, key, date);
  run.has_opened = true;
  if (stint > run.stint) {
    run.stint = stint;
    run.is_sealed = false;
    sealing_.erase(key);
  }
  if (!run.is_sealed) open_.insert(key);
}

void RunBook::add(Instant now, const Entry& entry) {
  if (entry.section() != Section::visits) return;
  overlaps_.add(entry);
  if (const auto* opened = entry.as<Opened>()) {
    const Key key{opened->run, entry.author};
    open(now, key, entry.stamp, opened->stint.value_or(0));
    if (open_.contains(key)) names_[key] = opened->name;
    if (!opened->stint) note_coming(entry.author, 0, opened->name);
  }
  if (const auto* visit = entry.as<Attended>()) {
    note_sign(now, {visit->run, entry.author}, entry.stamp);
    if (visit->will_seal.value_or(false)) open(now, {visit->run, entry.author}, entry.stamp);
    note_coming(entry.author, visit->arrived, visit->name);
    note_stay(entry.author, *visit);
    note_activity(entry.author, entry.stamp);
  }
  if (entry.as<Visit>() || entry.as<Departure>()) add_old(now, entry);
  if (const auto* batch = entry.as<GuestVisits>()) {
    note_sign(now, {batch->host, entry.author}, entry.stamp);
    note_activity(entry.author, entry.stamp);
    if (!batch->came.empty()) note_company(entry.stamp);
  }
  if (const auto* seal = entry.as<Seal>()) {
    note_sign(now, {seal->run, entry.author}, 0);
    add({seal->run, entry.author}, *seal);
  }
  if (const auto* heard = entry.as<LastHeard>()) {
    for (const LastHeard::Run& each : heard->runs) {
      Run& run = note_sign(now, {each.run, each.who}, each.until);
      if (each.who != entry.author && heard->witness != Witness::note)
        run.seen_to_go = std::max(run.seen_to_go, each.until);
      // It tells of its own crash. When that visit began may not be known yet.
      if (each.who == entry.author)
        note_stay(each.who, {.name = "", .arrived = each.until, .until = each.until, .end = End::unheard});
    }
  }
}

void RunBook::add(const Key& key, const Seal& seal) {
  Run& run = runs_.at(key);
  const uint64_t stint = seal.stint.value_or(kEnded);
  if (stint < run.stint) return;
  if (std::exchange(run.stint, stint) < stint) sealing_.erase(key);
  Pages& pages = sealing_[key];
  if (seal.pages > pages.count) pages.held.clear();
  pages.count = std::max(pages.count, seal.pages);
  if (seal.pages == pages.count) pages.held.insert(seal.page);
  std::ranges::copy_if(seal.ids, std::back_inserter(pages.lacking),
                       [&](EntryId id) { return !archive_.contains(id); });
  run.has_opened = true;
  run.is_sealed = is_sealed(key);
  if (run.is_sealed) sealing_.erase(key);
  if (has_ended(key)) {
    open_.erase(key);
    names_.erase(key);
  } else {
    open_.insert(key);
  }
}

bool RunBook::note_activity(const PeerId& author, Date date) {
  std::optional<PeerId>& writer = writers_.try_emplace(date / kHour, author).first->second;
  if (writer != author) writer.reset();
  if (!writer) note_company(date);
  return !writer;
}

void RunBook::note_company(Date date) { company_[date / kHour] = std::max(company_[date / kHour], date); }

void RunBook::note_listed(Instant now, const Member& member) {
  const Key key{member.run, member.id};
  // If its earlier run took anything, this one brings that run's opening.
  if (const auto earlier = only_listed_.extract(member.id); earlier && earlier.mapped() != member.run) {
    const Key before{earlier.mapped(), member.id};
    if (!runs_.at(before).has_opened) open_.erase(before);
  }
  if (!note_sign(now, key, 0).is_sealed) open_.insert(key);
}

void RunBook::note_gone(const Member& member, Date last_sign, bool is_silent) {
  const auto found = runs_.find({member.run, member.id});
  if (found == runs_.end()) return;
  Run& run = found->second;
  if (!run.has_opened && (!is_silent || only_listed_.size() == kMostOnlyListed)) {
    open_.erase(found->first);
    if (run.last_sign == 0) runs_.erase(found);
    return;
  }
  if (!run.has_opened) only_listed_[member.id] = member.run;
  run.last_sign = std::max(run.last_sign, last_sign);
  run.seen_to_go = std::max(run.seen_to_go, last_sign);
}

const RunBook::Run* RunBook::find(const Key& key) const {
  const auto found = runs_.find(key);
  return found == runs_.end() ? nullptr : &found->second;
}

std::string RunBook::name_of(const Key& key) const {
  if (old_runs_.contains(key)) return old_runs_.at(key).name;
  return names_.contains(key) ? names_.at(key) : "";
}

std::optional<RunBook::Key> RunBook::key_of(RunTag run) const {
  const auto found = runs_.lower_bound({run, PeerId{}});
  return found != runs_.end() && found->first.first == run ? std::optional{found->first} : std::nullopt;
}

bool RunBook::is_sealed(const Key& key) const {
  const auto found = sealing_.find(key);
  if (found == sealing_.end()) return runs_.contains(key) && runs_.at(key).is_sealed;
  const Pages& pages = found->second;
  return pages.held.size() == pages.count &&
         std::ranges::all_of(pages.lacking, [&](EntryId id) { return archive_.contains(id); });
}

std::vector<RunBook::Key> RunBook::unsealed() const {
  std::vector<Key> keys;
  std::ranges::copy_if(open_, std::back_inserter(keys), [&](const Key& key) { return !has_ended(key); });
  return keys;
}

bool RunBook::awaits(const PeerId& author, const Seal& seal) const {
  const Key key{seal.run, author};
  if (!open_.contains(key) || !runs_.at(key).has_opened) return false;
  if (is_resting(key))
    return !seal.stint && seal.pages == 1 &&
           std::ranges::all_of(seal.ids, [&](EntryId id) { return archive_.contains(id); });
  if (seal.stint != runs_.at(key).stint) return false;
  const auto found = sealing_.find(key);
  if (found == sealing_.end()) return seal.pages <= kMostPagesFromOutside;
  return seal.pages == found->second.count && !found->second.held.contains(seal.page);
}

// A crash looks like a cut, so nothing proves that such a run has no more. It is left out once it belongs to
// an earlier call: members saw it go and most are here again, or a whole later call has been held without it.
std::vector<RunBook::Key> RunBook::without_earlier_calls(std::vector<Key> runs, Date today, size_t others,
                                                         const std::function<bool(RunTag)>& is_listed) const {
  const Date missed_a_call = missed_a_call_before(today);
  std::erase_if(runs, [&](const Key& key) {
    const Date last_sign = runs_.at(key).last_sign;
    // An old visit's only sign is its arrival, and it may have lasted as long as any call.
    const Date may_have_lasted = old_open_.contains(key) ? kDay / 2 : 0;
    return !is_listed(key.first) && last_sign != 0 && last_sign + may_have_lasted < missed_a_call;
  });
  if (runs.size() > others) return runs;
  std::erase_if(runs, [&](const Key& key) {
    const Run& run = runs_.at(key);
    return !is_listed(key.first) && run.seen_to_go != 0 &&
           run.seen_to_go + kLongestAbsence >= run.last_sign && run.last_sign + kCallIsOverAfter < today;
  });
  return runs;
}

bool RunBook::were_apart(Date hour) const {
  return overlaps_.were_apart(hour, [&](RunTag run, const PeerId& id) {
    return has_ended({run, id}) ? runs_.at({run, id}).last_sign + StillIn::kEvery : kLatestDate;
  });
}

bool RunBook::has_had_a_call(Date since, Date today) const {
  auto first = company_.lower_bound(since / kHour);
  while (first != company_.end() && (first->second < since || were_apart(first->first))) ++first;
  return first != company_.end() && first->second + kHour + kCallIsOverAfter <= today;
}

RunBook::Break RunBook::last_break(Date today) const {
  Date call_began = today;
  for (const auto& [hour, met] : company_ | std::views::reverse) {
    if (were_apart(hour)) continue;
    if (met + kCallIsOverAfter < call_began) return {met, call_began};
    call_began = std::min(call_began, met);
  }
  return {};
}

bool RunBook::is_weekly(Break pause) const {
  constexpr Date kWeek = 7 * 24 * kHour;
  bool had_begun = false;
  for (const auto& [hour, met] : company_) {
    if (were_apart(hour)) continue;
    if (met + kWeek > pause.from + kCallIsOverAfter)
      return had_begun && met + kWeek + kCallIsOverAfter >= pause.until;
    had_begun = true;
  }
  return false;
}

Date RunBook::missed_a_call_before(Date today) const {
  for (const auto& [hour, only_writer] : writers_ | std::views::reverse) {
    const Date held = hour * kHour;
    if (!only_writer && held + kHour + kCallIsOverAfter <= today && !were_apart(hour))
      return held - std::min(held, kCallIsOverAfter);
  }
  return 0;
}

}  // namespace tidemesh::meeting
