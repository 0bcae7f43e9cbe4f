#pragma once

#include "meeting/history/archive.h"

// What nodes say to keep their archives the same. The entries themselves go as Pushed or Fetched.
namespace tidemesh::meeting {

inline constexpr size_t kMostIdsOfAPart = 64;

// A part of one section of an archive.
struct Part {
  Section section = Section::chat;
  Position first{};
  Position end = kBeyondAll;

  auto operator<=>(const Part&) const = default;
  static void fields(auto& code, auto& m) {
    code(m.section, m.first.first, Fixed{m.first.second}, m.end.first, Fixed{m.end.second});
    code.require(is_history(m.section) && m.first < m.end);
  }
};

// What did you have in that part, at that snapshot? Without one it means now, and the answer names it.
struct AskPart {
  uint64_t walk = 0;      // to be given back
  uint64_t snapshot = 0;  // one more than the count of arrivals
  Part part;
  uint64_t hash = 0;  // of what the sender has there
  bool has_caught_up = false;

  static void fields(auto& code, auto& m) {
    code(m.walk, m.snapshot, m.part, Fixed{m.hash}, m.has_caught_up);
  }
};

// How far a node has got with one section.
struct Progress {
  bool has_caught_up = false;
  uint64_t entries = 0;
  uint64_t blocks = 0;  // of the keepers' chain
};

// Gives the ids if they are few, and otherwise slices of the same size. It gives neither if the hash was its
// own. The first answer of a walk has one slice at most, so that it is short and need not wait.
struct PartHolds {
  static constexpr size_t kSlices = 16;
  struct Slice {
    Position first;  // it ends where the next begins
    uint64_t hash = 0;

    static void fields(auto& code, auto& m) { code(m.first.first, Fixed{m.first.second}, Fixed{m.hash}); }
  };
  uint64_t walk = 0;
  uint64_t snapshot = 0;
  Part part;
  Progress progress{};
  std::vector<EntryId> ids{};
  std::vector<Slice> slices{};

  static void fields(auto& code, auto& m) {
    code(m.walk, m.snapshot, m.part, m.progress.has_caught_up, m.progress.entries, m.progress.blocks, m.ids,
         m.slices);
    code.require(m.ids.size() <= kMostIdsOfAPart && m.slices.size() <= kSlices);
  }
};

// News, by its ids alone: most partners have it from somebody else.
struct Have {
  std::vector<EntryId> ids;

  static void fields(auto& code, auto& m) {
    code(m.ids);
    code.require(m.ids.size() <= kMostIdsOfAPart);
  }
};
struct Want {
  std::vector<EntryId> ids;
  std::vector<EntryId> no_longer{};  // it had asked for these, and has had them from others

  static void fields(auto& code, auto& m) {
    code(m.ids, m.no_longer);
    code.require(m.ids.size() <= kMostIdsOfAPart && m.no_longer.size() <= kMostIdsOfAPart);
  }
};

// The answer to a Want for an entry that the receiver may not read, or of which the sender has only the stub.
struct Withheld {
  Stub stub;
  bool has_body = false;

  static void fields(auto& code, auto& m) { code(m.stub, m.has_body); }
};

// The sender is leaving, and asks the receiver to fetch all that it has.
struct TakeOver {
  static void fields(auto&, auto&) {}
};
struct TookOver {
  enum class Stage : uint8_t {
    leaving,  // too, and it has taken nothing
    done,
    fetching,
  };
  Stage stage = Stage::done;
  uint64_t fetched = 0;  // so far

  static void fields(auto& code, auto& m) {
    code(m.stage, m.fetched);
    code.require(m.stage <= Stage::fetching);
  }
};

}  // namespace tidemesh::meeting
