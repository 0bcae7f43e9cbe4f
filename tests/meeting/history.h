#pragma once

#include <array>
#include <bitset>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

// What the users of a few nodes did and were told, and which promises that breaks. It uses none of the
// meeting's code, and knows nothing of stamps, rolls or summaries.
namespace tidemesh::history {

inline constexpr size_t kMembers = 8;
using Members = std::bitset<kMembers>;
// How often every node is looked at.
inline constexpr int64_t kGlanceMs = 100;

// An order, a message or a visit.
struct Item {
  enum class Kind { order, message, visit };
  Kind kind = Kind::order;
  size_t by = 0;
  int64_t at_ms = 0;
  std::string subject;  // the orders about one subject overrule each other
  std::string value;

  bool confirmed = false;  // its user was told that it is saved
  size_t copies_promised = 0;
  size_t copies_then = 0;  // other members' disks that had taken it when that was promised
  Members ever_on;
  Members on;  // the disks that have taken it, and have not been lost or put back since

  // For orders.
  std::set<size_t> knew;     // the orders that were in force at its node
  bool dated_right = false;  // no wrong clock can have had a say in its date
  bool lets_in = false;      // it opens, admits or unmutes
  int strictness = 0;
  bool needs_no_chair = false;
  std::optional<size_t> dismisses;
  std::optional<size_t> appoints;
  // It is a dismissal or a new link whose user did not insist, given while its node listed members.
  bool needs_news = false;
  bool has_just_heard = false;  // since the last glance, from a member whom it admits and has a link to
  Members let_in;               // at its own node, by an order that closes the door or replaces the link
  Members knew_of;              // those who were in its node's attendance
  Members obeyed_by;            // for some seconds, while they took its author for a chair

  bool is_removal() const { return value == "removed"; }
};

struct Glance {
  bool awake = false;
  bool admitted = false;
  int run = 0;
  int side = 0;
  Members shuts_out;
  Members has_admitted;  // at some moment since the last glance
  Members chairs;
  Members served;  // with media, chat or visits, since the last glance
};

// What one node answers once all has been quiet for a while.
struct Answers {
  Members admits;
  Members chairs;
  std::map<std::string, std::string> orders;  // by subject; none where nothing is ordered
  std::vector<std::string> chat;
  std::vector<std::string> visits;
  std::vector<std::string> attendance;  // with the times
  bool complete = false;
};

struct History {
  std::vector<Item> items;
  std::vector<std::array<Glance, kMembers>> glances;
  std::array<Answers, kMembers> at_the_end;
  // After the organiser, who is member 0, has then let everybody in.
  std::array<Answers, kMembers> with_all_in;
};

std::vector<std::string> broken_promises(const History& history);

}  // namespace tidemesh::history
