#include "captions/subtitles.h"

#include <fmt/format.h>

namespace tidemesh::captions {
namespace {

// Fourteen letters a second is about as fast as people speak, and slower than they read.
constexpr Duration kPerLetter = 70ms;
constexpr Duration kShortestCue = 1500ms;
// An MP4 shows one cue at a time, so the next waits until a quick reader is through. But not for longer than
// the second of these, or a pasted page would put off all that follows.
constexpr Duration kLeastPerLetter = 40ms;
constexpr Duration kMostPutOff = 30s;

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

void Subtitles::add(Duration earliest, Duration latest, const api::CaptionNews& news) {
  const Duration now = std::clamp<Duration>(news.now * 1ms - start_date_, earliest, latest);
  start_date_ = news.now * 1ms - now;
  order_ = news.order;
  for (const api::CaptionLine& line : news.lines) {
    // A correction stays where the line was.
    const Cue cue{now - std::max<int64_t>(news.now - line.time, 0) * 1ms, line};
    cues_.try_emplace(line.id(), cue).first->second.line = line;
  }
}

std::string Subtitles::text(bool is_last) const {
  const auto letters = [](const Cue& cue) {
    return std::ranges::count_if(cue.line.text, [](char byte) { return (byte & 0xc0) != 0x80; });
  };
  const auto end_of = [&](const Cue& cue) {
    return cue.start + std::max<Duration>(kShortestCue, letters(cue) * kPerLetter);
  };
  std::vector<Cue> shown;
  for (const auto& [id, cue] : cues_) {
    const auto captioner = captioners_.find(cue.line.order);
    if (captioner != captioners_.end() && hidden_.contains(captioner->second)) continue;
    const bool counts = cue.line.done || (is_last && cue.line.order == order_);
    if (counts && letters(cue) > 0 && end_of(cue) > 0s) shown.push_back(cue);
  }
  if (shown.empty()) return "";
  std::ranges::stable_sort(shown, {}, &Cue::start);
  Duration free_at{};
  for (Cue& cue : shown) {
    cue.start = std::clamp(free_at, cue.start, cue.start + kMostPutOff);
    free_at = cue.start + letters(cue) * kLeastPerLetter;
  }
  std::string text = "WEBVTT\n";
  for (size_t at = 0; at < shown.size(); ++at) {
    const Cue& cue = shown[at];
    const Duration next = at + 1 < shown.size() ? shown[at + 1].start : end_of(cue);
    text += fmt::format("\n{} --> {}\n{}\n", cue_time(cue.start),
                        cue_time(std::clamp<Duration>(next, cue.start + 1ms, end_of(cue))),
                        cue_text(cue.line.with_speaker()));
  }
  return text;
}

}  // namespace tidemesh::captions
