#include "daemon/cli/verdicts.h"

#include <nlohmann/json.hpp>

#include "platform/output.h"

namespace tidemesh {
namespace {

constexpr std::string_view kWithinReach = "this is all that is within reach";
constexpr int kFailed = 1;
constexpr int kButForSilent = 3;

}  // namespace

Result<> conclude_by(const nlohmann::json& answer, std::string_view what) {
  const std::string verdict = answer.value("verdict", "");
  if (Result<> written = flush_output(); !written) return written;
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

bool is_whole_but_for_silent(const Error& error) { return error.message.starts_with(kWithinReach); }

int exit_code_of(const Error& error) { return is_whole_but_for_silent(error) ? kButForSilent : kFailed; }

}  // namespace tidemesh
