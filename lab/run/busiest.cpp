#include "run/busiest.h"

#include <algorithm>

namespace tidemesh::lab {
namespace {

constexpr Duration kRecent = 2s;
// Enough for TCP to repeat a lost packet once.
constexpr Duration kPatience = 300ms;

bool picks_busiest(const ScenarioEvent& event) {
  const auto* cut = get_if<Cut>(&event.action);
  return event.who.pick == Pick::busiest || (cut && cut->from && cut->from->pick == Pick::busiest);
}

}  // namespace

Busiest::Busiest(const Scenario& scenario, size_t peers, Duration lead) : lead_(lead) {
  for (const ScenarioEvent& event : scenario.events) {
    if (picks_busiest(event)) moments_[event.at].bytes.resize(peers);
  }
  next_to_count_ = moments_.begin();
}

std::optional<Busiest::Count> Busiest::take_due(Duration now) {
  if (next_to_count_ == moments_.end() || now < next_to_count_->first - lead_) return std::nullopt;
  const Duration moment = (next_to_count_++)->first;
  const Duration end = std::max(moment - lead_, Duration{});
  return Count{moment, {std::max<Duration>(end - kRecent, 0s), end}};
}

void Busiest::add(const fact::RecentlySent& sent) {
  const auto moment = moments_.find(sent.moment);
  if (moment == moments_.end() || sent.bytes.size() != moment->second.bytes.size()) return;
  std::vector<uint64_t>& bytes = moment->second.bytes;
  std::ranges::transform(bytes, sent.bytes, bytes.begin(), std::plus{});
  ++moment->second.hosts_heard;
}

bool Busiest::ready(Duration moment, Duration now, size_t hosts) const {
  const auto found = moments_.find(moment);
  return found == moments_.end() || found->second.hosts_heard >= hosts || now >= moment + kPatience;
}

}  // namespace tidemesh::lab
