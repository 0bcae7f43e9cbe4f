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
  if (!verdict.silent.empty()) json["silent_count"] = verdict.silent.size();
  for (const meeting::Silent& each : verdict.silent | std::views::take(kMostListed))
    json["silent"].push_back(
        {{"id", each.id.to_string()}, {"name", each.name}, {"last_sign", each.last_sign}});
  return json;
}

}  // namespace tidemesh
