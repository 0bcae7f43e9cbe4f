#pragma once

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <sstream>

#include "daemon/process.h"

// The calls in old_folders, which store_test.cpp describes.
namespace tidemesh {

inline std::filesystem::path old_call(const std::string& version) {
  return std::filesystem::path{TIDEMESH_SOURCE_DIR} / "tests/daemon/old_folders" / version;
}

inline std::vector<std::string> lines_of(const std::string& text) {
  std::vector<std::string> lines;
  std::istringstream in{text};
  for (std::string line; std::getline(in, line);) lines.push_back(line);
  return lines;
}

inline std::string output_of(const std::string& command, const std::string& state) {
  return run(fmt::format("tidemesh {} --state {}", command, state)).out;
}

// The node that runs on `state` gives all that the version which wrote `call` gave, and perhaps more.
inline void expect_record_of(const std::filesystem::path& call, const std::string& state) {
  using Json = nlohmann::json;
  const auto expect_rows = [&](const char* file, const char* command, const std::vector<const char*>& keys) {
    const auto rows_in = [&](const std::string& text) {
      std::vector<std::string> rows;
      for (const std::string& line : lines_of(text)) {
        for (const Json& each : Json::parse(line.starts_with('[') ? line : "[" + line + "]")) {
          std::string& row = rows.emplace_back();
          for (const char* key : keys) row += each.value(key, Json{}).dump();
        }
      }
      return rows;
    };
    if (!exists(call / file)) return;
    EXPECT_THAT(rows_in(output_of(command, state)), testing::IsSupersetOf(rows_in(read_file(call / file))));
  };
  expect_rows("show.json", "chair show --json",
              {"title", "chair", "organiser", "door", "all_muted", "removed"});
  expect_rows("chat.jsonl", "chat --saved --json", {"id", "from", "name", "time", "text", "file"});
  expect_rows("votes.jsonl", "vote --json", {"id", "question", "choices", "counts"});
  expect_rows("transcript.json", "transcript --all --json", {"line", "time", "speaker", "text"});
  std::vector<std::string> visits = lines_of(read_file(call / "attendance.csv"));
  visits.pop_back();  // of the run that printed them
  const std::string attendance = output_of("attendance", state);
  for (const std::string& visit : visits) EXPECT_THAT(attendance, testing::HasSubstr(visit));
  if (!exists(call / "map.txt")) return;
  const ScratchFolder downloads;
  output_of("file get map.txt --to " + downloads / "", state);
  EXPECT_EQ(read_file(downloads / "map.txt"), read_file(call / "map.txt"));
}

}  // namespace tidemesh
