#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/random.h"
#include "scenario/scenario.h"

// Who takes part in a scenario: everything that is drawn from its seed before the run starts.
namespace tidemesh::lab {

using CameraIndex = uint32_t;  // into Cast::cameras

inline constexpr size_t kSpeechFrameBytes = 80;
inline constexpr Duration kSpeechInterval = 20ms;

// A peer's last mile.
struct LinkSpec {
  Rate up;  // also the cap that the node is told
  Rate down;
  Duration access{};     // one way
  Duration asymmetry{};  // added on the way out only
  Duration buffer{};     // of the queue in each direction
  double loss = 0;
};

// How wrong a peer's clocks are: they read `offset + t * (1 + drift_ppm / 1e6)` at t into the run.
struct ClockSpec {
  Duration offset{};
  double drift_ppm = 0;
};

struct PeerSpec {
  std::string name;  // "cable-17"
  GroupIndex group = 0;
  RegionIndex region = 0;
  LinkSpec link;
  Nat nat = Nat::none;
  ClockSpec clock;
  Duration start{};
  bool door = false;              // named in the first invitation
  std::optional<uint32_t> watch;  // how many cameras; none means all
  Duration rewatch{};             // zero: never
  std::optional<CameraIndex> camera;
};

struct Camera {
  PeerIndex peer = 0;
  RateRange rates;
  double fps = 30;
  TracePtr trace;
  size_t trace_start = 0;  // anywhere in the trace, so seldom at a key frame
  bool talking = false;
  Duration start{};  // as the scenario says, even if its peer starts later
  Duration stop{};
  uint32_t rank = 0;  // in popularity, from 0: its Zipf weight is 1 / (rank + 1)
};

struct Cast {
  std::vector<PeerSpec> peers;
  std::vector<Camera> cameras;
  // The first three peers of the first group, or all of it if it is smaller. Peer 0 starts at time zero and
  // founds the meeting; the other doors follow 50 ms apart, and nobody else starts before 250 ms.
  std::vector<PeerIndex> doors;
};

// Fails if a camera's or an event's selector matches nobody.
Result<Cast> draw_cast(const Scenario& scenario);

inline double draw(Range range, Random& random) { return random.between(range.low, range.high); }

}  // namespace tidemesh::lab
