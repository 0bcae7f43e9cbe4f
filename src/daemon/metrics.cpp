#include "daemon/metrics.h"

#include <fmt/core.h>

#include <algorithm>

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

}  // namespace tidemesh
