#pragma once

#include <algorithm>
#include <vector>

#include "meeting/fields.h"
#include "meeting/kinds.h"

// The entries of a vote. docs/votes.md gives the rules.
namespace tidemesh::meeting {

// A chair's order. Its basis names the terms of those who chair.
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

// Some of the ballots that a close names. The first page is part of the close, and the rest lie in the
// history.
struct TallyPage {
  static constexpr uint8_t kKind = 59;
  static constexpr Section kSection = Section::visits;

  static constexpr uint64_t kUnnamed = 0;
  static constexpr uint64_t kStruck = 1;
  static constexpr uint64_t kCounted = 2;
  // Counted too. It takes four bytes, and need only tell one voter's certificates apart.
  static uint64_t vouched_by(EntryId certificate) { return kCounted + 1 + (certificate >> 37); }

  struct Mark {
    uint64_t value = kUnnamed;

    bool operator==(const Mark&) const = default;
    static void fields(auto& code, auto& m) { code(m.value); }
  };
  struct Row {
    EntryId batch = 0;
    std::vector<Mark> marks{};  // of its ballots, as far as the last that is named

    static void fields(auto& code, auto& m) { code(Fixed{m.batch}, m.marks); }
  };
  EntryId next = 0;         // the page with the batches of higher ids, if any
  std::vector<Row> rows{};  // by their batches' ids

  static uint64_t slot() { return 0; }
  bool in_range() const { return std::ranges::is_sorted(rows, {}, &Row::batch); }
  static void fields(auto& code, auto& m) { code(Fixed{m.next}, m.rows); }
};

// The nodes from which a chair had no word as it closed a vote.
struct OutOfReach {
  static constexpr size_t kMostNamed = 3;

  uint64_t nodes = 0;
  std::vector<std::string> names{};

  bool operator==(const OutOfReach&) const = default;
  static void fields(auto& code, auto& m) { code(m.nodes, m.names); }
};

// A chair's count, and the ballots by which every node checks it.
struct Outcome {
  struct Number {
    uint64_t value = 0;

    bool operator==(const Number&) const = default;
    static void fields(auto& code, auto& m) { code(m.value); }
  };
  std::vector<Number> counts{};
  uint64_t struck = 0;
  OutOfReach out_of_reach{};
  TallyPage first{};

  bool in_range() const {
    const auto is_small = [](uint64_t number) { return number <= UINT32_MAX; };
    return std::ranges::all_of(counts, is_small, &Number::value) && is_small(struck) &&
           is_small(out_of_reach.nodes) && std::ranges::all_of(out_of_reach.names, is_label) &&
           first.in_range();
  }
  static void fields(auto& code, auto& m) { code(m.counts, m.struck, m.out_of_reach, m.first); }
};

// A chair's order.
struct VoteClosed {
  static constexpr uint8_t kKind = 35;
  static constexpr Section kSection = Section::orders;

  EntryId question = 0;
  // State folders hold closes with no outcome, which go by these two. This version reads them in no other.
  Date until = 0;       // ballots that were taken by then count
  uint64_t voters = 0;  // whose ballots that chair had
  std::optional<Outcome> outcome{};

  static uint64_t slot() { return 0; }
  bool in_range() const { return until <= kLatestDate && (!outcome || outcome->in_range()); }
  static void fields(auto& code, auto& m) { code(Fixed{m.question}, m.until, m.voters, m.outcome); }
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
  static constexpr size_t kMost = 10;  // fit one letter, with short names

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
  std::optional<std::vector<std::string>> names{};  // that their voters gave at the time

  static uint64_t slot() { return 0; }
  bool in_range() const {
    return taken <= kLatestDate && cast.size() <= kMost &&
           (!names || (names->size() == cast.size() && std::ranges::all_of(*names, is_label))) &&
           std::ranges::all_of(cast, [](const Cast& each) { return each.revision <= kLatestStamp; });
  }
  static void fields(auto& code, auto& m) { code(Fixed{m.question}, m.taken, m.cast, m.names); }
};

}  // namespace tidemesh::meeting
