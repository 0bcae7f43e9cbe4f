#include "minutes/document.h"

#include <fmt/chrono.h>

#include <ranges>

#include "base/text.h"
#include "plot/plot.h"

namespace tidemesh::minutes {
namespace {

constexpr std::string_view kHead = R"(<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'">
<style>
body { font: 11pt/1.4 system-ui, sans-serif; max-width: 50em; margin: auto; padding: 1em; color: #111; background: #fff }
h1, h3, p, li, td:first-child { overflow-wrap: anywhere }
h2, h3 { break-after: avoid }
table { border-collapse: collapse; width: 100% }
th, td { text-align: start; vertical-align: top; padding: .2em .3em; border-bottom: 1px solid #bbb }
tr, li { break-inside: avoid }
ul { list-style: none; padding: 0 }
li { margin: .3em 0; white-space: pre-wrap }
small, time { color: #555 }
#verdict { border: 2px solid #276738; padding: .5em }
#verdict.lacking { border: 4px double #a11 }
@media (max-width: 30em) { table { font-size: 9pt } }
</style>)";

// The Spanish is a model's, as on the page: docs/languages.md has its terms.
class Document {
 public:
  Document(const Sitting& sitting, Language language)
      : sitting_(sitting), rows_(sitting.rows), language_(language) {}

  std::string write() && {
    const std::string title =
        rows_.title.empty() ? in("Tidemesh meeting", "Reunión de Tidemesh") : rows_.title;
    const std::string heading = fmt::format("{} {}", in("Minutes of", "Acta del"), to_text(sitting_.day));
    add("<!doctype html>\n<html lang=\"{}\">\n{}\n<title>{}: {}</title>\n<main>\n<h1>{}: {}</h1>\n",
        in("en", "es"), kHead, heading, escape_markup(printable(title)), heading, users(title));
    add(in("<p>From {} to {}. Times are {}.</p>\n", "<p>De {} a {}. Las horas son {}.</p>\n"),
        clock(sitting_.from), clock(sitting_.to), zone_at(sitting_.from));
    add_verdict();
    add_attendance();
    add_votes();
    add_chat();
    add_transcript();
    return std::move(html_) + "</main>\n</html>\n";
  }

 private:
  const char* in(const char* english, const char* spanish) const {
    return language_ == Language::es ? spanish : english;
  }
  void add(std::string_view format, const auto&... values) {
    html_ += fmt::format(fmt::runtime(format), values...);
  }

  // A later line is marked, so that it passes neither for another's message nor for a formula.
  static std::string users(std::string_view text) {
    std::string html;
    for (size_t from = 0, end = 0; end != text.npos; from = end + 1) {
      end = text.find('\n', from);
      std::string line{text.substr(from, end - from)};
      std::ranges::replace(line, '\t', ' ');
      html += fmt::format("{}<bdi>{}</bdi>", from == 0 ? "" : "<br>↳ ", escape_markup(printable(line)));
    }
    return html;
  }
  static std::string aside(std::string_view words) { return fmt::format(" <small>({})</small>", words); }
  static std::string in_full(Date date) {
    return fmt::format("{:%F %T} {}", local_time(date), zone_at(date));
  }
  std::string clock(Date date) const {
    const std::string day = day_of(date) == sitting_.day ? "" : to_text(day_of(date)) + " ";
    return fmt::format("<time>{}{:%R}</time>", day, local_time(date));
  }
  static std::string length(Date ms) {
    const Date seconds = ms / 1000;
    return fmt::format("{}:{:02}:{:02}", seconds / 3600, seconds / 60 % 60, seconds % 60);
  }

  void begin_section(const char* name, bool is_empty) {
    add("<h2>{}</h2>\n", name);
    if (is_empty) add("<p>{}</p>\n", in("None.", "No hay."));
  }

  void add_verdict() {
    const Json verdict = verdict_on(sitting_);
    const bool is_whole = verdict["verdict"] == "whole";
    add("<p id=\"verdict\" class=\"{}\">", is_whole ? "whole" : "lacking");
    if (is_whole) {
      add(in("<b>Whole.</b> These minutes hold all that the meeting had saved of this day up to {}.",
             "<b>Completa.</b> Esta acta contiene todo lo que la reunión había guardado de este día hasta "
             "{}."),
          in_full(verdict["proved_until"]));
    } else if (verdict["verdict"] == "but_for_silent") {
      add(in("<b>Not proved whole.</b> This is all that was within reach at {}. Others may have more.",
             "<b>No consta que esté completa.</b> Es todo lo que estaba al alcance el {}. Puede haber más."),
          in_full(rows_.asked_at));
    } else {
      add(in("<b>Incomplete.</b> This was only a part of the record at {}.",
             "<b>Incompleta.</b> Era solo una parte del registro el {}."),
          in_full(rows_.asked_at));
    }
    if (verdict.contains("covers"))
      add(in(" They cover only the calls that their maker was in.",
             " Abarca solo las llamadas en las que estuvo quien la descargó."));
    if (verdict.contains("why")) add(" <small lang=\"en\">({})</small>", users(verdict.value("why", "")));
    add("</p>\n");
  }

  void add_attendance() {
    begin_section(in("Attendance", "Asistencia"), sitting_.totals.empty());
    if (sitting_.totals.empty()) return;
    Date sum = 0;
    for (const Total& total : sitting_.totals) sum += total.length;
    add(in("<p>People: {}. Their time in all: {}.</p>\n", "<p>Personas: {}. Su tiempo en total: {}.</p>\n"),
        sitting_.totals.size(), length(sum));
    add("<table>\n<thead><tr><th>{}<th>{}<th>{}<th>{}<th>{}</thead>\n", in("Name", "Nombre"),
        in("Came", "Llegó"), in("Left", "Salió"), in("Visits", "Visitas"), in("Total", "Total"));
    for (const Total& total : sitting_.totals) {
      add("<tr><td>{}{} <small>{}</small>", users(total.names.front()), total.vouched ? " ✓" : "",
          users(total.id.substr(0, 8)));
      for (const std::string& name : total.names | std::views::drop(1))
        html_ += aside(in("also as ", "también como ") + users(name));
      if (total.was_kept_out) html_ += aside(in("in against an order", "entró pese a una orden"));
      add("<td>{}<td>{}<td>{}<td>{}{}\n", clock(total.first),
          total.is_still_in ? in("still in", "sigue") : clock(total.last), total.visits,
          total.is_rough        ? "≈ "
          : total.may_be_longer ? "≥ "
                                : "",
          length(total.length));
    }
    add("</table>\n<p><small>{}</small></p>\n",
        in("Totals are hours, minutes and seconds. ✓: a chair has vouched for the name; any other is only "
           "claimed. ≈: a visit has no exact times. ≥: nobody saw a visit end.",
           "Los totales son horas, minutos y segundos. ✓: un moderador verificó el nombre; los demás son "
           "solo "
           "declarados. ≈: una visita no tiene horas exactas. ≥: nadie vio terminar una visita."));
  }

  void add_votes() {
    begin_section(in("Votes", "Votaciones"), rows_.votes.empty());
    for (const Json& vote : rows_.votes) {
      add("<h3>{} {}</h3>\n<ul>\n", clock(vote["asked"]), users(vote.value("question", "")));
      for (size_t place = 0; place < vote["choices"].size(); ++place)
        add("<li><b>{}</b> · {}</li>\n", vote["counts"][place].get<size_t>(),
            users(vote["choices"][place].get<std::string>()));
      add("</ul>\n<p>");
      if (vote.contains("closed")) add(in("Closed at {}.", "Cerrada a las {}."), clock(vote["closed"]));
      if (!vote.contains("closed"))
        add(in("Still open, so this is no result.", "Sigue abierta: no es un resultado."));
      add_doubts_on(vote);
      add("</p>\n");
    }
  }

  void add_doubts_on(const Json& vote) {
    const auto count = [&](const char* key, const char* words) {
      if (vote.contains(key)) add(" {}: {}.", words, vote[key].get<size_t>());
    };
    count("since_close", in("Still on their way at the close", "Aún en camino al cierre"));
    count("struck", in("Left out because of a removal", "Excluidos por una expulsión"));
    count("late", in("Too late, and not counted", "Tardíos y no contados"));
    if (vote.contains("out_of_reach")) {
      add(in(" Closed with no majority of the keepers. Out of reach: {}",
             " Cerrada sin mayoría de quienes guardan el registro. Fuera de alcance: {}"),
          vote["out_of_reach"]["nodes"].get<size_t>());
      for (const Json& name : vote["out_of_reach"]["names"]) html_ += aside(users(name.get<std::string>()));
      add(".");
    }
    for (const std::vector<size_t>& counts : vote.value("disputed", std::vector<std::vector<size_t>>{}))
      add(in(" Disputed: it was also closed at {}.", " En disputa: también se cerró con {}."),
          fmt::to_string(fmt::join(counts, " / ")));
    if (vote.contains("void"))
      add(in(" Disputed: its chair was dismissed by an organiser who had not heard of it.",
             " En disputa: quien organiza destituyó a su moderador sin saber de ella."));
    if (vote.contains("unchecked"))
      add(in(" This is the chair's count, which could not be checked.",
             " Es el recuento del moderador, que no se pudo comprobar."));
  }

  void add_chat() {
    begin_section("Chat", rows_.messages.empty());
    add("<ul>\n");
    for (const Json& message : rows_.messages) {
      add("<li>{} <b>{}</b>{} <small>{:.8}</small>", clock(message["time"]), users(message.value("name", "")),
          message.value("vouched", false) ? " ✓" : "", escape_markup(message.value("from", "")));
      if (message.contains("room")) html_ += aside(in("in room ", "en la sala ") + message["room"].dump());
      if (message.contains("removed")) html_ += aside(in("removed", "con expulsión"));
      if (message.contains("file")) html_ += aside(in("a file", "un archivo"));
      if (message["state"] == "sending") html_ += aside(in("pending", "pendiente"));
      add(": {}</li>\n", users(message.value("text", "")));
    }
    add("</ul>\n");
  }

  void add_transcript() {
    begin_section(in("Transcript", "Transcripción"), rows_.captions.empty());
    add("<ul>\n");
    for (const api::CaptionLine& line : rows_.captions) {
      if (line.after_gap)
        add("<li><b>[{}]</b></li>\n", in("Some lines are missing here.", "Aquí faltan líneas."));
      if (line.text.empty()) continue;
      add("<li>{}", clock(line.time));
      if (line.in_doubt)
        html_ += aside(in("perhaps not by the captioner", "quizá no sea de quien subtitula"));
      if (!line.speaker.empty()) add(" <b>{}</b>:", users(line.speaker));
      add(" {}</li>\n", users(line.text));
    }
    add("</ul>\n");
  }

  const Sitting& sitting_;
  const Rows& rows_;
  Language language_;
  std::string html_;
};

}  // namespace

std::string render(const Sitting& sitting, Language language) { return Document{sitting, language}.write(); }

}  // namespace tidemesh::minutes
