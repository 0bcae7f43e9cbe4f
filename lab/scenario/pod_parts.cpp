#include "scenario/pod_parts.h"

#include <fmt/format.h>

#include <ranges>

namespace tidemesh::lab {

Result<> give_pod_parts(const Scenario& scenario, Cast& cast, std::string_view words) {
  constexpr std::array<std::string_view, 5> kNames{"none", "receives", "relays", "forges", "swallows"};
  const size_t equals = words.find('=');
  const auto part = std::ranges::find(kNames, words.substr(equals + 1));
  if (equals == words.npos || part == kNames.end())
    return fail("--pod {}: write it as GROUP=PART, where the parts are {}", words, fmt::join(kNames, ", "));
  for (const auto piece : std::views::split(words.substr(0, equals), ',')) {
    const std::string name{piece.begin(), piece.end()};
    const auto group = std::ranges::find(scenario.groups, name, &Group::name);
    if (group == scenario.groups.end() || !group->guest || group->udp_blocked)
      return fail("--pod {}: \"{}\" is no group of guests who have UDP", words, name);
    for (PeerSpec& peer : cast.peers) {
      if (&scenario.groups[peer.group] == &*group) peer.pod = static_cast<PodPart>(part - kNames.begin());
    }
  }
  return {};
}

}  // namespace tidemesh::lab
