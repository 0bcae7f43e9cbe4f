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

// One line, as far as it has been written. Each version takes the place of the last, and each line that of a
// much earlier one, so the log does not grow with the length of a call.
struct Caption {
  static constexpr uint8_t kKind = 61;
  static constexpr Section kSection = Section::signals;
  // About five minutes of speech, which is all that a newcomer has to fetch.
  static constexpr uint64_t kLinesKept = 64;
  static constexpr size_t kMostBytes = 400;

  EntryId order = 0;  // that names its author
  uint64_t line = 0;
  Date time = 0;  // when it began to be said
  bool done = true;
  std::string speaker;
  std::string text;

  uint64_t slot() const { return line % kLinesKept + 1; }
  bool in_range() const {
    return line <= kLatestStamp && time <= kLatestDate && is_label(speaker) && text.size() <= kMostBytes &&
           is_plain_text(text);
  }
  static void fields(auto& code, auto& m) { code(Fixed{m.order}, m.line, m.time, m.done, m.speaker, m.text); }
};

}  // namespace tidemesh::meeting
