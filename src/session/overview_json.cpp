#include "session/overview_json.h"

#include <nlohmann/json.hpp>

#include "overview/forecast.h"
#include "overview/overseer.h"
#include "overview/report.h"
#include "session/request_json.h"
#include "session/verdict_json.h"

namespace tidemesh {
namespace {

using Json = nlohmann::json;
using overview::Picture;

Json totals_to_json(const overview::Totals& totals) {
  return {{"people", totals.people},           {"guests", totals.guests},
          {"receiving", totals.receiving},     {"troubled", totals.troubled},
          {"hear_badly", totals.hear_badly},   {"see_badly", totals.see_badly},
          {"delay_ms", totals.mean_delay_ms()}};
}

Json picture_to_json(const Picture& picture) {
  Json json = totals_to_json(picture.totals);
  json.update({{"unreported", picture.unreported}, {"regions", Json::array()}, {"worst", Json::array()}});
  for (const Picture::Area& area : picture.areas) {
    json["regions"]
        .emplace_back(totals_to_json(area.totals))
        .update({{"place", area.place}, {"near", area.member}});
  }
  for (size_t i = 0; i < overview::kTroubles; ++i)
    json["causes"].push_back({{"cause", overview::kTroubleNames[i]}, {"people", picture.causes[i]}});
  for (const Picture::Person& person : picture.troubled) {
    json["worst"].push_back({{"id", person.id.to_string()},
                             {"name", person.name},
                             {"cause", overview::kTroubleNames[static_cast<size_t>(person.cause)]},
                             {"speech_lost", person.speech_lost},
                             {"video_lost", person.video_lost},
                             {"viewers", person.viewers}});
  }
  return json;
}

// What is not said is as it is now. Those who have yet to come are guests, who ask the most of a meeting.
Result<overview::Expected> read_expected(const Json& asked, const Picture& picture) {
  using overview::Expected;
  const std::map<std::string, size_t> limits{{"people", Expected::kMostPeople},
                                             {"guests", Expected::kMostPeople},
                                             {"cameras", Expected::kMostCameras},
                                             {"large", Expected::kMostCameras}};
  if (!asked.is_object()) return fail("`expect` must be an object; see docs/api.md");
  for (const auto& [key, count] : asked.items()) {
    if (!limits.contains(key)) return fail("`expect` has only people, guests, cameras and large");
    if (!count.is_number_unsigned() || count > limits.at(key))
      return fail("for {}, give a whole number from 0 to {}", key, limits.at(key));
  }
  const overview::Totals& here = picture.totals;
  const size_t members = here.people - std::min(here.guests, here.people);
  const size_t guests = asked.value("guests", size_t{here.guests});
  const size_t people = asked.value("people", std::min(members + guests, Expected::kMostPeople));
  const Expected expected{people, asked.value("guests", people - std::min(members, people)),
                          asked.value("cameras", std::min(picture.cameras, Expected::kMostCameras)),
                          asked.value("large", Expected{}.large)};
  if (expected.guests > expected.people)
    return fail("the guests are among the people, so they cannot be more");
  return expected;
}

Json forecast_to_json(const Picture& picture, const overview::Expected& expected) {
  overview::Forecast forecast = overview::forecast(picture.areas, expected);
  if (picture.counts_too_many && forecast.verdict == overview::Forecast::Verdict::yes)
    forecast.verdict = overview::Forecast::Verdict::tight;
  const auto balance = [](overview::Forecast::Balance of) {
    return Json{{"has", of.has}, {"needs", of.needs}};
  };
  Json json{
      {"expected", {{"people", expected.people}, {"guests", expected.guests}, {"cameras", expected.cameras}}},
      {"verdict", overview::kVerdictNames[static_cast<size_t>(forecast.verdict)]},
      {"upload_kbps", balance(forecast.upload_kbps)},
      {"open_nodes", balance(forecast.open_nodes)},
      {"guest_places", balance(forecast.guest_places)},
      {"unheard_nodes", picture.unheard_nodes},
      {"counts_too_many", picture.counts_too_many},
      {"has_untested_nodes", picture.totals.untested_upload > 0},
      {"relays", Json::array()}};
  for (const auto& [place, member, count] : forecast.relays)
    json["relays"].push_back({{"place", place}, {"near", member}, {"count", count}});
  if (forecast.fewer_cameras) json["fewer_cameras"] = *forecast.fewer_cameras;
  return json;
}

}  // namespace

Result<api::Overview> answer_overview(Instant now, Node& node, const PeerId& asker,
                                      const api::GetOverview& request) {
  constexpr size_t kMostRequestBytes = 16 << 10;
  const Result<Json> parsed = parse_request(request.json, kMostRequestBytes, "a request for the overview");
  if (!parsed) return tl::unexpected{parsed.error()};
  const Json& asked = *parsed;
  const Result<Picture> picture = node.overseer().picture_for(now, asker);
  if (!picture) return tl::unexpected{picture.error()};
  Json json = picture_to_json(*picture);
  if (asked.contains("expect")) {
    const Result<overview::Expected> expected = read_expected(asked["expect"], *picture);
    if (!expected) return tl::unexpected{expected.error()};
    json["forecast"] = forecast_to_json(*picture, *expected);
  }
  if (asked.contains("report")) {
    const overview::Timeline& call = node.overseer().timeline_to_report();
    json["report"] = overview::render_report(call).value_or("");
    if (!call.samples.empty()) {
      json["report_began"] = 1000 * call.samples.front().at;
      json["report_verdict"] = verdict_to_json(call.verdict());
    }
  }
  return api::Overview{json.dump(-1, ' ', false, Json::error_handler_t::replace)};
}

}  // namespace tidemesh
