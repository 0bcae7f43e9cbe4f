#pragma once

#include <functional>
#include <optional>
#include <variant>
#include <vector>

#include "network/addresses.h"
#include "record/peer_log.h"

// What the director tells a host to do to one peer. Overlapping events are already resolved: a cue gives the
// state that holds from now on, never a difference.
namespace tidemesh::lab {
namespace cue {

enum class Entry : uint8_t {
  founds,            // `tidemesh host`
  first_invitation,  // whose doors are the cast's
  fresh_invitation,  // from Start::inviter
  from_disk,         // it gets none
};

// Always followed, at the same moment, by a Watching, and by a CameraOn if its camera is due.
// If the last run is still saying goodbye, kill it first.
struct Start {
  Entry entry = Entry::first_invitation;
  PeerIndex inviter = 0;
  Disk disk = Disk::empty;
  std::optional<Rate> cap;
};
// These three end the run and the camera, with no CameraOff.
struct Kill {};
struct Quit {};
// The node goes on, but nothing more is recorded of it.
struct TurnCheat {
  std::string how;
};

struct Freeze {};
struct Thaw {};

// The microphone goes with the camera, for those who talk.
struct CameraOn {};
struct CameraOff {};

// Look up each source's PeerId now: it changes with an empty disk, and then this cue comes again.
struct Watching {
  bool all = false;
  std::vector<PeerIndex> cameras;
  bool tiles = false;            // the viewer can show thumbnails
  std::vector<PeerIndex> small;  // those of `cameras` whose thumbnail it takes
};

// The cues below also come while the peer is down or frozen.

// For Port::set_link. Tell a running node `told_cap` if it differs from what it was last told.
struct Link {
  LinkSpec link;
  std::optional<Rate> told_cap;
};
// For Port::cut_off.
struct CutOff {
  std::vector<PeerIndex> peers;
};
// For Port::move.
struct MoveTo {
  Place place = 0;
};
// How far the wall clock is now from where it would have been.
struct WallClock {
  Duration stepped_by{};
};
// For Stranger::set_rate.
struct Flooding {
  double per_second = 0;
};
// For SharedHost::set_speed.
struct HostSpeed {
  double speed = 1;
};

}  // namespace cue

// What to tell a node. `id_of` gives nothing for a source that is not known yet.
Watch watch_for(const cue::Watching& watching, const std::function<std::optional<PeerId>(PeerIndex)>& id_of);

struct Cue {
  using What = std::variant<cue::Start, cue::Kill, cue::Quit, cue::TurnCheat, cue::Freeze, cue::Thaw,
                            cue::CameraOn, cue::CameraOff, cue::Watching, cue::Link, cue::CutOff, cue::MoveTo,
                            cue::WallClock, cue::Flooding, cue::HostSpeed>;
  PeerIndex peer = 0;
  What what;
};

// Writes what the cue means into its peer's `runs`, `cameras`, `watches` and `links`.
void log_cue(const Cue& cue, Duration at, PeerLog& log);

}  // namespace tidemesh::lab
