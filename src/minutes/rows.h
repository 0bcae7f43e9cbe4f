#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>

#include "base/result.h"
#include "base/time.h"
#include "client/captions.h"

// The minutes: one day of the record, as a document. They are made only of what the local API gives to any
// client, so they can show nothing that the separate reads would not.
namespace tidemesh::minutes {

using Json = nlohmann::json;
using Date = int64_t;  // milliseconds since 1970

// A row of the attendance.
struct Visit {
  std::string name;  // with the apostrophe that keeps a spreadsheet from running it
  std::string id;
  bool vouched = false;
  Date arrived = 0;
  std::optional<Date> left{};
  std::string end{};  // the column of that name
  bool admitted = true;

  bool goes_on() const { return end.empty(); }
};

// Messages, votes and verdicts are as docs/api.md has them.
struct Rows {
  std::string title;
  Date asked_at = 0;  // by the members' date, as the rows are
  std::vector<Visit> visits{};
  std::vector<Json> messages{};  // in their order
  std::vector<Json> votes{};
  std::vector<api::CaptionLine> captions{};
  std::vector<Json> verdicts{};  // one for each of those
};

// Of all the meeting's days. It asks for the four parts at once, and each may wait 10 s for its verdict.
Result<Rows> read_rows(const std::filesystem::path& api_socket);

Result<std::vector<Visit>> parse_attendance(std::string_view csv);

}  // namespace tidemesh::minutes
