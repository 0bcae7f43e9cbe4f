#pragma once

#include "meeting/history/archive.h"
#include "meeting/history/returns.h"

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
  bool is_complete = false;
  std::vector<RunTag> back{};  // and do you have the entries of these, who are back from beyond a cut?

  template <typename M>
  static void fields(auto& code, M& m) {
    uint64_t both = 2 * m.back.size() + m.is_complete;
    code(m.walk, m.snapshot, m.part, Fixed{m.hash}, both);
    code.require(both / 2 <= Returns::kMostNamed);
    if constexpr (!std::is_const_v<M>) {
      m.is_complete = both % 2 == 1;
      m.back.resize(std::min<uint64_t>(both / 2, Returns::kMostNamed));
    }
    for (auto& run : m.back) code(run);
  }
};

// How far a node has got with one section.
struct Progress {
  bool is_complete = false;
  // Unless it is zero, it will soon have more: it is fetching a backlog, or is so many links from one who is.
  uint8_t backlog_hops = 0;
  uint64_t entries = 0;
  uint64_t vouches = 0;   // a bit for each of the question's `back` whose entries it has
  bool is_sound = false;  // its folder can make good another's loss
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

  template <typename M>
  static void fields(auto& code, M& m) {
    uint64_t both = 4 * m.progress.vouches + 2 * m.progress.is_sound + m.progress.is_complete;
    code(m.walk, m.snapshot, m.part, both, m.progress.backlog_hops, m.progress.entries, m.ids, m.slices);
    if constexpr (!std::is_const_v<M>) {
      m.progress.is_complete = both % 2 == 1;
      m.progress.is_sound = both / 2 % 2 == 1;
      m.progress.vouches = both / 4;
    }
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
