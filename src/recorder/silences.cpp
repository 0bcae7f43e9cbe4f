#include "recorder/silences.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/text.h"

namespace tidemesh::recorder {
namespace {

// Statuses come a second apart.
constexpr Duration kShortestReturn = 3s;
// Members can be made up without end.
constexpr size_t kMostSilences = 4096;
constexpr size_t kMostNames = 32768;

}  // namespace

void Silences::note_names(const std::map<PeerId, std::string>& names) {
  if (names_.size() >= kMostNames) names_.clear();
  for (const auto& [id, name] : names) names_[id] = name;
}

void Silences::note_status(Instant now, const Status& status) {
  for (const SilentMember& member : status.silent) {
    names_.try_emplace(member.id, printable(member.name));
    const auto open = std::ranges::find_if(out_of_touch_, [&](const UnknownSpan& each) {
      return each.source == member.id && now < each.to + kShortestReturn;
    });
    if (open != out_of_touch_.end()) {
      open->to = now;
    } else if (out_of_touch_.size() < kMostSilences) {
      out_of_touch_.push_back({member.id, now, now});
    }
  }
}

void Silences::note_unknown(std::vector<UnknownSpan> spans, Instant end) {
  unknown_ = std::move(spans);
  for (UnknownSpan& span : unknown_) span.to = std::min(span.to, end);
  std::ranges::sort(unknown_, {}, &UnknownSpan::from);
}

std::string Silences::settle(LossReport& report, Instant start) const {
  for (const UnknownSpan& span : out_of_touch_)
    report.excuse_camera(span.source, span.from - start, span.to - start);
  std::vector<std::string> alone;
  for (const auto& [source, from, to, is_alone, is_awaited] : unknown_) {
    if (to < start) continue;
    const auto known = names_.find(source);
    const std::string name =
        known == names_.end() || known->second.empty() ? source.to_string().substr(0, 8) : known->second;
    if (is_alone) {
      alone.push_back(fmt::format("{} at {}-{}", name, clock_time(std::max(from, start) - start),
                                  clock_time(to - start + 1s)));
    } else {
      report.note(source, name, source == PeerId{} ? Loss::out_of_touch : Loss::unknown_speech, from - start,
                  to - start);
    }
  }
  return fmt::format("{}", fmt::join(alone, ", "));
}

}  // namespace tidemesh::recorder
