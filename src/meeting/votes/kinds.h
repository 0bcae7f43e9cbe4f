#pragma once

#include <algorithm>
#include <vector>

#include "meeting/fields.h"
#include "meeting/kinds.h"

// The entries of a vote. docs/votes.md gives the rules.
namespace tidemesh::meeting {

// A chair's order.
struct Question {
  static constexpr uint8_t kKind = 34;
  static constexpr Section kSection = Section::orders;
  // With the longest choices, it then fits one letter.
  static constexpr size_t kMostBytes = 300;
  static constexpr size_t kMostChoices = 8;

  std::string text;
  std::vector<std::string> choices;

  static uint64_t slot() { return 0; }
  bool in_range() const {
    return text.size() <= kMostBytes && is_plain_text(text) && choices.size() >= 2 &&
           choices.size() <= kMostChoices && std::ranges::all_of(choices, is_label);
  }
  static void fields(auto& code, auto& m) { code(m.text, m.choices); }
};

// A chair's order.
struct VoteClosed {
  static constexpr uint8_t kKind = 35;
  static constexpr Section kSection = Section::orders;

  EntryId question = 0;
  Date until = 0;       // ballots that were taken by then count
  uint64_t voters = 0;  // whose ballots that chair had

  static uint64_t slot() { return 0; }
  bool in_range() const { return until <= kLatestDate; }
  static void fields(auto& code, auto& m) { code(Fixed{m.question}, m.until, m.voters); }
};

// What a voter signs, with the stamp zero. It counts only as part of some node's Ballots.
struct Ballot {
  static constexpr uint8_t kKind = 55;
  static constexpr Section kSection = Section::visits;

  EntryId question = 0;
  uint64_t revision = 0;  // of one voter's, the highest counts
  uint8_t choice = 0;

  static uint64_t slot() { return 0; }
  bool in_range() const { return revision <= kLatestStamp; }
  static void fields(auto& code, auto& m) { code(Fixed{m.question}, m.revision, m.choice); }
};

// The ballots that a node has taken from its user and its guests.
struct Ballots {
  static constexpr uint8_t kKind = 56;
  static constexpr Section kSection = Section::visits;
  static constexpr size_t kMost = 10;  // fit one letter

  struct Cast {
    PeerId voter;
    uint64_t revision = 0;
    uint8_t choice = 0;
    Signature signature{};

    static void fields(auto& code, auto& m) { code(m.voter, m.revision, m.choice, m.signature); }
  };
  EntryId question = 0;
  Date taken = 0;  // the last of them was
  std::vector<Cast> cast{};

  static uint64_t slot() { return 0; }
  bool in_range() const {
    return taken <= kLatestDate && cast.size() <= kMost &&
           std::ranges::all_of(cast, [](const Cast& each) { return each.revision <= kLatestStamp; });
  }
  static void fields(auto& code, auto& m) { code(Fixed{m.question}, m.taken, m.cast); }
};

}  // namespace tidemesh::meeting
