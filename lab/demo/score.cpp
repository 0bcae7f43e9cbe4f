#include "demo/score.h"

#include <fmt/core.h>

#include <algorithm>

namespace tidemesh::lab {

void Score::note(const api::Notice& notice) {
  if (const auto* frame = std::get_if<api::Frame>(&notice)) {
    for (Tally* tally : {&sources_[frame->source], &all_}) {
      ++tally->played;
      ++tally->played_by_delay_ms[(frame->read_at - frame->sent_at) / 1ms];
    }
  } else if (const auto* gap = std::get_if<MissedFrames>(&notice)) {
    for (Tally* tally : {&sources_[gap->source], &all_}) tally->missed += gap->last - gap->first + 1;
  } else if (const auto* members = std::get_if<api::Members>(&notice)) {
    for (const MemberStatus& member : members->all) names_[member.id] = member.name;
  }
}

std::string Score::progress() const {
  return fmt::format("{} frames played, {:.2f}% on time, half within {} ms", all_.played,
                     all_.on_time_percent(), all_.delay_ms(0.5));
}

std::string Score::table() const {
  std::map<std::string, std::string> rows;
  for (const auto& [id, name] : names_) {
    if (sources_.contains(id)) rows[name] = sources_.at(id).row(name);
  }
  std::string text = fmt::format("  {:<20}{:>8}{:>8}{:>10}{:>14}{:>12}\n", "speaker", "played", "missed",
                                 "on time", "median delay", "99% within");
  for (const auto& [name, row] : rows) text += row;
  return text + all_.row("everyone");
}

double Score::Tally::on_time_percent() const {
  return 100.0 * played / std::max<uint64_t>(played + missed, 1);
}

int64_t Score::Tally::delay_ms(double quantile) const {
  uint64_t so_far = 0;
  for (const auto& [ms, count] : played_by_delay_ms) {
    if ((so_far += count) >= quantile * played) return ms;
  }
  return 0;
}

std::string Score::Tally::row(std::string_view name) const {
  return fmt::format("  {:<20}{:>8}{:>8}{:>9.2f}%{:>11} ms{:>9} ms\n", name, played, missed,
                     on_time_percent(), delay_ms(0.5), delay_ms(0.99));
}

}  // namespace tidemesh::lab
