#include "overview/report.h"

#include <fmt/chrono.h>

#include <cmath>
#include <numeric>

#include "base/text.h"
#include "overview/words.h"
#include "plot/plot.h"
#include "plot/style_sheet.h"

namespace tidemesh::overview {
namespace {

using Sample = Timeline::Sample;

constexpr std::string_view kOwnStyle = R"css(
h1, td.words { overflow-wrap: anywhere }
header p { font-size: 15px }
.tiles { grid-template-columns: repeat(auto-fit, minmax(140px, 1fr)) }
table { width: 100%; margin-top: 8px }
th, td { padding: 6px 8px 6px 0 }
th { white-space: normal }
td p { margin: 0 }
tr + tr { border-top: 1px solid var(--edge) }
td.words { min-width: 80px; white-space: normal }
@media (max-width: 560px) { body { padding: 16px 10px } svg text { font-size: 15px } .bars { grid-template-columns: 50% 1fr auto } }
@media print { section:has(svg) { break-inside: avoid } }
)css";

// For whatever a member has written. It cannot reorder the text around it either.
std::string as_text(const std::string& written) {
  return "<bdi>" + escape_markup(printable(written)) + "</bdi>";
}

std::tm local(int64_t at) { return fmt::localtime(static_cast<std::time_t>(at)); }

std::string describe_span(uint64_t seconds) {
  if (seconds < 120) return fmt::format("{}&nbsp;s", seconds);
  const uint64_t minutes = (seconds + 30) / 60;
  return minutes < 120 ? fmt::format("{}&nbsp;min", minutes)
                       : fmt::format("{}&nbsp;h {}&nbsp;min", minutes / 60, minutes % 60);
}

// Rounded down, so that 100% means all.
std::string describe_well(uint64_t badly, uint64_t of) {
  const uint64_t tenths = 1000 * (of - std::min(badly, of)) / std::max<uint64_t>(of, 1);
  return fmt::format("{:g}%", static_cast<double>(tenths) / 10);
}

std::string describe_delay(const Timeline::Sums& sums) {
  return sums.playing > 0 ? fmt::format("{} ms", sums.delay_ms / sums.playing) : "–";
}

std::string card(std::string_view title, std::string_view note, const std::string& content) {
  return fmt::format("<section><h2>{}</h2><p>{}</p>{}</section>\n", title, note, content);
}

Axis time_axis(const Timeline& call) {
  constexpr int64_t kMostTicks = 6;
  const int64_t from = call.samples.front().at;
  const int64_t to = call.last_at + 1;
  int64_t step = 3600 * (1 + (to - from) / kMostTicks / 3600);
  for (const int64_t each : {1800, 900, 600, 300, 120, 60, 30, 15, 5}) {
    if (to - from <= kMostTicks * each) step = each;
  }
  Axis axis{.low = static_cast<double>(from), .high = static_cast<double>(to)};
  for (int64_t at = (from + step - 1) / step * step; at <= to; at += step) {
    axis.ticks.push_back({static_cast<double>(at), step < 60 ? fmt::format("{:%H:%M:%S}", local(at))
                                                             : fmt::format("{:%H:%M}", local(at))});
  }
  return axis;
}

struct Curve {
  std::string_view name;
  std::string_view style;
  uint32_t Sample::*field;
  bool is_unknown_if_zero = false;
};

// A curve is broken where the call paused, or the chair's node was away.
std::string chart(const Timeline& call, std::string unit, std::initializer_list<Curve> curves) {
  constexpr uint32_t kLeastHeight = 5;  // or the ticks would be of half people
  uint32_t most = kLeastHeight;
  for (const Curve& curve : curves)
    most = std::max(most, std::ranges::max(call.samples, {}, curve.field).*curve.field);
  Plot plot{time_axis(call), Axis::up_to(most, std::move(unit))};
  std::string legend;
  for (const Curve& curve : curves) {
    std::vector<Plot::Point> points;
    for (const Sample& sample : call.samples) {
      if (curve.is_unknown_if_zero && sample.*curve.field == 0) continue;
      const auto at = static_cast<double>(sample.at);
      if (!points.empty() && at > points.back().x + static_cast<double>(2 * call.step + 3))
        plot.line(std::exchange(points, {}), curve.style);
      points.push_back({at, static_cast<double>(sample.*curve.field)});
    }
    plot.line(points, curve.style);
    legend += fmt::format(R"(<i class="{}"></i>{})", curve.style, curve.name);
  }
  return fmt::format(R"({}<p class="legend">{}</p>)", plot.svg(), legend);
}

std::string headline_figures(const Timeline& call) {
  const Timeline::Sums& all = call.all;
  const auto well = [&](uint64_t badly) {
    return describe_well(badly + call.unknown, all.people + call.unknown);
  };
  const std::string doubt = call.verdict().is_whole() ? "" : ", as far as is known";
  const auto tile = [](const std::string& figure, std::string_view words) {
    return fmt::format("<section><b>{}</b><p>{}</p></section>", figure, words);
  };
  return tile(std::to_string(all.most_people), "people at the peak") +
         tile(well(all.hear_badly), "of the time they heard well" + doubt) +
         tile(well(all.see_badly), "of the time they saw well" + doubt) +
         tile(describe_delay(all), "typical delay");
}

std::string cause_bars(const Timeline& call) {
  std::array<size_t, kTroubles> order{};
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, std::greater{}, [&](size_t cause) { return call.causes[cause]; });
  std::string bars;
  for (const size_t cause : order) {
    if (call.causes[cause] == 0) break;
    bars += fmt::format(R"(<span>{}</span><i class="c1" style="width:{}%"></i><span>{}</span>)",
                        kTroubleWords[cause], 100 * call.causes[cause] / call.causes[order.front()],
                        describe_span(call.causes[cause]));
  }
  if (!bars.empty()) bars = R"(<div class="bars">)" + bars + "</div>";
  if (call.unknown == 0) return bars.empty() ? "Nobody was in trouble." : bars;
  return bars + fmt::format(
                    "<p>Nothing is known of another {}, while this computer was off, or cut off from "
                    "everybody. The figures at the top do not count that time as good.</p>",
                    describe_span(call.unknown));
}

std::string region_table(const Timeline& call) {
  std::vector<std::pair<std::string, Timeline::Sums>> regions{call.regions.begin(), call.regions.end()};
  std::ranges::stable_sort(regions, std::greater{}, [](const auto& each) { return each.second.people; });
  std::string rows = R"(<tr><th class="words">Region<th>People<th>Heard well<th>Saw well<th>Delay)";
  for (const auto& [name, sums] : regions) {
    rows += fmt::format(R"(<tr><td class="words">{}<td>{}<td>{}<td>{}<td>{})", as_text(name),
                        sums.most_people, describe_well(sums.hear_badly, sums.people),
                        describe_well(sums.see_badly, sums.people), describe_delay(sums));
  }
  return R"(<div class="scroll" tabindex="0"><table>)" + rows + "</table></div>";
}

std::string episode_table(const Timeline& call) {
  if (call.episodes.empty()) return "Nobody was named.";
  std::string rows = R"(<tr><th class="words">Who<th class="words">Why<th>From<th>For)";
  for (const Timeline::Episode& each : call.episodes) {
    rows += fmt::format(R"(<tr><td class="words">{}<td class="words">{}<p>{}</p><td>{:%H:%M:%S}<td>{})",
                        as_text(each.name), kTroubleWords[static_cast<size_t>(each.cause)],
                        describe_harm(each.speech_lost, each.video_lost, each.viewers), local(each.from),
                        describe_span(static_cast<uint64_t>(each.to - each.from)));
  }
  const std::string rest = call.episodes_left_out > 0
                               ? fmt::format("<p>{} shorter spells are left out.</p>", call.episodes_left_out)
                               : "";
  return R"(<div class="scroll" tabindex="0"><table>)" + rows + "</table></div>" + rest;
}

std::string silence_card(const Timeline& call) {
  std::string rows;
  for (const Timeline::Silence& each : call.silences_that_count()) {
    rows += fmt::format(R"(<tr><td class="words">{}<td>{:%H:%M:%S}<td>{})",
                        as_text(each.name.empty() ? each.id.substr(0, 8) : each.name), local(each.from),
                        describe_span(static_cast<uint64_t>(each.to - each.from)));
  }
  if (rows.empty()) return "";
  return card(
      "Who was out of reach",
      "These computers fell silent with no goodbye. They and their guests may have gone on among themselves.",
      R"(<div class="scroll" tabindex="0"><table><tr><th class="words">Who<th>From<th>For)" + rows +
          "</table></div>");
}

}  // namespace

Result<std::string> render_report(const Timeline& call) {
  if (call.samples.empty()) return fail("there is no report yet: nobody has had anything to hear or see");
  const int64_t began = call.samples.front().at;
  const std::string title = call.title.empty() ? "Call report" : call.title;
  const meeting::Verdict verdict = call.verdict();
  const std::string charts =
      card("Attendance", "How many were connected.",
           chart(call, "people",
                 {{"Everybody", "c0", &Sample::people}, {"In a browser", "c2", &Sample::guests}})) +
      card("Quality", "How many were in trouble. Lower is better.",
           chart(call, "people",
                 {{"Saw badly", "c1", &Sample::see_badly}, {"Heard badly", "c3", &Sample::hear_badly}})) +
      card("Delay", "From the speaker's computer to the listener's.",
           chart(call, "milliseconds",
                 {{"Slowest region", "c4", &Sample::slowest_region_ms, true},
                  {"Everybody", "c0", &Sample::delay_ms, true}})) +
      card("What went wrong", "Time in trouble, added up over all people.", cause_bars(call));
  return fmt::format(
      R"(<!doctype html>
<html lang="en"><meta charset="utf-8"><meta name="viewport" content="width=device-width, initial-scale=1">
<meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'">
<title>{}</title><style>{}{}</style>
<header><h1>{}</h1><p>{:%A %d %B %Y, %H:%M} to {:%H:%M %Z} · {}</p>
<p>This covers only the time in which there was sound or video, and a chair was at this computer. The meeting may have been longer.</p>{}</header>
<main><div class="tiles">{}</div><div class="charts">{}</div>
<div class="charts">{}</div>{}{}</main></html>
)",
      escape_markup(printable(title)), kStyleSheet, kOwnStyle, as_text(title), local(began),
      local(call.last_at), describe_span(static_cast<uint64_t>(call.last_at + 1 - began)),
      verdict.is_whole() ? "" : fmt::format("<p><b>It is not whole:</b> {}.</p>", verdict.why),
      headline_figures(call), charts,
      card("By region", "The most people that each had, and the share of their time that was good.",
           region_table(call)),
      card("Who was in trouble",
           fmt::format("By their own computers' word. At any moment only the {} worst off are named.",
                       kMostCases),
           episode_table(call)),
      silence_card(call));
}

}  // namespace tidemesh::overview
