#pragma once

#include "audience/placement.h"
#include "meeting/orders.h"

// From a chair's actions to the orders on rooms and interpreters, and from the log to an audience::Placement.
namespace tidemesh::meeting {

audience::Plan plan_in(const Log& log);
audience::Wish wish_of(const Log& log, const PeerId& id);
std::map<PeerId, audience::Wish> wishes_in(const Log& log);

// `room` is a number, a name, "main" or "all".
Result<RoomNumber> find_room(const audience::Plan& plan, const std::string& room);
// As an interpreter's order spells it.
std::optional<std::string> find_language(const audience::Plan& plan, const std::string& language);

Result<std::vector<Draft>> draft_opening(const Situation& at, const Action& action);
Result<std::vector<Draft>> draft_recall(const Situation& at);
Result<std::vector<Draft>> draft_assignment(const Situation& at, const Named& person, const Action& action);
// For an appointment or a dismissal. A choice that only a chair may make would otherwise count in the next
// term.
std::optional<Draft> draft_end_of_visit(const Situation& at, const Named& person);
Result<std::vector<Draft>> draft_interpreter(const Situation& at, const Named& person, const Action& action);

}  // namespace tidemesh::meeting
