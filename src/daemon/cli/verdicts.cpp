#include "daemon/cli/verdicts.h"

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
    if (answer.value("alone", false))
      fmt::print(stderr, "No other member is here, and this is the {} of all who are known to have been.\n",
                 what);
    return {};
  }
  const std::string why = answer.value(
      "why", "the running node is of an older version; stop it and start it again, then repeat this");
  if (verdict == "but_for_silent") return fail("{}, but the {} may have more: {}", kWithinReach, what, why);
  return fail("this may be only a part of the {}: {}", what, why);
}

}  // namespace tidemesh
