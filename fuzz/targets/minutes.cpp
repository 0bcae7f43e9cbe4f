// From an attendance, with any names and dates, to the document.

#include "minutes/document.h"
#include "target.h"

namespace tidemesh::fuzz {

void run(ByteView input) {
  using namespace minutes;
  const std::string text{as_text(input)};
  const Rows rows{.title = text,
                  .asked_at = 1'790'600'000'000,
                  .visits = parse_attendance(text).value_or(std::vector<Visit>{}),
                  .verdicts = std::vector(1, Json{{"verdict", "whole"}})};
  const Sitting sitting = choose_sitting(rows, parse_day(text.substr(0, 10)));
  for (const Total& total : sitting.totals) TM_CHECK(total.length <= sitting.to - sitting.from);
  TM_CHECK(render(sitting, Language::es).find("<script") == text.npos);
}

std::vector<Bytes> seeds() {
  const std::string rows =
      "\n\"<script>\"\",\",0a,yes,2026-09-28T23:00:00Z,2026-09-29T01:00:00Z,left,yes"
      "\n\"Ben\",0b,no,2026-09-28T09:00:00Z,,,no\n\"Cy\",0b,no,2026-09-20T09:00:00Z,,unknown,yes\n";
  return {as_bytes("name" + rows), as_bytes("2026-09-28" + rows)};
}

}  // namespace tidemesh::fuzz
