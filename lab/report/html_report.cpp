#include "report/html_report.h"

#include "plot/plot.h"
#include "plot/style_sheet.h"
#include "report/charts.h"
#include "report/summary.h"

namespace tidemesh::lab {
namespace {

constexpr std::string_view kKey =
    "<p>A <b>pair</b> is one camera and one of its viewers. It is <b>served</b> if it played 98% of its "
    "frames "
    "on time, with the camera at full rate. A frame is <b>eligible</b> if the network had the capacity to "
    "bring it in time. The first seconds, shaded in the charts, are the <b>warm-up</b>, and are not "
    "scored.</p>";

std::string outcome(const Record& record, const Verdict& verdict) {
  std::string items;
  for (const auto* lines : {&record.remarks, &verdict.broken_promises, &verdict.missed_expectations}) {
    for (const std::string& line : *lines) items += fmt::format("<li>{}</li>", escape_markup(line));
  }
  const std::string_view style = verdict.exit_code() == 0          ? "c2"
                                 : verdict.broken_promises.empty() ? "c1"
                                                                   : "c3";
  return fmt::format(R"(<section class="outcome {}"><h2>{}</h2><ul>{}</ul></section>)", style,
                     describe_outcome(verdict), items);
}

std::string tiles(const Figures& figures) {
  std::string markup;
  const auto add = [&](std::string_view key, double scale, int decimals, std::string_view unit,
                       std::string_view meaning) {
    const auto value = figures[key];
    markup += fmt::format("<section><b>{}{}</b><p>{}</p></section>",
                          format_number(value ? std::optional{*value * scale} : value, decimals),
                          value ? unit : "", meaning);
  };
  add("served_pairs", 100, 2, "%", "of all pairs served");
  add("on_time", 100, 3, "%", "of eligible frames on time");
  add("delay_p50_ms", 1, 0, " ms", "median delay");
  add("delay_p99_ms", 1, 0, " ms", "delay that 99% of frames beat");
  add("rate_kbps", 1, 0, " kbit/s", "slowest camera's rate");
  add("upload_per_useful", 1, 2, "", "bytes sent for each byte played");
  return fmt::format(R"(<div class="tiles">{}</div>)", markup);
}

std::string card(const Chart& chart) {
  std::string legend;
  for (const auto& [style, meaning] : chart.legend) {
    legend += fmt::format(R"(<i class="{}"></i>{})", style, escape_markup(meaning));
  }
  return fmt::format(R"(<section><h2>{}</h2><p>{}</p>{}<p class="legend">{}</p></section>)", chart.title,
                     chart.note, chart.markup, legend);
}

std::string folded(const Table& table) {
  std::string rows = "<tr>";
  const auto cell = [&](std::string_view tag, size_t column, std::string_view text) {
    return fmt::format("<{0}{1}>{2}</{0}>", tag, table.is_text(column) ? R"( class="words")" : "",
                       escape_markup(text));
  };
  for (size_t column = 0; column < table.columns.size(); ++column)
    rows += cell("th", column, table.columns[column].key);
  for (size_t row = 0; row < table.rows.size(); ++row) {
    rows += "<tr>";
    for (size_t column = 0; column < table.columns.size(); ++column)
      rows += cell("td", column, table.text_of(row, column));
  }
  return fmt::format(R"(<details><summary>{}</summary><div class="scroll"><table>{}</table></div></details>)",
                     table.title, rows);
}

Table figures_table(const Verdict& verdict) {
  Table table{.title = "Every figure, for the whole run and for each expectation's window",
              .columns = {{"figure"}, {"whole run"}}};
  for (const Figures::Figure& figure : verdict.figures.list) {
    table.rows.push_back({std::string{figure.key}, format_figure(figure)});
  }
  for (const auto& [span, figures] : verdict.windows) {
    table.columns.push_back({fmt::format("{:g} to {:g} s", to_seconds(span.from), to_seconds(span.to))});
    for (size_t row = 0; row < figures.list.size(); ++row)
      table.rows[row].push_back(format_figure(figures.list[row]));
  }
  return table;
}

}  // namespace

std::string html_report(const Record& record, const Verdict& verdict, const std::vector<Table>& breakdowns) {
  std::string page = fmt::format(
      R"(<!doctype html><html lang="en"><meta charset="utf-8"><meta name="viewport" content="width=device-width">)"
      "<title>{0}: Tidemesh lab</title><style>{1}</style><body><h1>{0}</h1><p>{2}</p>\n",
      escape_markup(record.scenario.name), kStyleSheet, escape_markup(describe_run(record)));
  page += outcome(record, verdict) + tiles(verdict.figures) + std::string{kKey} + R"(<div class="charts">)";
  for (const Chart& chart : make_charts(record, verdict.detail)) page += card(chart) + '\n';
  page += "</div>" + folded(figures_table(verdict));
  for (const Table& table : breakdowns) page += folded(table) + '\n';
  return page + "</body></html>\n";
}

}  // namespace tidemesh::lab
