#include "minutes/minutes.h"

#include "minutes/document.h"

namespace tidemesh::minutes {

Result<Json> take(const std::filesystem::path& api_socket, const std::string& day,
                  const std::string& language, For whom) {
  if (!day.empty() && !parse_day(day)) return fail("that is no day; write it as 2026-09-30");
  if (language != "en" && language != "es") return fail("the minutes come in the languages en and es");
  return read_rows(api_socket).and_then([&](Rows rows) -> Result<Json> {
    if (whom == For::guest)
      std::erase_if(rows.messages, [](const Json& each) { return each.contains("room"); });
    const Sitting sitting = choose_sitting(std::move(rows), parse_day(day));
    Json answer = verdict_on(sitting);
    // Without proof, no rows do not show that nothing happened.
    if (sitting.is_empty() && answer["verdict"] == "whole")
      return fail("the meeting held no call on {}", to_text(sitting.day));
    answer["day"] = to_text(sitting.day);
    answer["html"] = render(sitting, language == "es" ? Language::es : Language::en);
    return answer;
  });
}

}  // namespace tidemesh::minutes
