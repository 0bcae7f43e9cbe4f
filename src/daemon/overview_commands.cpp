#include "daemon/overview_commands.h"

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>
#include <thread>

#include "client/client.h"
#include "daemon/overview_wording.h"
#include "daemon/whole_number.h"

namespace tidemesh {
namespace {

using Json = nlohmann::json;
using Path = std::filesystem::path;

constexpr Duration kWordPatience = 8s;

Result<Json> ask_overview(const Path& socket, const Json& asked) {
  return Client::connect(socket)
      .and_then([&](Client client) { return client.ask<api::Overview>(api::GetOverview{asked.dump()}); })
      .map([](const api::Overview& overview) { return Json::parse(overview.json); });
}

// A relay that has only just been started takes a few seconds to be counted.
Result<> check_capacity(const Path& socket, const Json& expected) {
  for (const Instant until = host_now() + kWordPatience;; std::this_thread::sleep_for(250ms)) {
    const Result<Json> overview = ask_overview(socket, {{"expect", expected}});
    if (!overview) return tl::unexpected{overview.error()};
    const Json& forecast = (*overview)["forecast"];
    if (forecast["unheard_nodes"] > 0 && host_now() < until) continue;
    fmt::print("{}", describe_forecast(forecast));
    return forecast["verdict"] == "no" ? fail("the meeting cannot carry that call as it is") : Result<>{};
  }
}

}  // namespace

void add_overview_commands(const AddCommand& add, CLI::App& chair, NodePaths paths) {
  const auto expected = std::make_shared<Json>(Json::object());
  CLI::App& check =
      add(&chair, "check", "Say whether the call that you expect will work, and what to do if not",
          [expected, paths] { return check_capacity(paths.socket, *expected); });
  const auto number = [&](const std::string& name, const char* help) {
    const auto take = [expected, name](int64_t count) { (*expected)[name] = count; };
    check.add_option_function<int64_t>("--" + name, take, help)->type_name("N")->transform(whole_number());
  };
  number("people", "How many will come, in all (default: those who are here)");
  number("guests", "How many of them in a browser (default: all who are not here at a node)");
  number("cameras", "How many cameras will be on (default: as now)");
  number("large", "How many of those each person shows large (default: 2)");
}

}  // namespace tidemesh
