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
  uint64_t begun = 0;
  for (const SilentMember& member : status.silent) {
    may_hide_talk_ |= member.was_sending || member.has_guests;
    const auto is_theirs = [&](const Silence& each) { return each.member.id == member.id && !is_back(each); };
    if (const auto open = std::ranges::find_if(all_, is_theirs); open != all_.end()) {
      open->to = now;
    } else if (all_.size() < kMostSilences) {
      all_.push_back({member, now, now});
      ++begun;
    }
  }
  size_t absent = 0;
  for (Silence& each : all_ | std::views::filter(std::not_fn(is_back))) {
    const bool is_listed =
        !contains(status.silent, each.member.id, &SilentMember::id) && present.contains(each.member.id);
    each.listed_in = is_listed ? each.listed_in + 1 : 0;
    absent += is_listed ? 0 : 1;
  }
  // A link that is back between two statuses has no name, nor has a guest.
  const bool has_unnamed = status.out_of_touch > status.silent.size() ||
                           status.links_lost > links_lost_.value_or(status.links_lost) + begun;
  links_lost_ = status.links_lost;
  may_hide_talk_ |= absent > 1 || has_unnamed || all_.size() == kMostSilences;
}

bool Silences::leave_doubt() const { return may_hide_talk_ || !std::ranges::all_of(all_, is_back); }

std::string Silences::names_of_the_absent() const {
  std::vector<std::string> names;
  for (const Silence& each : all_) {
    const SilentMember& member = each.member;
    if (each.listed_in == 0)
      names.push_back(member.name.empty() ? member.id.to_string().substr(0, 8) : printable(member.name));
  }
  const size_t named = std::min(names.size(), kMostNames);
  return fmt::format("{}{}", fmt::join(std::span{names}.first(named), ", "),
                     named < names.size() ? " and others" : "");
}

}  // namespace tidemesh::recorder
