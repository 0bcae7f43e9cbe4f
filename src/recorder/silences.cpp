#include "recorder/silences.h"

#include <fmt/ranges.h>

#include <functional>
#include <ranges>

#include "base/algorithms.h"
#include "base/text.h"

namespace tidemesh::recorder {
namespace {

// The list of members can be a little older than a status, and still have one who has been given up.
constexpr int kListingsOfAReturn = 3;
// Members can be made up without end.
constexpr size_t kMostSilences = 4096;
constexpr size_t kMostNames = 8;

}  // namespace

bool Silences::is_back(const Silence& silence) { return silence.listed_in >= kListingsOfAReturn; }

void Silences::note_status(Instant now, const Status& status, const std::map<PeerId, std::string>& present) {
  for (const SilentMember& member : status.silent) {
    const auto is_theirs = [&](const Silence& each) { return each.member.id == member.id && !is_back(each); };
    if (const auto open = std::ranges::find_if(all_, is_theirs); open != all_.end()) {
      open->to = now;
    } else if (all_.size() < kMostSilences) {
      all_.push_back({member, now, now});
    }
  }
  for (Silence& each : all_ | std::views::filter(std::not_fn(is_back))) {
    const bool is_listed =
        !contains(status.silent, each.member.id, &SilentMember::id) && present.contains(each.member.id);
    each.listed_in = is_listed ? each.listed_in + 1 : 0;
  }
}

std::string Silences::names_of_the_absent() const {
  std::vector<std::string> names;
  for (const Silence& each : all_) {
    const SilentMember& member = each.member;
    if (each.listed_in > 0) continue;
    names.push_back(member.name.empty() ? member.id.to_string().substr(0, 8) : printable(member.name));
    if (member.has_guests) names.back() += " (who had guests)";
  }
  const size_t named = std::min(names.size(), kMostNames);
  return fmt::format("{}{}", fmt::join(std::span{names}.first(named), ", "),
                     named < names.size() ? " and others" : "");
}

}  // namespace tidemesh::recorder
