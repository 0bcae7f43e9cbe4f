#include "captions/subtitles.h"

#include <fmt/format.h>

namespace tidemesh::captions {
namespace {

// A long utterance is captioned after a short one that began later.
constexpr Duration kOvertakenWithin = 15s;
constexpr Duration kAbandonedAfter = 30s;
// Fourteen letters a second is about as fast as people speak, and slower than they read.
constexpr Duration kPerLetter = 70ms;
constexpr Duration kShortestCue = 1500ms;

std::string cue_time(Duration at) {
  return fmt::format("{:02}:{:02}:{:02}.{:03}", at / 1h, at % 1h / 1min, at % 1min / 1s, at % 1s / 1ms);
}

std::string cue_text(const std::string& text) {
  std::string escaped;
  for (const char letter : text) {
    switch (letter) {
      case '&':
        escaped += "&amp;";
        break;
      case '<':
        escaped += "&lt;";
        break;
      case '>':
        escaped += "&gt;";
        break;
      default:
        escaped += letter;
    }
  }
  return escaped;
}

}  // namespace

void Subtitles::add(Duration now, const api::CaptionNews& news) {
  for (const api::CaptionLine& line : news.lines) {
    if (written_.contains(line.id())) continue;
    std::erase_if(waiting_, [&](const Cue& cue) { return cue.line.id() == line.id(); });
    waiting_.push_back({now - std::max<int64_t>(news.now - line.time, 0) * 1ms, now, line});
  }
  std::ranges::stable_sort(waiting_, {}, &Cue::start);
}

std::string Subtitles::take(Duration now, bool all) {
  const auto is_settled = [&](const Cue& cue) {
    return all ||
           (cue.line.done ? now >= cue.start + kOvertakenWithin : now >= cue.changed_at + kAbandonedAfter);
  };
  std::string cues;
  for (; !waiting_.empty() && is_settled(waiting_.front()); waiting_.erase(waiting_.begin())) {
    const Cue& cue = waiting_.front();
    written_.insert(cue.line.id());
    const auto letters =
        std::ranges::count_if(cue.line.text, [](char byte) { return (byte & 0xc0) != 0x80; });
    const Duration length = std::max<Duration>(kShortestCue, letters * kPerLetter);
    if (letters == 0 || cue.start + length <= 0s) continue;
    last_start_ = std::max(last_start_, cue.start);
    cues += fmt::format("\n{} --> {}\n{}\n", cue_time(last_start_), cue_time(last_start_ + length),
                        cue_text(cue.line.with_speaker()));
  }
  return cues;
}

}  // namespace tidemesh::captions
