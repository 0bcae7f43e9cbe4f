#include "session/overview_json.h"

#include <nlohmann/json.hpp>

#include "overview/overseer.h"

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

}  // namespace

Result<api::Overview> answer_overview(Instant now, Node& node, const PeerId& asker,
                                      const api::GetOverview& request) {
  const Json asked = Json::parse(request.json, nullptr, false);
  if (!asked.is_object()) return fail("ask for the overview with a JSON object; see docs/api.md");
  const Result<Picture> picture = node.overseer().picture_for(now, asker);
  if (!picture) return tl::unexpected{picture.error()};
  Json json = picture_to_json(*picture);
  return api::Overview{json.dump(-1, ' ', false, Json::error_handler_t::replace)};
}

}  // namespace tidemesh
