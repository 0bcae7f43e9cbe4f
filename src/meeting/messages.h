#pragma once

#include "base/speech_tally.h"
#include "base/time.h"
#include "meeting/history/messages.h"
#include "meeting/keeping/messages.h"

// What nodes say to keep their logs the same. A letter holds any number of these, each led by its place in
// Message.
namespace tidemesh::meeting {

// News, to be passed on at once.
struct Pushed {
  Entry entry;
};
// One that a comparison has shown the receiver to lack.
struct Fetched {
  Entry entry;
};
// Follows a closing, which is at least that old. See stopwatch.h.
struct Aged {
  EntryId closing = 0;
  uint64_t ms = 0;

  static Aged of(const Entry& closing, Duration age) {
    return {closing.id, static_cast<uint64_t>(age / 1ms)};
  }
};

// Opens a comparison.
struct Summary {
  std::array<uint64_t, kSections> hashes{};  // of the log's sections
  Stamp clock = 0;  // so that a newcomer whose own is slow does not jump the line for a camera
  bool caught_up = false;
  bool with_badges = false;     // which are in no hurry, and are compared less often
  bool is_out = false;          // by its own log, so it asks to be shown what admits it
  bool is_answer = false;       // and so opens no comparison
  Date date = 0;                // by the sender's wall clock
  bool is_chairs_date = false;  // a chair's clock has agreed with that one, directly or through regulars

  Stay stay = 0;             // the sender's
  bool wants_badge = false;  // from the receiver, for that stay
  bool gives_badge = false;  // as the receiver has asked

  struct Holding {
    uint64_t entries = 0;
    bool complete = false;   // the sender has caught up with that section
    bool is_behind = false;  // or else knows of somebody who has more of it
  };
  std::array<Holding, kSections> holdings{};
  uint64_t question = 0;  // unless zero, it is answered with the receiver's summary
  uint64_t answers = 0;   // the question that this one answers

  // One of those who record, if any do. So the word that lets a node take part cannot come without the sign.
  std::vector<PeerId> recorder{};
  // For a receiver who is catching up: this is no word on the orders until it has been shown so many
  // goodbyes.
  uint64_t goodbyes = 0;
};

// The entries of a section whose ids start with the same `digits` hex digits.
struct Range {
  static constexpr size_t kBranches = 16;
  static constexpr uint8_t kMostDigits = 15;

  Section section = Section::orders;
  uint8_t digits = 0;
  EntryId first = 0;
  bool urgent_only = false;  // of the orders, all but certificates

  EntryId last() const { return first | UINT64_MAX >> 4 * digits; }
  size_t branch_of(EntryId id) const { return id >> (60 - 4 * digits) & 15; }
  Range branch(size_t digit) const {
    return {section, static_cast<uint8_t>(digits + 1), first | uint64_t{digit} << (60 - 4 * digits),
            urgent_only};
  }
};

// A hash of each sixteenth of a range that is too full to list.
struct Branches {
  Range range;
  std::array<uint64_t, Range::kBranches> hashes{};
};

inline constexpr size_t kMostIds = 32;

// All that the sender has in a range.
struct Listing {
  Range range;
  std::vector<EntryId> ids;
  bool is_reply = false;
};

// Which of these orders are on your disk?
struct AskReceipts {
  std::vector<EntryId> ids;
};
struct Receipts {
  std::vector<EntryId> ids;
};

// As far as the sender knows, the receiver is not admitted. Its grounds come first, and it asks for the
// receiver's.
struct TurnedAway {};
// The same from a node that has yet to catch up, so the receiver may have been admitted meanwhile.
struct Doubted {};

// Either of the two about receipts, between members who have no link. One who is linked to both passes it on.
struct PassedOn {
  RunTag from{};
  RunTag to{};
  bool is_answer = false;
  std::vector<EntryId> ids;
  Mac proof{};  // of an answer, by a key that only its two ends have
};

// How many guests some hosts have, by hearsay. See guest_counts.h.
struct GuestCounts {
  static constexpr size_t kMost = 64;
  struct Count {
    RunTag host{};
    uint64_t batch = 0;  // the number of the one that says so
    uint8_t guests = 0;

    static void fields(auto& code, auto& m) { code(m.host, m.batch, m.guests); }
  };
  std::vector<Count> counts;  // with none, it asks for all
  bool is_news = false;       // and so is passed on

  static void fields(auto& code, auto& m) {
    code(m.counts, m.is_news);
    code.require(m.counts.size() <= kMost);
  }
};

using Message = std::variant<Pushed, Fetched, Summary, Branches, Listing, AskReceipts, Receipts, TurnedAway,
                             PassedOn, Aged, Doubted,
                             // The history's.
                             AskPart, PartHolds, Have, Want, TakeOver, TookOver, GuestCounts, Withheld,
                             // The keepers'.
                             keepers::Request, keepers::Response, AskHead, Head,
                             // The node's.
                             AskTallies, SpeechTallies>;

Bytes encode(const Message& message);
std::optional<Message> decode(Reader& in);

}  // namespace tidemesh::meeting
