#include "client/json.h"

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

namespace tidemesh::api {
namespace {

using Json = nlohmann::ordered_json;

// Other members choose their own names, so a name may not be valid UTF-8.
std::string dump(const Json& json) { return json.dump(-1, ' ', false, Json::error_handler_t::replace); }

// The library reports a missing key or a wrong type by throwing, and the readers below do likewise.
template <typename Read>
auto parse(std::string_view text, Read read) -> std::optional<decltype(read(Json{}))> {
  try {
    return read(Json::parse(text));
  } catch (const std::exception&) {
    return std::nullopt;
  }
}

int64_t whole_kbps(Rate rate) { return std::llround(rate.kbps()); }
Rate read_rate(const Json& json) { return Rate::from_kbps(json.get<double>()); }
Duration read_ms(const Json& json) { return from_ms(std::clamp(json.get<double>(), -1e12, 1e12)); }
PeerId read_id(const Json& json) { return PeerId::parse(json.get<std::string>()).value(); }

template <typename Enum>
Enum read_enum(const Json& json, const auto& names) {
  const auto found = std::find(names.begin(), names.end(), json.get<std::string>());
  if (found == names.end()) throw std::out_of_range{"unknown name"};
  return static_cast<Enum>(found - names.begin());
}

Json write_stream_status(const StreamStatus& stream) {
  return {{"source", stream.source.to_string()},
          {"track", kTrackNames[static_cast<size_t>(stream.track)]},
          {"state", kStreamStateNames[static_cast<size_t>(stream.state)]},
          {"delay_ms", to_ms(stream.delay)},
          {"delay_at_most_ms", stream.delay_at_most ? Json(to_ms(*stream.delay_at_most)) : Json()},
          {"frames_played", stream.frames_played},
          {"frames_missed", stream.frames_missed},
          {"frames_overdue", stream.frames_overdue},
          {"deadline_rests_on",
           stream.basis ? Json(kDeadlineBasisNames[static_cast<size_t>(*stream.basis)]) : Json()},
          {"deadline_needed_ms", stream.deadline_needed ? Json(to_ms(*stream.deadline_needed)) : Json()}};
}

StreamStatus read_stream_status(const Json& json) {
  StreamStatus stream{.source = read_id(json.at("source")),
                      .track = read_enum<Track>(json.at("track"), kTrackNames),
                      .state = read_enum<StreamState>(json.at("state"), kStreamStateNames),
                      .delay = read_ms(json.at("delay_ms")),
                      .frames_played = json.at("frames_played"),
                      .frames_missed = json.at("frames_missed"),
                      .frames_overdue = json.value("frames_overdue", uint64_t{0})};
  if (const Json basis = json.value("deadline_rests_on", Json()); !basis.is_null())
    stream.basis = read_enum<DeadlineBasis>(basis, kDeadlineBasisNames);
  if (const Json needed = json.value("deadline_needed_ms", Json()); !needed.is_null())
    stream.deadline_needed = read_ms(needed);
  if (const Json most = json.value("delay_at_most_ms", Json()); !most.is_null())
    stream.delay_at_most = read_ms(most);
  return stream;
}

Json write_line(const LineStatus& line) {
  const auto kbps = [](std::optional<Rate> rate) { return rate ? Json(whole_kbps(*rate)) : Json(); };
  return {{"up_kbps", kbps(line.up)},
          {"down_kbps", kbps(line.down)},
          {"busy_up", line.busy_up},
          {"busy_down", line.busy_down}};
}

LineStatus read_line(const Json& json) {
  const auto rate = [](const Json& kbps) {
    return kbps.is_null() ? std::nullopt : std::optional{read_rate(kbps)};
  };
  return {rate(json.at("up_kbps")), rate(json.at("down_kbps")), json.at("busy_up"), json.at("busy_down")};
}

Status read_status(const Json& json) {
  Status status{.id = read_id(json.at("id")),
                .name = json.at("name"),
                .joined = json.at("joined"),
                .reach = read_enum<Reach>(json.at("reach"), kReachNames),
                .deadline = read_ms(json.at("deadline_ms")),
                .members = json.at("members"),
                .links = json.at("links"),
                .capacity = read_rate(json.at("capacity_kbps")),
                .upload = read_rate(json.at("upload_kbps")),
                .target = read_rate(json.at("target_kbps")),
                .streams_relayed = json.at("streams_relayed")};
  if (!json.at("seen_at").is_null()) status.seen_at = Address::parse(json["seen_at"].get<std::string>());
  if (!json.at("cap_kbps").is_null()) status.cap = read_rate(json["cap_kbps"]);
  if (json.contains("line")) status.line = read_line(json["line"]);
  for (const Json& id : json.value("site", Json::array())) status.site.push_back(read_id(id));
  if (!json.value("site_gateway", Json()).is_null()) status.site_gateway = read_id(json["site_gateway"]);
  status.out_of_touch = json.value("out_of_touch", size_t{0});
  for (const Json& each : json.value("silent", Json::array()))
    status.silent.push_back(
        {read_id(each.at("id")), each.at("name"), each.at("was_sending"), each.at("has_guests")});
  status.reach_unconfirmed = json.value("reach_unconfirmed", false);
  status.links_lost = json.value("links_lost", uint64_t{0});
  status.voices_capped = json.value("voices_capped", uint64_t{0});
  status.meeting = json.value("meeting", "");
  status.others_camera = json.value("others_camera", false);
  status.others_microphone = json.value("others_microphone", false);
  for (const Json& stream : json.at("streams")) status.streams.push_back(read_stream_status(stream));
  for (const CounterField& field : kCounterFields) {
    status.counters.*field.value = json.at("counters").value(field.name, uint64_t{0});
  }
  return status;
}

std::vector<MemberStatus> read_members(const Json& json) {
  std::vector<MemberStatus> members;
  for (const Json& m : json) {
    members.push_back({read_id(m.at("id")), m.at("name"), m.at("camera"), m.at("microphone")});
  }
  return members;
}

}  // namespace

std::string status_to_json(const Status& status) {
  Json json{{"id", status.id.to_string()},
            {"name", status.name},
            {"joined", status.joined},
            {"reach", kReachNames[static_cast<size_t>(status.reach)]},
            {"reach_unconfirmed", status.reach_unconfirmed},
            {"seen_at", status.seen_at ? Json(status.seen_at->to_string()) : Json()},
            {"deadline_ms", to_ms(status.deadline)},
            {"members", status.members},
            {"links", status.links},
            {"out_of_touch", status.out_of_touch},
            {"links_lost", status.links_lost},
            {"voices_capped", status.voices_capped},
            {"cap_kbps", status.cap ? Json(whole_kbps(*status.cap)) : Json()},
            {"capacity_kbps", whole_kbps(status.capacity)},
            {"upload_kbps", whole_kbps(status.upload)},
            {"target_kbps", whole_kbps(status.target)},
            {"streams_relayed", status.streams_relayed},
            {"line", write_line(status.line)},
            {"site", Json::array()},
            {"site_gateway", status.site_gateway ? Json(status.site_gateway->to_string()) : Json()},
            {"meeting", status.meeting},
            {"others_camera", status.others_camera},
            {"others_microphone", status.others_microphone},
            {"streams", Json::array()}};
  for (const SilentMember& each : status.silent) {
    json["silent"].push_back({{"id", each.id.to_string()},
                              {"name", each.name},
                              {"was_sending", each.was_sending},
                              {"has_guests", each.has_guests}});
  }
  if (status.date != 0) json["date"] = status.date;
  for (const PeerId& id : status.site) json["site"].push_back(id.to_string());
  for (const StreamStatus& stream : status.streams) json["streams"].push_back(write_stream_status(stream));
  for (const CounterField& field : kCounterFields)
    json["counters"][field.name] = status.counters.*field.value;
  return dump(json);
}

std::string members_to_json(const std::vector<MemberStatus>& members) {
  Json json = Json::array();
  for (const MemberStatus& m : members) {
    json.push_back(
        {{"id", m.id.to_string()}, {"name", m.name}, {"camera", m.camera}, {"microphone", m.microphone}});
  }
  return dump(json);
}

std::optional<Status> status_from_json(std::string_view text) { return parse(text, read_status); }

std::optional<std::vector<MemberStatus>> members_from_json(std::string_view text) {
  return parse(text, read_members);
}

}  // namespace tidemesh::api
