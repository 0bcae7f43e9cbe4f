#pragma once

#include "meeting/history/messages.h"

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
// The latest stop on the subject of an order in the same letter, which has lifted it. See stops.h.
struct Lifted {
  Entry entry;
};

// Opens a comparison.
struct Summary {
  std::array<uint64_t, kSections> hashes{};
  Stamp clock = 0;  // so that a newcomer whose own is slow does not jump the line for a camera
  bool caught_up = false;
  bool with_visits = false;  // which are in no hurry, and are compared less often
  bool is_answer = false;    // and so opens no comparison
  bool has_proof = false;    // from the receiver, that it lacks orders, so it need not be shown another
  Date date = 0;             // by the sender's wall clock

  struct Holding {
    uint64_t entries = 0;
    bool complete = false;   // the sender has caught up with that section
    bool is_behind = false;  // or else knows of somebody who has more of it
  };
  std::array<Holding, kSections> holdings{};
  uint64_t question = 0;  // unless zero, it is answered with the receiver's summary
  uint64_t answers = 0;   // the question that this one answers

  // Only in an answer, and unless it is zero: the hashes of the chat and the visits that are stamped before
  // it.
  Stamp news_from = 0;
  std::array<uint64_t, 2> history{};
};

// The same with a chair's tally of orders that the sender has, so that neither can arrive without the other.
struct BackedSummary {
  Summary summary;
  Entry tally;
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

// Which of these chat messages or orders are on your disk?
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

using Message = std::variant<Pushed, Fetched, Summary, Branches, Listing, AskReceipts, Receipts, TurnedAway,
                             PassedOn, BackedSummary, Lifted, Doubted,
                             // The history's.
                             AskPart, PartHolds, Have, Want, TakeOver, TookOver>;

// Of either kind, or null.
const Summary* summary_in(const Message& message);

Bytes encode(const Message& message);
std::optional<Message> decode(Reader& in);

}  // namespace tidemesh::meeting
