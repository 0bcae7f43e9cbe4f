#include "report/charts.h"

#include <cmath>
#include <numeric>

#include "plot/plot.h"
#include "record/counters.h"

namespace tidemesh::lab {
namespace {

constexpr size_t kColours = 8;  // .c0 to .c7 in the style sheet
constexpr double kMostNines = 5;

std::string colour(size_t index) { return fmt::format("c{}", index % kColours); }

// Spreads out the shares that matter: 90% is one nine, and 99.9% is three.
double nines(double share) { return std::min(kMostNines, -std::log10(std::max(1 - share, 1e-12))); }

// Time runs along it, with the warm-up shaded and the faults marked.
Plot plot_over_time(const Record& record, Axis y) {
  const double end = to_seconds(record.scenario.duration);
  Axis time = Axis::up_to(end, "seconds");
  time.high = end;
  std::erase_if(time.ticks, [&](const Axis::Tick& tick) { return tick.at > end; });
  Plot plot{std::move(time), std::move(y)};
  plot.box({0, plot.y().low}, {to_seconds(record.scenario.warmup), plot.y().high}, "shade", "warm-up");
  for (const Fault& fault : record.faults)
    plot.rule(to_seconds(fault.span.from), name_of(fault.kind), "fault");
  for (const Fault& fault : record.faults) {
    if (fault.span.to < record.scenario.duration) plot.rule(to_seconds(fault.span.to), "", "undone");
  }
  return plot;
}

// A line through each second that has a value, broken where one has none.
template <typename ValueOf>
void trace_seconds(Plot& plot, const Detail& detail, std::string_view style, const ValueOf& value_of) {
  std::vector<Plot::Point> points;
  for (size_t i = 0; i < detail.seconds.size(); ++i) {
    const std::optional<double> value = value_of(detail.seconds[i]);
    if (value) points.push_back({static_cast<double>(i) + 0.5, *value});
    if (!points.empty() && (!value || i + 1 == detail.seconds.size()))
      plot.line(std::exchange(points, {}), style);
  }
}

// The percentage of frames in each step of delay.
std::vector<double> percent_by_step(const Delays& delays, Duration step) {
  std::vector<double> steps;
  for (size_t bin = 0; bin < delays.bins().size(); ++bin) {
    steps.resize(std::max<size_t>(bin, 1) * Delays::kBin / step + 1);
    steps.back() += 100 * static_cast<double>(delays.bins()[bin]) / static_cast<double>(delays.count());
  }
  return steps;
}

Chart delay_chart(const Record& record, const Detail& detail) {
  const Duration step = std::max<Duration>(record.scenario.deadline / 50, Delays::kBin);
  const std::vector<double> played = percent_by_step(detail.delays, step);
  const std::vector<double> shortest = percent_by_step(detail.shortest, step);
  double most = 0;
  for (const auto* series : {&played, &shortest}) {
    for (const double percent : *series) most = std::max(most, percent);
  }

  const double width = to_ms(step);
  Plot plot{Axis::up_to(to_ms(record.scenario.deadline), "delay, ms"), Axis::up_to(most, "% of frames")};
  for (double from = 0; const double percent : played) {
    plot.box({from + width / 12, 0}, {from + width * 11 / 12, percent}, "c0",
             fmt::format("{:g} to {:g} ms: {:.3f}%", from, from + width, percent));
    from += width;
  }
  std::vector<Plot::Point> outline;
  for (double from = 0; const double percent : shortest) {
    outline.insert(outline.end(), {{from, percent}, {from + width, percent}});
    from += width;
  }
  plot.line(outline, "c1");
  for (const auto& [share, label] : {std::pair{0.5, "p50"}, {0.99, "p99"}}) {
    const auto delay = detail.delays.quantile_ms(share);
    if (delay && *delay <= to_ms(record.scenario.deadline)) plot.rule(*delay, label, "undone");
  }
  plot.rule(to_ms(record.scenario.deadline), "deadline", "fault");
  return {"Delay",
          "Eligible video frames, from the source's application to the receiver's.",
          plot.svg(),
          {{"c0", "as played"}, {"c1", "the shortest path, which no design can beat"}}};
}

Chart on_time_chart(const Record& record, const Detail& detail) {
  Plot plot = plot_over_time(
      record,
      {"", 0, kMostNines, {{0, "0%"}, {1, "90%"}, {2, "99%"}, {3, "99.9%"}, {4, "99.99%"}, {5, "99.999%"}}});
  const auto trace = [&](std::string_view style, auto tally_of) {
    trace_seconds(plot, detail, style, [&](const Detail::Second& second) {
      const auto share = tally_of(second).share();
      return share ? std::optional{nines(*share)} : std::nullopt;
    });
  };
  trace("c2", [](const Detail::Second& second) { return second.speech; });
  trace("c1", [](const Detail::Second& second) { return second.video.scored; });
  trace("c0", [](const Detail::Second& second) { return second.video.eligible; });
  return {"On time",
          "Frames played, by the second in which they were sent. Each step up is ten times fewer misses. "
          "A red line is a fault, and a dotted one its end.",
          plot.svg(),
          {{"c0", "eligible video"}, {"c1", "all video"}, {"c2", "eligible speech"}}};
}

Chart region_chart(const Record& record, const Detail& detail) {
  const std::vector<std::string>& regions = record.scenario.network.regions;
  std::vector<std::vector<Tally>> tallies(regions.size(), std::vector<Tally>(regions.size()));
  for (const PairScore& pair : detail.pairs) {
    tallies[record.cast.peers[pair.source].region][record.cast.peers[pair.receiver].region] += pair.frames;
  }
  std::string grid = R"(<div class="scroll"><table class="heat"><tr><th></th>)";
  for (const std::string& region : regions)
    grid += fmt::format("<th><span>{}</span></th>", escape_markup(region));
  for (size_t from = 0; from < regions.size(); ++from) {
    if (std::ranges::all_of(tallies[from], [](Tally tally) { return tally.all == 0; })) continue;
    grid += fmt::format("<tr><th>{}</th>", escape_markup(regions[from]));
    for (const Tally tally : tallies[from]) {
      const double share = tally.share().value_or(0);
      // Red up to 95%, amber about 99%, green from 99.9%. Rounded down, so that 100 means all.
      const double hue = std::clamp((nines(share) - 1.3) * 75, 0.0, 150.0);
      grid += tally.all == 0 ? "<td></td>"
                             : fmt::format(R"(<td style="--hue:{:.0f}" title="{} of {} missed">{:g}</td>)",
                                           hue, tally.bad(), tally.all, std::floor(share * 1e4) / 100);
    }
  }
  return {"Between regions",
          "Per cent of video frames played, from the cameras in each row's region to the viewers in each "
          "column's.",
          grid + "</table></div>"};
}

Chart rate_chart(const Record& record, const Detail& detail) {
  double most = 0;
  for (const Camera& camera : record.cast.cameras) most = std::max(most, camera.rates.max.kbps());
  Plot plot = plot_over_time(record, Axis::up_to(most * 1.05, "kbit/s"));
  for (size_t camera = 0; camera < record.cast.cameras.size(); ++camera) {
    trace_seconds(plot, detail, "c0 faint",
                  [&](const Detail::Second& second) { return second.target_kbps[camera]; });
  }
  return {"Source rates", "One line for each camera: the rate at which it was told to encode.", plot.svg()};
}

Chart upload_chart(const Record& record, const Detail& detail) {
  std::vector<PeerIndex> order(record.peers.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](PeerIndex peer) { return record.cast.peers[peer].link.up; });

  const double most = std::ranges::max(detail.uploads, {}, &Detail::Upload::busiest_second).busiest_second;
  Plot plot{Axis::up_to(static_cast<double>(order.size()), "peers, from the lowest cap to the highest"),
            Axis::up_to(100 * std::max(most, 1.0), "% of cap")};
  for (double rank = 0.5; const PeerIndex peer : order) {
    const PeerSpec& spec = record.cast.peers[peer];
    const auto [mean, busiest] = detail.uploads[peer];
    const std::string tooltip = fmt::format("{}: {:.0f}% of {:.0f} kbit/s, and {:.0f}% in its busiest second",
                                            spec.name, 100 * mean, spec.link.up.kbps(), 100 * busiest);
    plot.dot({rank, 100 * busiest}, "grey faint", tooltip);
    plot.dot({rank++, 100 * mean}, colour(spec.group), tooltip);
  }
  Chart chart{"Upload against cap",
              "What each peer sent after warm-up, as a share of the upload that it allows.", plot.svg()};
  for (const Group& group : record.scenario.groups)
    chart.legend.push_back({colour(chart.legend.size()), group.name});
  chart.legend.push_back({"grey", "its busiest second"});
  return chart;
}

Chart bytes_chart(const Detail& detail) {
  const auto whole = static_cast<double>(std::max<uint64_t>(detail.offered_bytes, 1));
  std::string bars;
  const auto add = [&](std::string_view name, uint64_t count, std::string_view style) {
    const auto bytes = static_cast<double>(count);
    bars += fmt::format(R"(<span>{}</span><div><i class="{}" style="width:{:.2f}%"></i></div><b>{:.3f}</b>)",
                        name, style, std::min(100 * bytes / whole, 100.0),
                        bytes / static_cast<double>(std::max<uint64_t>(detail.useful_bytes, 1)));
  };
  add("frames played", detail.useful_bytes, "c2");
  add("all upload", detail.offered_bytes, "c1");
  for (const CounterField& field : kCounterFields) {
    if (!field.is_upload()) continue;
    const std::string_view kind = field.name.substr(field.name.find('_') + 1);
    add(kind.substr(0, kind.rfind('_')), detail.counters.*field.member, "c0");
  }
  return {"Where the bytes went",
          "For each byte of video played. Symbols are the frames themselves, parity is sent in case of loss, "
          "and repair on request. Routing and mesh are control traffic.",
          fmt::format(R"(<div class="bars">{}</div>)", bars),
          {{"c2", "counted at the receivers"},
           {"c1", "counted by the network"},
           {"c0", "by the nodes' own count"}}};
}

}  // namespace

std::vector<Chart> make_charts(const Record& record, const Detail& detail) {
  return {delay_chart(record, detail),  on_time_chart(record, detail), rate_chart(record, detail),
          upload_chart(record, detail), region_chart(record, detail),  bytes_chart(detail)};
}

}  // namespace tidemesh::lab
