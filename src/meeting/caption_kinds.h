#pragma once

#include "meeting/order_kinds.h"

// The entries that say who writes captions, and what they have written.
namespace tidemesh::meeting {

// Signed by a chair. With kEverybody, nobody does.
struct Captioner : Lasting<60, Section::orders> {
  PeerId who;

  bool in_range() const { return true; }
  static void fields(auto& code, auto& m) { code(m.who); }
};

struct CaptionText {
  static constexpr size_t kMostBytes = 400;

  EntryId order = 0;  // that names its author
  uint64_t line = 0;
  Date time = 0;  // when it began to be said
  std::string speaker;
  std::string text;

  bool in_range() const {
    return line <= kLatestStamp && time <= kLatestDate && is_label(speaker) && text.size() <= kMostBytes &&
           is_plain_text(text);
  }
};

// The line that is being written. Each version takes the place of the last.
struct CaptionDraft : CaptionText {
  static constexpr uint8_t kKind = 61;
  static constexpr Section kSection = Section::signals;

  static uint64_t slot() { return 1; }
  static void fields(auto& code, auto& m) { code(Fixed{m.order}, m.line, m.time, m.speaker, m.text); }
};

// A finished line. Its entry's stamp is its date, and of two with one number the later counts.
struct Caption : CaptionText {
  static constexpr uint8_t kKind = 62;
  static constexpr Section kSection = Section::captions;

  uint64_t after = 0;  // the number of the line before it, if any, so that every gap shows
  // If a speech engine was listening at its author's node. A line with no text marks where it began or ended.
  struct Engine {
    RunTag run{};
    bool goes_on = true;

    auto operator<=>(const Engine&) const = default;
    static void fields(auto& code, auto& m) { code(m.run, m.goes_on); }
  };
  std::optional<Engine> engine{};

  static uint64_t slot() { return 0; }
  static void fields(auto& code, auto& m) {
    code(Fixed{m.order}, m.line, m.time, m.speaker, m.text, m.after, m.engine);
  }
};

}  // namespace tidemesh::meeting
