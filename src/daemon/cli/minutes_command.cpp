#include "daemon/cli/minutes_command.h"

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "daemon/cli/verdicts.h"
#include "minutes/calendar.h"
#include "minutes/minutes.h"

namespace tidemesh {

void add_minutes_command(const AddCommand& add, NodePaths paths) {
  struct Flags {
    std::string day;
    std::string language = "en";
  };
  const auto flags = std::make_shared<Flags>();
  CLI::App& command =
      add(nullptr, "minutes", "Print a day's attendance, votes, chat and transcript, as one HTML file",
          [flags, paths] {
            return minutes::take(paths.socket, flags->day, flags->language)
                .and_then([](const nlohmann::json& answer) {
                  fmt::print("{}", answer["html"].get_ref<const std::string&>());
                  return conclude_by(answer, "record");
                });
          });
  command.add_option("--day", flags->day, "Default: that of the latest call")
      ->type_name("YYYY-MM-DD")
      ->check([](const std::string& day) { return minutes::parse_day(day) ? "" : "write it as 2026-09-30"; });
  command.add_option("--language", flags->language, "en (default) or es")
      ->type_name("CODE")
      ->transform(CLI::IsMember({"en", "es"}, CLI::ignore_case).description(""));
  command.footer("Example: tidemesh minutes >minutes.html");
}

}  // namespace tidemesh
