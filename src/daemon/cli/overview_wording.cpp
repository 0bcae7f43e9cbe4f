#include "daemon/cli/overview_wording.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "overview/words.h"

namespace tidemesh {
namespace {

using Json = nlohmann::json;
using overview::count_people;

std::string_view words_for(const Json& cause) {
  const auto place = std::ranges::find(overview::kTroubleNames, cause.get<std::string>());
  return place == overview::kTroubleNames.end()
             ? "?"
             : overview::kTroubleWords[static_cast<size_t>(place - overview::kTroubleNames.begin())];
}

std::string describe_totals(const Json& totals) {
  const size_t people = totals["people"];
  if (totals["receiving"] == 0 && totals["troubled"] == 0)
    return fmt::format("{}, with nothing to hear or see just now", count_people(people));
  const size_t delay = totals["delay_ms"];
  return fmt::format("of {}, {} can hear well and {} can see well{}", count_people(people),
                     people - totals["hear_badly"].get<size_t>(), people - totals["see_badly"].get<size_t>(),
                     delay > 0 ? fmt::format(", {} ms behind", delay) : "");
}

}  // namespace

// A name comes last in its line, since its owner can make it look like anything.
std::string describe_overview(const Json& overview) {
  std::string text = fmt::format("\nReception: {}\n", describe_totals(overview));
  if (overview["unreported"] > 0)
    text += fmt::format("  No word yet from {} more.\n", overview["unreported"].get<size_t>());
  for (const Json& region : overview["regions"]) {
    if (overview["regions"].size() > 1 && region["people"] > 0)
      text += fmt::format("  {:<68}  {}\n", describe_totals(region),
                          overview::describe_region(region["place"], region["near"]));
  }
  if (overview["worst"].empty() && overview["troubled"] == 0) return text;
  text += fmt::format("\nIn trouble ({})\n", overview["troubled"].get<size_t>());
  for (const Json& each : overview["causes"]) {
    if (each["people"] > 0)
      text += fmt::format("  {:>8}  {}\n", each["people"].get<size_t>(), words_for(each["cause"]));
  }
  text += "\nWorst first\n";
  for (const Json& person : overview["worst"]) {
    text +=
        fmt::format("  {:.8}  {}. {}.  {}\n", person["id"].get<std::string>(), words_for(person["cause"]),
                    overview::describe_harm(person["speech_lost"], person["video_lost"], person["viewers"]),
                    person["name"].get<std::string>());
  }
  return text;
}

std::string describe_forecast(const Json& forecast) {
  const Json& expected = forecast["expected"];
  const char* verdict = forecast["verdict"] == "yes" ? "Yes, it should work"
                        : forecast["verdict"] == "tight"
                            ? "It is tight: pictures may be softer, and some people may miss some"
                            : "No: many would miss pictures, or not get in";
  std::string text = fmt::format("For {}, {} in a browser and {} on camera:\n{}.\n\n{:<30}{:>8}{:>8}\n",
                                 count_people(expected["people"]), expected["guests"].dump(),
                                 expected["cameras"].dump(), verdict, "", "has", "needs");
  for (const auto& [label, key, unit] : {std::tuple{"Upload, Mbit/s", "upload_kbps", 1000.0},
                                         {"Members with an open port", "open_nodes", 1.0},
                                         {"Places for guests", "guest_places", 1.0}}) {
    text += fmt::format("  {:<28}{:>8.0f}{:>8.0f}\n", label, forecast[key]["has"].get<double>() / unit,
                        forecast[key]["needs"].get<double>() / unit);
  }
  if (forecast["unheard_nodes"] > 0)
    text += fmt::format("No word has come from {} of the members, who are not counted.\n",
                        forecast["unheard_nodes"].dump());
  if (forecast.value("counts_too_many", false))
    text += "A member has just been lost, so these figures may be too high. Ask again in a moment.\n";
  if (forecast.value("has_untested_nodes", false) &&
      forecast["open_nodes"]["has"] < forecast["open_nodes"]["needs"])
    text += "Some members do not know yet whether their port is open, and are not counted as such.\n";
  if (forecast["relays"].empty()) return text;
  text += "\nWhat to do\n";
  for (const Json& each : forecast["relays"]) {
    const std::string where = each["place"] == "" ? each["near"] : each["place"];
    text += fmt::format("  Start {} more relay{} {}\n", each["count"].dump(), each["count"] == 1 ? "" : "s",
                        where.empty() ? "elsewhere" : "near " + where);
  }
  if (forecast.contains("fewer_cameras"))
    text +=
        fmt::format("  Or allow fewer cameras: tidemesh chair places {}\n", forecast["fewer_cameras"].dump());
  return text + "A relay has an open port and 100 Mbit/s of upload, and runs `tidemesh join LINK --relay`.\n";
}

}  // namespace tidemesh
