#include "minutes/sitting.h"

#include <map>
#include <set>

#include "captions/transcript.h"

namespace tidemesh::minutes {
namespace {

constexpr Date kBetweenCalls = 1h / 1ms;  // as for the transcript
// Whoever stays longer, such as a room's screen that is never turned off, would join all calls into one.
constexpr Date kLongestCall = 12h / 1ms;

using Span = std::pair<Date, Date>;

Date time_of(const Json& row) { return row.value(row.contains("asked") ? "asked" : "time", Date{0}); }

Span span_of(const Visit& visit, Date now) {
  return {visit.arrived, std::max(visit.arrived, visit.goes_on() ? now : visit.left.value_or(visit.arrived))};
}

std::vector<Date> times_of_words(const Rows& rows) {
  std::vector<Date> times;
  for (const Json& message : rows.messages) times.push_back(time_of(message));
  for (const Json& vote : rows.votes) times.push_back(time_of(vote));
  for (const api::CaptionLine& line : rows.captions) times.push_back(line.time);
  return times;
}

// In order, and apart.
std::vector<Span> joined(std::vector<Span> spans, Date longest_gap) {
  std::ranges::sort(spans);
  std::vector<Span> all;
  for (const Span& span : spans) {
    if (all.empty() || span.first - longest_gap > all.back().second) all.push_back(span);
    all.back().second = std::max(all.back().second, span.second);
  }
  return all;
}

class Calls {
 public:
  explicit Calls(const Rows& rows) {
    std::vector<Span> spans;
    for (const Date time : times_of_words(rows)) spans.emplace_back(time, time);
    for (const Visit& visit : rows.visits) {
      const auto [from, to] = span_of(visit, rows.asked_at);
      spans.emplace_back(from, to - from > kLongestCall ? from : to);
    }
    calls_ = joined(std::move(spans), kBetweenCalls);
  }

  // At midnight, or just after the call that was going on then.
  Date start_of(Day day) const {
    const Date midnight = midnight_before(day);
    const auto call = std::ranges::lower_bound(calls_, midnight, {}, &Span::second);
    const bool goes_on = call != calls_.end() && call->first < midnight;
    return goes_on && call->second - midnight < kLongestCall ? call->second + 1 : midnight;
  }

  Day day_for(Date time) const {
    const Day day = day_of(time);
    return time < start_of(day) ? day - std::chrono::days{1} : day;
  }

  // From the first thing that happened in that time to the last.
  std::optional<Span> narrow(Span period) const {
    std::optional<Span> used;
    for (const auto& [from, to] : calls_) {
      if (to < period.first || from > period.second) continue;
      used = {used ? used->first : std::max(from, period.first), std::min(to, period.second)};
    }
    return used;
  }

 private:
  std::vector<Span> calls_;
};

// A chair who comes back alone for the minutes has held no call.
Day latest_day(const Rows& rows, const Calls& calls) {
  std::optional<Date> latest;
  for (const Date time : times_of_words(rows)) {
    if (time <= rows.asked_at + kLongestCall) latest = std::max(latest, std::optional{time});
  }
  std::map<Day, std::set<std::string_view>> came;
  for (const Visit& visit : rows.visits) {
    if (visit.arrived > rows.asked_at + kLongestCall) continue;
    std::set<std::string_view>& ids = came[calls.day_for(visit.arrived)];
    ids.insert(visit.id);
    if (ids.size() > 1) latest = std::max(latest, std::optional{visit.arrived});
  }
  return latest || came.empty() ? calls.day_for(latest.value_or(rows.asked_at)) : came.rbegin()->first;
}

bool is_disputed(const Rows& rows, const std::string& id) {
  return std::ranges::any_of(rows.verdicts, [&](const Json& verdict) {
    return verdict.contains("disputed") && std::ranges::count(verdict["disputed"], Json(id)) > 0;
  });
}

std::string in_lower_case(std::string name) {
  for (char& letter : name) letter = static_cast<char>(std::tolower(static_cast<unsigned char>(letter)));
  return name;
}

std::vector<Total> add_up(Rows& rows, Span period) {
  std::ranges::stable_sort(rows.visits, {}, &Visit::arrived);
  std::map<std::string, std::pair<Total, std::vector<Span>>> by_id;
  for (const Visit& visit : std::exchange(rows.visits, {})) {
    const auto [from, to] = span_of(visit, rows.asked_at);
    if (to < period.first || from > period.second) continue;
    auto& [total, spans] = by_id[visit.id];
    spans.emplace_back(std::max(from, period.first), std::min(to, period.second));
    std::erase(total.names, visit.name);
    total.names.insert(total.names.begin(), visit.name);
    total.vouched = visit.vouched;
    total.visits += visit.end != "admitted";  // another row has the rest of that one
    total.is_still_in |= visit.goes_on() && to <= period.second;
    // Whoever seems to be still in may have crashed in the last half minute.
    total.is_rough |= visit.end == "last heard" || visit.end == "roughly" || total.is_still_in;
    total.may_be_longer |= visit.end == "or later" || visit.end == "unknown";
    total.was_kept_out |= !visit.admitted;
  }
  std::vector<Total> totals;
  for (auto& [id, entry] : by_id) {
    Total& total = totals.emplace_back(std::move(entry.first));
    const std::vector<Span> spans = joined(entry.second, 0);
    total.id = id;
    total.first = spans.front().first;
    total.last = spans.back().second;
    total.is_rough |= is_disputed(rows, id);
    for (const auto& [from, to] : spans) total.length += to - from;
  }
  std::ranges::stable_sort(totals, {}, [](const Total& total) { return in_lower_case(total.names.front()); });
  return totals;
}

// Lines that are missing just before a later day's first may be this day's last.
std::vector<api::CaptionLine> captions_in(std::span<const api::CaptionLine> lines, Span period) {
  std::vector<api::CaptionLine> kept;
  bool follows_one = false;
  for (const api::CaptionLine& line : lines) {
    const bool is_in = line.time >= period.first && line.time <= period.second;
    if (is_in && (!line.text.empty() || line.after_gap)) kept.push_back(line);
    if (!is_in && follows_one && line.after_gap) kept.push_back({.time = period.second, .after_gap = true});
    follows_one = is_in;
  }
  return kept;
}

int badness_of(const Json& verdict) {
  const std::string kind = verdict.value("verdict", "");
  return kind == "whole" ? 0 : kind == "but_for_silent" ? 1 : 2;
}

}  // namespace

Sitting choose_sitting(Rows rows, std::optional<Day> wanted) {
  const Calls calls{rows};
  const Day day = wanted ? *wanted : latest_day(rows, calls);
  const std::optional<Span> period =
      calls.narrow({calls.start_of(day), calls.start_of(day + std::chrono::days{1}) - 1});
  if (!period) {
    const Date midnight = midnight_before(day);
    return {
        day, midnight, midnight, {.title = rows.title, .asked_at = rows.asked_at, .verdicts = rows.verdicts}};
  }
  const auto is_outside = [&](const Json& row) {
    return time_of(row) < period->first || time_of(row) > period->second;
  };
  std::erase_if(rows.messages, is_outside);
  std::erase_if(rows.votes, is_outside);
  rows.captions = captions_in(rows.captions, *period);
  std::vector<Total> totals = add_up(rows, *period);
  return {day, period->first, period->second, std::move(rows), std::move(totals)};
}

Json verdict_on(const Sitting& sitting) {
  std::vector<Json> all = sitting.rows.verdicts;
  if (const Result<> gaps = captions::check_for_gaps(sitting.rows.captions); !gaps)
    all.push_back({{"verdict", "partial"}, {"why", gaps.error().message}});
  if (!captions::check_for_doubts(sitting.rows.captions)) {
    all.push_back({{"verdict", "but_for_silent"},
                   {"why", "members fell silent where the transcript has a mark with a question mark"}});
  }
  const Json& worst = *std::ranges::max_element(all, {}, badness_of);
  Json verdict{{"verdict", worst.value("verdict", "partial")}};
  for (const char* key : {"why", "silent", "silent_count", "alone"}) {
    if (worst.contains(key)) verdict[key] = worst[key];
  }
  std::optional<Date> as_of;
  for (const Json& each : all) {
    if (each.contains("covers")) verdict["covers"] = each["covers"];
    if (each.contains("as_of")) as_of = std::min(as_of.value_or(INT64_MAX), each["as_of"].get<Date>());
  }
  if (badness_of(worst) > 0) return verdict;
  if (as_of) verdict["as_of"] = *as_of;
  verdict["proved_until"] = as_of.value_or(sitting.rows.asked_at);
  return verdict;
}

}  // namespace tidemesh::minutes
