#include "daemon/cli/overview_commands.h"

#include <CLI/CLI.hpp>
#include <fstream>
#include <nlohmann/json.hpp>
#include <thread>

#include "client/client.h"
#include "daemon/cli/overview_wording.h"
#include "daemon/cli/verdicts.h"
#include "daemon/cli/whole_number.h"
#include "daemon/store/saved_calls.h"
#include "daemon/store/state_folder.h"
#include "overview/report.h"
#include "session/verdict_json.h"

namespace tidemesh {
namespace {

using Json = nlohmann::json;
using Path = std::filesystem::path;

constexpr Duration kWordPatience = 8s;
constexpr Duration kRecountPatience = 20s;

Result<Json> ask_overview(const Path& socket, const Json& asked) {
  return Client::connect(socket)
      .and_then([&](Client client) { return client.ask<api::Overview>(api::GetOverview{asked.dump()}); })
      .map([](const api::Overview& overview) { return Json::parse(overview.json); });
}

// A relay that has only just been started takes a few seconds to be counted.
Result<> check_capacity(const Path& socket, const Json& expected) {
  for (const Instant began = host_now();; std::this_thread::sleep_for(250ms)) {
    const Result<Json> overview = ask_overview(socket, {{"expect", expected}});
    if (!overview) return tl::unexpected{overview.error()};
    const Json& forecast = (*overview)["forecast"];
    if (forecast["unheard_nodes"] > 0 && host_now() < began + kWordPatience) continue;
    if (forecast.value("counts_too_many", false) && host_now() < began + kRecountPatience) continue;
    fmt::print("{}", describe_forecast(forecast));
    return forecast["verdict"] == "no" ? fail("the meeting cannot carry that call as it is") : Result<>{};
  }
}

struct Report {
  std::string html;
  Json verdict;
};

// A running node has the seconds that it has yet to save.
Result<Report> report_of(NodePaths paths, const std::string& day) {
  const Json live = ask_overview(paths.socket, {{"report", true}}).value_or(Json::object());
  const Report running{live.value("report", ""), live.value("report_verdict", Json::object())};
  if (day.empty() && !running.html.empty()) return running;
  const std::vector<StateFolder::KnownMeeting> known = StateFolder::known_meetings(paths.state);
  const Seed meeting = known.empty() ? Seed{} : known.front().invitation.secret;
  const auto [calls, unreadable] = read_saved_calls(paths.state, meeting, day, day.empty() ? 1 : SIZE_MAX);
  const std::string lost =
      unreadable.empty()
          ? ""
          : fmt::format("{} cannot be read, and may be the call that you want", unreadable.front().string());
  if (calls.empty() && !lost.empty()) return fail("{}", lost);
  if (calls.empty()) {
    return fail(
        "{} holds no call{} in its latest meeting; a node keeps only those that had sound or video while its "
        "user was a chair",
        paths.state.string(), day.empty() ? "" : " of that day (write it as 2026-09-30)");
  }
  const overview::Timeline call =
      std::ranges::max(calls, {}, [](const overview::Timeline& each) { return each.all.people; });
  if (lost.empty() && live.value("report_began", int64_t{0}) == 1000 * call.samples.front().at)
    return running;
  const meeting::Verdict verdict =
      lost.empty() ? call.verdict() : meeting::Verdict{meeting::Verdict::Kind::partial, lost};
  return overview::render_report(call).map([&](std::string html) {
    return Report{std::move(html), verdict_to_json(verdict)};
  });
}

Result<> write_report(NodePaths paths, const std::string& day, const Path& file) {
  std::error_code ignored;
  if (std::filesystem::is_regular_file(file, ignored))
    return fail("{} is there already; choose another name", file.string());
  return report_of(paths, day).and_then([&](const Report& report) -> Result<> {
    std::ofstream out{file, std::ios::binary};
    if ((out << report.html).flush()) return conclude_by(report.verdict, "call");
    out.close();
    if (std::filesystem::is_regular_file(file, ignored)) std::filesystem::remove(file, ignored);
    return fail("{} cannot be written", file.string());
  });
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

  const auto day = std::make_shared<std::string>();
  const auto file = std::make_shared<std::string>();
  CLI::App& report = add(&chair, "report", "Write a report of the latest call, as one HTML file",
                         [=] { return write_report(paths, *day, *file); });
  report.add_option("file", *file, "Such as report.html")->required();
  report.add_option("--day", *day, "Of the largest call that began on that day")->type_name("YYYY-MM-DD");
}

}  // namespace tidemesh
