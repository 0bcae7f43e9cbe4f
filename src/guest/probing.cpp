#include "governor/governor.h"
#include "guest/guests.h"

// Which guests' lines are probed, and when: see line_probe.h.
namespace tidemesh::guest {
namespace {

constexpr double kShareOfSpareUpload = 0.5;
// A load lasts for less of its round than this, so two probes take the room of one.
constexpr double kShareOfRound = 0.5;
// A lighter load than the usual seldom decides, and a guest who is left on the proof needs more mixes.
constexpr double kLeastShareOfLine = 0.12;
// Of the line. Beyond this, probes of standbys were a twentieth of all that real-call's hosts sent.
constexpr double kBusiestForStandbys = 0.5;
// Of a guest's uplink, for its camera and the load together.
constexpr double kShareOfUplink = 0.7;
constexpr double kLineBytesOfACamera = 1.7;
constexpr double kMostLateness = 0.5;
constexpr Rate kLeastWorthSending = Rate::from_kbps(700);
// A guest closes the lines that it only compares sooner than this, and all of those together would overrun
// it.
constexpr Duration kStandbyAfter = 3s;
constexpr Duration kPaddingLasts = 30ms;
// Of the deadline, for what a guest loses until its line has passed. Beyond the first it is worth a heavy
// load, and beyond the second it misses far cameras, so the probe begins at the usual load.
constexpr double kLossWorthMostLoad = 0.15;
constexpr double kLossThatBlinds = 0.19;
// Nearly all have passed by then, and half that loss is worth a heavy load. Without one, noise kept one
// mobile guest in twenty on the proof for a whole call.
constexpr int kUsualRounds = 6;
constexpr Duration kTimingGap = 23ms;  // which keeps in step with no camera

}  // namespace

// Those who are here come first, and the furthest first, since they gain most.
void Guests::begin_probes(Instant now) {
  if (context_.proves_deadline || context_.mesh.governor().lateness() > kMostLateness) return;
  for (auto& [id, guest] : guests_) begin_uplink_probe(now, guest);
  const Rate capacity = this->capacity();
  Rate spare =
      std::max((capacity - context_.uplink.upload()) * kShareOfSpareUpload, capacity * kLeastShareOfLine);
  const Rate most = spare, each = std::min(spare, LineProbe::kUsualLoad);
  if (each < kLeastWorthSending || dispatch_.stands(now)) return;
  std::vector<std::tuple<bool, Duration, GuestId>> waiting;
  for (auto& [id, guest] : guests_) {
    const LineProbe& probe = guest.last_hop.probe();
    if (probe.is_running()) spare = spare - probe.load() * kShareOfRound;
    const bool is_standby = guest.greeted && !guest.hosting && now > guest.last_hop.since() + kStandbyAfter;
    if (now >= probe.wanted_at() && !guest.last_hop.uplink_probe().is_running() &&
        guest.last_hop.base() / 2 < context_.deadline && !guest.is_bridged && !guest.is_far() &&
        (is_standby || admitted(guest) != nullptr))
      waiting.emplace_back(is_standby, -guest.last_hop.base(), id);
  }
  std::ranges::sort(waiting);
  for (const auto& [is_standby, nearness, id] : waiting) {
    if (spare < each || (is_standby && context_.uplink.upload() > capacity * kBusiestForStandbys)) break;
    LastHop& hop = guests_.at(id).last_hop;
    const Duration loss = is_standby ? 0ms : hop.base() / 2;
    const bool is_worth_most =
        loss * (hop.probe().rounds() < kUsualRounds ? 1 : 2) > context_.deadline * kLossWorthMostLoad;
    if (is_worth_most && spare < std::min(hop.probe().load(), most)) break;
    hop.probe().begin(now, hop.base(), is_worth_most ? most : each,
                      /*spares_line=*/loss < context_.deadline * kLossThatBlinds);
    spare = spare - std::max(hop.probe().load(), each) * kShareOfRound;
    bundles_due_ = now;
  }
}

// It costs this node nothing, and all the camera's viewers gain.
void Guests::begin_uplink_probe(Instant now, Guest& guest) {
  LastHop& hop = guest.last_hop;
  const Intake& intake = guest.intake;
  if (!intake.rate || guest.is_far() || intake.uplink.is_opening(now) ||
      now < hop.uplink_probe().wanted_at() || hop.probe().is_running() || hop.base() / 2 >= context_.deadline)
    return;
  const Rate room = intake.uplink.capacity() * kShareOfUplink - intake.rate->target() * kLineBytesOfACamera;
  if (room < LineProbe::kUsualLoad * 0.5) return;
  hop.uplink_probe().begin(now, hop.base(), room);
  bundles_due_ = now;
}

// A standby's five pongs a second meet a camera's own queue too often to show a level floor. After a failover
// that camera would be on the proof for 8 s or more.
void Guests::time_standby(Instant now, GuestId id, Guest& guest) {
  if (!guest.greeted || guest.hosting || guest.stated_need <= kLargestSeat || context_.proves_deadline ||
      guest.is_far() || now < guest.last_hop.since() + kStandbyAfter / 3 ||
      !guest.last_hop.wants_timings(now))
    return;
  if (now >= guest.timed_at + kTimingGap) {
    guest.timed_at = now;
    outbox_.push_back({id, Padding{}, now + guest.last_hop.base() + context_.deadline});
  }
  bundles_due_ = std::min(bundles_due_, guest.timed_at + kTimingGap);
}

void Guests::send_probe(Instant now, GuestId id, Guest& guest) {
  time_standby(now, id, guest);
  LineProbe& probe = guest.last_hop.probe();
  if (const std::optional<size_t> paddings = probe.poll(now)) {
    const Instant expires = now + guest.last_hop.base() + kPaddingLasts;
    outbox_.push_back({id, Padding{}, expires + context_.deadline});
    for (size_t i = 0; i < *paddings; ++i)
      outbox_.push_back({id, Padding{LineProbe::kPaddingBytes}, expires});
    probed_bytes_ += *paddings * LineProbe::kPaddingBytes;
  }
  LineProbe& uplink_probe = guest.last_hop.uplink_probe();
  if (const std::optional<size_t> loads = uplink_probe.poll(now)) {
    const LoadWanted wanted{static_cast<uint8_t>(std::min<size_t>(*loads, UINT8_MAX))};
    outbox_.push_back({id, wanted, now + guest.last_hop.base() + kPaddingLasts, true});
  }
  bundles_due_ = std::min({bundles_due_, probe.next_wake(), uplink_probe.next_wake()});
}

}  // namespace tidemesh::guest
