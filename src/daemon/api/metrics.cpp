#include "daemon/api/metrics.h"

#include <fmt/core.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "client/json.h"

namespace tidemesh {
namespace {

std::string heading(std::string_view name, std::string_view type, std::string_view help) {
  return fmt::format("# HELP tidemesh_{0} {1}\n# TYPE tidemesh_{0} {2}\n", name, help, type);
}

std::string metric(std::string_view name, std::string_view type, std::string_view help, auto value) {
  return heading(name, type, help) + fmt::format("tidemesh_{} {}\n", name, value);
}

std::string gauge(std::string_view name, std::string_view help, auto value) {
  return metric(name, "gauge", help, value);
}

std::string rate_gauge(std::string_view name, std::string_view help, Rate rate) {
  return gauge(fmt::format("{}_bytes_per_second", name), help, rate.bytes_in(1s));
}

std::string stream_metrics(const std::vector<StreamStatus>& streams) {
  std::string text = heading("streams", "gauge", "Streams that this node's user wants, by state.");
  for (size_t i = 0; i < api::kStreamStateNames.size(); ++i) {
    text += fmt::format("tidemesh_streams{{state=\"{}\"}} {}\n", api::kStreamStateNames[i],
                        std::ranges::count(streams, static_cast<StreamState>(i), &StreamStatus::state));
  }
  if (streams.empty()) return text;

  const auto for_each_stream = [&](std::string_view name, std::string_view type, std::string_view help,
                                   auto value_of) {
    text += heading(name, type, help);
    for (const StreamStatus& stream : streams) {
      text += fmt::format("tidemesh_{}{{source=\"{}\",track=\"{}\"}} {}\n", name,
                          stream.source.to_string().substr(0, 16),
                          api::kTrackNames[static_cast<size_t>(stream.track)], value_of(stream));
    }
  };
  for_each_stream("stream_delay_seconds", "gauge", "A stream's typical delay.",
                  [](const StreamStatus& s) { return to_seconds(s.delay); });
  for_each_stream("frames_played_total", "counter", "Frames that came in time.",
                  [](const StreamStatus& s) { return s.frames_played; });
  for_each_stream("frames_missed_total", "counter", "Frames that did not.",
                  [](const StreamStatus& s) { return s.frames_missed; });
  return text;
}

}  // namespace

std::string render_metrics(const Status& status) {
  std::string text = gauge("joined", "Whether this node is in touch with its meeting.", int{status.joined});
  text += gauge("members", "Members of the meeting.", status.members);
  text += gauge("links", "Live links to other members.", status.links);
  text += gauge("deadline_seconds", "The meeting's deadline.", to_seconds(status.deadline));
  text += gauge("streams_relayed", "Streams for which this node is a gateway.", status.streams_relayed);
  if (status.cap) text += rate_gauge("cap", "The upload cap.", *status.cap);
  text += rate_gauge("capacity", "What the node may use of its uplink.", status.capacity);
  if (status.line.up) text += rate_gauge("line_up", "What the uplink is measured to carry.", *status.line.up);
  if (status.line.down) text += rate_gauge("line_down", "What a short downlink carries.", *status.line.down);
  text += gauge("line_busy", "Whether other traffic fills the line.",
                int{status.line.busy_up || status.line.busy_down});
  text += rate_gauge("upload", "Upload over the last second.", status.upload);
  text += rate_gauge("target", "The target of this node's camera.", status.target);
  for (const api::CounterField& field : api::kCounterFields) {
    text +=
        metric(fmt::format("{}_total", field.name), "counter", field.meaning, status.counters.*field.value);
  }
  return text + stream_metrics(status.streams);
}

std::string render_overview_metrics(const std::string& overview) {
  const nlohmann::json all = nlohmann::json::parse(overview);
  std::string text = gauge("call_unreported", "People of whom no word has come.", all["unreported"].dump());
  text += heading("call_troubled", "gauge", "People who hear or see badly, by cause.");
  for (const nlohmann::json& each : all["causes"])
    text +=
        fmt::format("tidemesh_call_troubled{{cause={}}} {}\n", each["cause"].dump(), each["people"].dump());

  const auto for_each_region = [&](std::string_view name, const char* key, std::string_view help,
                                   double unit) {
    text += heading(name, "gauge", help);
    for (size_t number = 1; const nlohmann::json& region : all["regions"]) {
      // A place is printable, and so is escaped as JSON does it.
      const std::string label =
          region["place"] == "" ? fmt::format("\"#{}\"", number) : region["place"].dump();
      text += fmt::format("tidemesh_{}{{region={}}} {}\n", name, label, region[key].get<double>() / unit);
      ++number;
    }
  };
  for_each_region("call_people", "people", "People in the call.", 1);
  for_each_region("call_guests", "guests", "Those of them who are in a browser.", 1);
  for_each_region("call_hear_badly", "hear_badly", "Those who miss speech.", 1);
  for_each_region("call_see_badly", "see_badly", "Those who miss video.", 1);
  for_each_region("call_delay_seconds", "delay_ms", "The mean of their typical delays.", 1000);
  return text;
}

}  // namespace tidemesh
