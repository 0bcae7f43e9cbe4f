#pragma once

#include "base/result.h"
#include "meeting/action.h"
#include "meeting/floor.h"
#include "meeting/roll_call.h"

namespace tidemesh::meeting {

class BallotBox;
struct Poll;

struct Named {
  PeerId id;
  std::string name;
};

// What a chair's node knows as it turns an action into orders.
struct Situation {
  const Log& log;
  Present present;  // this node first
  Present outside;
  Date today;
  Company company{};
  std::vector<Named> visitors{};                // all who have ever come, each by the last name that it gave
  PeerId next_ticket{};                         // for a new link
  const BallotBox* ballots = nullptr;           // for closing a vote
  std::function<Outcome(const Poll&)> count{};  // for closing a vote
  Date certified_from = today;
  // The dates of the records that are not clearly before today, by whose they are. Captions are everybody's.
  std::multimap<PeerId, Date> records{};
  // The nodes at which nobody has joined. Those that have gone have no names.
  std::vector<Named> relays{};
  // Their own, or their host.
  std::function<PeerId(const Member&)> node_of{};
};

struct Draft {
  Body body;
  std::optional<Basis> basis{};            // but for its term
  std::vector<Roll> roll{};                // of a closing
  std::vector<Assignments> assignments{};  // of rooms that open
};

bool has_roll(const Action& action);
// Its orders say which records came before them.
bool names_records(const Action& action);

// It names all that the log holds on its subject.
Draft draft_of(const Log& log, Body order);
// One that follows all that member's dismissals, and leaves void what is void.
Body appointment_of(const Log& log, const PeerId& id);
// Those of that chair's dismissals, drawn up afresh. They bear the same numbers, and so end no further term.
std::vector<Draft> missing_pages_of(const Situation& situation, const PeerId& chair);

// The orders that carry out a chair's or the organiser's action, or why it makes no sense.
Result<std::vector<Draft>> draft_orders(const Situation& situation, const Action& action);

}  // namespace tidemesh::meeting
