#pragma once

#include <nlohmann/json.hpp>

// The JSON of a `captions` notice. docs/captions.md says what it means.
namespace tidemesh::api {

// Captions that are further apart belong to different calls.
inline constexpr int64_t kBetweenCallsMs = 3'600'000;

struct CaptionLine {
  using Id = std::pair<std::string, uint64_t>;

  std::string order;
  uint64_t line = 0;
  int64_t time = 0;
  std::string speaker;
  std::string text;
  bool done = true;

  // The same in all of its versions.
  Id id() const { return {order, line}; }
  std::pair<int64_t, uint64_t> place() const { return {time, line}; }
  std::string with_speaker() const { return speaker.empty() ? text : speaker + ": " + text; }
};
// These names are in users' files too.
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CaptionLine, order, line, time, speaker, text, done)

struct CaptionNews {
  int64_t now = 0;
  std::string order;
  std::vector<CaptionLine> lines{};
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CaptionNews, now, order, lines)

}  // namespace tidemesh::api
