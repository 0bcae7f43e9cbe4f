#include "daemon/cli/verdicts.h"

#include <fmt/chrono.h>

#include <nlohmann/json.hpp>

#include "platform/output.h"

namespace tidemesh {

Result<> conclude_by(const nlohmann::json& answer, std::string_view what) {
  const std::string verdict = answer.value("verdict", "");
  if (Result<> written = flush_output(); !written) return written;
  if (answer.value("covers", "") == "own_calls")
    fmt::print(
        stderr,
        "This covers the calls that you were in. Those whom a chair has admitted get the others too.\n");
  if (verdict == "whole") {
    if (answer.contains("why")) fmt::print(stderr, "Note: {}.\n", answer.value("why", ""));
    if (answer.contains("as_of"))
      fmt::print(stderr, "The {} is whole up to {:%F %R}, when the call ended.\n",
                 what == "votes" || what == "ballots" ? "record" : what,
                 fmt::localtime(static_cast<std::time_t>(answer["as_of"].get<uint64_t>() / 1000)));
    else if (answer.value("alone", false))
      fmt::print(stderr, "No other member is here, and this is the {} of all who are known to have been.\n",
                 what);
    return {};
  }
  const std::string why = answer.value(
      "why", "the running node is of an older version; stop it and start it again, then repeat this");
  if (verdict == "but_for_silent") return fail("{}, but the {} may have more: {}", kWithinReach, what, why);
  return fail("this may be only a part of the {}: {}", what, why);
}

std::string describe_keepers(const nlohmann::json& state) {
  std::vector<std::string> names;
  for (const nlohmann::json& keeper : state.value("keepers", nlohmann::json::array()))
    names.push_back(
        fmt::format("{:.8}{}", keeper.value("id", ""), keeper.value("here", false) ? "" : " (away)"));
  std::string text = names.empty() ? "" : fmt::format("Keepers   {}\n", fmt::join(names, ", "));
  if (state.contains("must_come")) text += fmt::format("          {}\n", describe_pending(state));
  for (const nlohmann::json& each : state.value("carried_on", nlohmann::json::array())) {
    text += fmt::format("          on {:%F} the organiser carried on without a majority\n",
                        fmt::localtime(static_cast<std::time_t>(each["time"].get<uint64_t>() / 1000)));
  }
  return text;
}

std::string describe_pending(const nlohmann::json& state) {
  if (!state.contains("must_come")) return "the keepers have yet to answer";
  return fmt::format("{} before anything is saved, unless the organiser gives `tidemesh chair carry-on`",
                     state.value("must_come", ""));
}

}  // namespace tidemesh
