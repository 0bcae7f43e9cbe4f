#include "https/door_check.h"

#include <algorithm>

#include "https/nameplate.h"

namespace tidemesh::https {

DoorCheck::DoorCheck(asio::io_context& io, const Invitation& link, std::optional<Proxy> proxy,
                     std::function<Trust(const PeerId&)> trust_in)
    : io_(io), secret_(link.secret), proxy_(std::move(proxy)), trust_in_(std::move(trust_in)) {
  for (const DoorName& name : link.web_doors) doors_.emplace_back().name = name;
}

bool DoorCheck::poll(Instant now) {
  constexpr Duration kPatience = 3s;
  constexpr Duration kAnswerHolds = 1s;
  if (now < ended_at_ + kAnswerHolds) return true;
  if (now > began_at_ + kPatience + kAnswerHolds) {
    for (Door& door : doors_) door.dial.emplace(io_, door.name, proxy_);
    began_at_ = now;
  }
  for (Door& door : doors_) follow(door, now >= began_at_ + kPatience);
  if (std::ranges::any_of(doors_, [](const Door& door) { return door.dial.has_value(); })) return false;
  began_at_ = kLongAgo;
  ended_at_ = now;
  return true;
}

void DoorCheck::follow(Door& door, bool is_overdue) {
  if (!door.dial) return;
  const std::optional<Dial::Outcome> outcome = door.dial->poll();
  if (!outcome && !is_overdue) return;
  door.has_answered = outcome && *outcome;
  if (door.has_answered) {
    (**outcome)->close();
    // A removed member gains nothing by taking its nameplate down, or by putting up a stranger's.
    const std::optional<PeerId> shown = read_nameplate(secret_, door.name, door.dial->nameplate());
    if (shown && (trust_in(door) != Trust::removed || trust_in_(*shown) == Trust::admitted))
      door.keeper = shown;
  }
  door.dial.reset();
}

std::vector<DoorName> DoorCheck::doors() const {
  std::vector<DoorName> names;
  for (const Trust trust : {Trust::admitted, Trust::unknown, Trust::kept_out}) {
    for (const bool has_answered : {true, false}) {
      for (const Door& door : doors_) {
        if (door.has_answered == has_answered && trust_in(door) == trust) names.push_back(door.name);
      }
    }
  }
  return names;
}

std::vector<DoorName> DoorCheck::removed() const {
  std::vector<DoorName> names;
  for (const Door& door : doors_) {
    if (trust_in(door) == Trust::removed) names.push_back(door.name);
  }
  return names;
}

bool DoorCheck::has_more_to_learn() const {
  return std::ranges::any_of(doors_, [](const Door& door) { return door.dial || !door.keeper; });
}

}  // namespace tidemesh::https
