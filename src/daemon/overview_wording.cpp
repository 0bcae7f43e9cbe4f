#include "daemon/overview_wording.h"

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

}  // namespace tidemesh
