#include "session/verdict_json.h"

#include <nlohmann/json.hpp>
#include <ranges>

namespace tidemesh {
namespace {

// In the order of their enum.
constexpr std::array kKinds{"whole", "but_for_silent", "partial"};
constexpr size_t kMostListed = 50;

}  // namespace

nlohmann::ordered_json verdict_to_json(const meeting::Verdict& verdict) {
  nlohmann::ordered_json json;
  json["verdict"] = kKinds[static_cast<size_t>(verdict.kind)];
  if (!verdict.why.empty()) json["why"] = verdict.why;
  if (verdict.covers_own_calls) json["covers"] = "own_calls";
  if (verdict.as_of) json["as_of"] = *verdict.as_of;
  if (!verdict.silent.empty()) json["silent_count"] = verdict.silent.size();
  for (const meeting::Silent& each : verdict.silent | std::views::take(kMostListed))
    json["silent"].push_back(
        {{"id", each.id.to_string()}, {"name", each.name}, {"last_sign", each.last_sign}});
  return json;
}

void add_keepers_to(nlohmann::ordered_json& state, const meeting::Quorum& quorum,
                    std::span<const meeting::CarriedOn> carried_on) {
  for (const auto* some : {&quorum.here, &quorum.absent}) {
    for (const meeting::Silent& each : *some)
      state["keepers"].push_back(
          {{"id", each.id.to_string()}, {"name", each.name}, {"here", some == &quorum.here}});
  }
  if (quorum.state != meeting::Quorum::State::here) {
    state["must_come"] = quorum.who_must_come();
    state["keepers_needed"] = quorum.needed;
  }
  if (quorum.state == meeting::Quorum::State::elsewhere) {
    for (const meeting::Silent& each : quorum.absent)
      state["attendance_may_lack"].push_back(each.id.to_string());
  }
  for (const auto& [date, without] : carried_on) {
    nlohmann::ordered_json names = nlohmann::ordered_json::array();
    for (const meeting::Silent& each : without) names.push_back(each.name);
    state["carried_on"].push_back({{"time", date}, {"without", std::move(names)}});
  }
}

}  // namespace tidemesh
