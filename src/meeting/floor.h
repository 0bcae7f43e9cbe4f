#pragma once

#include "meeting/log.h"
#include "mesh/peer.h"

// Who may speak and be seen, as a function of the log and of who is present.
namespace tidemesh::meeting {

using Present = std::vector<const Member*>;

// The entry by which this run has that signal on, or null. A chair may have lowered a hand since.
const Entry* signal_of(const Log& log, const Member& member, Signal::Kind kind);
// Those who have it on, the earliest first.
std::vector<PeerId> signalling(const Log& log, const Present& present, Signal::Kind kind);
// The latest order that lowers this member's hand, or null.
const Entry* lowering_of(const Log& log, const PeerId& id);

bool all_muted(const Log& log);
// Whether or not it chairs, which spares it.
bool is_under_muting_of_all(const Log& log, const PeerId& id);
// The order on it by name and the one on everybody differ, and neither chair knew of the other.
bool have_mutings_crossed(const Log& log, const PeerId& id);
bool is_muted(const Log& log, const PeerId& id);
// The latest order on this member's microphone, or camera, if it may have ended a ban. Otherwise null.
const Entry* unmuting_of(const Log& log, const PeerId& id);
const Entry* unbarring_of(const Log& log, const PeerId& id);
Place place_of(const Log& log, const PeerId& id);
std::optional<PeerId> spotlight(const Log& log);

// Nothing, for any number, in a meeting that nobody has chaired yet.
std::optional<size_t> places(const Log& log);

struct Cameras {
  std::vector<PeerId> placed;  // sorted
  std::vector<PeerId> line;    // the next first

  bool operator==(const Cameras&) const = default;
};
// The spotlight and the presenters come first, then one shared screen, then the rest as they asked. Those who
// are `missed` keep only the places that nobody else wants.
Cameras place_cameras(const Log& log, const Present& present, size_t places,
                      std::span<const PeerId> missed = {});

}  // namespace tidemesh::meeting
