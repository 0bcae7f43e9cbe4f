#pragma once

#include <vector>

#include "meeting/fields.h"
#include "meeting/kinds.h"

// The entries that say which runs there have been, and that one has nothing more to tell.
namespace tidemesh::meeting {

// A run's word that it is in the meeting, and will be sealed. Its first visit says the same, so only one at
// which nobody has joined writes this, or one that has been shut out and is in again.
struct Opened {
  static constexpr uint8_t kKind = 57;
  static constexpr Section kSection = Section::visits;

  RunTag run{};
  std::string name;
  std::optional<uint64_t> stint{};  // how often it has been shut out

  static uint64_t slot() { return 0; }
  bool in_range() const { return is_label(name); }
  static void fields(auto& code, auto& m) { code(m.run, m.name, m.stint); }
};

// One page of all that a run took from its user and its guests. The run writes it as it leaves. After a crash
// the next run in its folder does. One that is shut out seals its stint, since it can take nothing for now.
struct Seal {
  static constexpr uint8_t kKind = 58;
  static constexpr Section kSection = Section::visits;
  static constexpr size_t kMostIds = 100;

  RunTag run{};
  uint64_t page = 0;
  uint64_t pages = 1;
  std::vector<EntryId> ids{};
  std::optional<uint64_t> stint{};  // none if the run has ended

  static uint64_t slot() { return 0; }
  bool in_range() const { return page < pages && ids.size() <= kMostIds; }
  static void fields(auto& code, auto& m) { code(m.run, m.page, m.pages, m.ids, m.stint); }
};

// On a node's own disk only.

// That run has written to this folder.
struct RanHere {
  RunTag run{};
  uint64_t damaged_bytes = 0;      // of the history, when it began
  std::optional<uint64_t> home{};  // as in Config

  bool was_elsewhere(uint64_t here) const { return here != 0 && home.value_or(0) != 0 && home != here; }
  static void fields(auto& code, auto& m) { code(m.run, m.damaged_bytes, m.home); }
};

// How many bytes of each file belong to no record. Zero for a file that a crash has only torn.
struct Damage {
  uint64_t of_log = 0;
  uint64_t of_history = 0;

  bool operator==(const Damage&) const = default;
};

// What this folder is good for.
struct Condition {
  enum class State : uint8_t {
    sound,    // it has founded the meeting, or has had all that a sound one held
    empty,    // it began with nothing, and has yet to
    damaged,  // it has lost something, and has yet to
    copied,   // it was sound, but its original may have gone on
  };
  State state = State::sound;
  Damage made_good{};
  std::optional<Date> since{};  // for one that is empty or copied

  bool operator==(const Condition&) const = default;
  static void fields(auto& code, auto& m) {
    code(m.state, m.made_good.of_log, m.made_good.of_history, m.since);
    code.require(m.state <= State::copied);
  }
};

}  // namespace tidemesh::meeting
