#pragma once

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/time.h"

// The JSON of a `captions` notice. docs/captions.md says what it means.
namespace tidemesh::api {

struct CaptionLine {
  using Id = std::pair<std::string, uint64_t>;

  std::string order;
  uint64_t line = 0;
  int64_t time = 0;
  std::string speaker;
  std::string text;
  bool done = true;
  bool after_gap = false;  // the line before it is not here
  bool in_doubt = false;   // no order that stands named its author then

  // The same in all of its versions.
  Id id() const { return {order, line}; }
  std::string with_speaker() const { return speaker.empty() ? text : speaker + ": " + text; }
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CaptionLine, order, line, time, speaker, text, done, after_gap, in_doubt)

// The text of a line that stands for speech which was not written down: "[…]", or "[… 12 s]".
inline constexpr std::string_view kGapMarkBegins = "[…";
inline std::string caption_mark(Duration length, std::string_view begins = kGapMarkBegins) {
  if (length == 0s) return fmt::format("{}]", begins);
  return fmt::format("{} {} s]", begins, std::chrono::ceil<std::chrono::seconds>(length).count());
}

struct CaptionNews {
  int64_t now = 0;
  std::string order;
  std::vector<CaptionLine> lines{};
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CaptionNews, now, order, lines)

struct TranscriptPart {
  size_t from = 0;  // how many lines come before these
  bool last = false;
  bool complete = false;
  std::vector<CaptionLine> lines{};
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TranscriptPart, from, last, complete, lines)

}  // namespace tidemesh::api
