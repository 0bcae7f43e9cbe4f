#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/address.h"
#include "base/ids.h"
#include "base/rate.h"
#include "base/time.h"

namespace tidemesh {

// How others can reach a node, as far as it has been able to tell.
enum class Reach : uint8_t { unknown, open, cone, symmetric };

// Totals since the node started.
struct Counters {
  // Where the upload went. These add up to all bytes offered to the network.
  uint64_t sent_symbol_bytes = 0;   // the symbols that a frame needs if nothing is lost
  uint64_t sent_parity_bytes = 0;   // spare symbols sent ahead of any loss
  uint64_t sent_repair_bytes = 0;   // symbols that were asked for
  uint64_t sent_routing_bytes = 0;  // subscriptions, offers, requests and prices
  uint64_t sent_mesh_bytes = 0;     // handshakes, membership, keep-alives and probes
  uint64_t sent_header_bytes = 0;   // IP, UDP and sealing around symbols and routing
  uint64_t sent_guest_bytes = 0;    // all that goes to guests
  uint64_t lan_bytes = 0;           // sent to members on the same LAN, and so in none of the above

  uint64_t meeting_bytes_sent = 0;      // the part of sent_mesh_bytes that is orders, chat and attendance
  uint64_t media_bytes_received = 0;    // every symbol, of any kind
  uint64_t useless_bytes_received = 0;  // those that raised no rank here
  uint64_t datagrams_sent = 0;
  uint64_t datagrams_received = 0;
  uint64_t bad_datagrams = 0;    // failed to open, were replayed, or were over budget
  uint64_t bad_messages = 0;     // came from a member, and made no sense or were over its budget
  uint64_t corrupt_frames = 0;   // decoded, but failed their seal
  uint64_t members_shunned = 0;  // upstreams that went on sending false symbols
  uint64_t expired_symbols = 0;  // dropped from the uplink because they could no longer arrive in time
  uint64_t repair_requests = 0;
  uint64_t route_changes = 0;
  uint64_t links_opened = 0;    // new links to members, whoever dialled
  uint64_t policed_frames = 0;  // refused because the application ignored its target
  // From programs that this one cannot link to.
  uint64_t older_version_greetings = 0;
  uint64_t newer_version_greetings = 0;

  // What the governor was asked for, by cause: see governor/grant.h.
  uint64_t failovers_granted = 0, failovers_refused = 0;
  uint64_t escapes_granted = 0, escapes_refused = 0;
  uint64_t moves_granted = 0, moves_refused = 0;
  uint64_t handovers_granted = 0, handovers_refused = 0;
  uint64_t reroutes_granted = 0, reroutes_refused = 0;
  uint64_t dials_granted = 0, dials_refused = 0;
  uint64_t spare_dials_granted = 0, spare_dials_refused = 0;
  uint64_t announcements_granted = 0, announcements_refused = 0;
  uint64_t inquiries_granted = 0, inquiries_refused = 0;
  uint64_t probes_granted = 0, probes_refused = 0;
};

struct MemberStatus {
  PeerId id;
  std::string name;
  bool camera = false;
  bool microphone = false;

  bool operator==(const MemberStatus&) const = default;
};

// One who has fallen silent with no goodbye.
struct SilentMember {
  PeerId id;
  std::string name;
  bool was_sending = false;  // its camera or its microphone was on
  bool has_guests = false;
};

enum class StreamState : uint8_t {
  connecting,
  playing,
  thinned,      // top layers are left out to fit the downlink
  shed,         // left out to fit the downlink or the meeting's upload
  too_far,      // it arrives, but after the deadline
  unreachable,  // no path to its source
};

// What it rests on that a stream's frames are not played late. See docs/promises.md.
enum class DeadlineBasis : uint8_t {
  timings,      // its path is about as quick one way as the other
  wall_clocks,  // that, or else the wall clocks at its two ends are right
  proof,        // nothing but causality
};

// A stream that this node's user wants.
struct StreamStatus {
  PeerId source;
  Track track = Track::video;
  StreamState state = StreamState::connecting;
  Duration delay{};  // typical, of late
  uint64_t frames_played = 0;
  uint64_t frames_missed = 0;
  std::optional<DeadlineBasis> basis;       // once its source's clock is known
  std::optional<Duration> deadline_needed;  // if it is too far for the meeting's: about what would do
  uint64_t frames_overdue = 0;  // of those missed: speech that was sent, and that no later frame has followed
  std::optional<Duration> delay_at_most;  // if the way there takes all of the round trip
};

// What a node has found out about its own line.
struct LineStatus {
  std::optional<Rate> up;    // all that it carries; nothing until measured, or while the cap is believed
  std::optional<Rate> down;  // nothing while it is ample
  bool busy_up = false;      // other traffic is filling it
  bool busy_down = false;
};

struct Status {
  PeerId id;
  std::string name;
  bool joined = false;  // has a live link to another member, or founded the meeting
  Reach reach = Reach::unknown;
  std::optional<Address> seen_at;  // this node's address as others see it
  Duration deadline{};
  size_t members = 0;
  size_t links = 0;
  size_t out_of_touch = 0;  // members who have fallen silent with no goodbye
  uint64_t links_lost = 0;  // links that fell silent while this node needed them, since it started
  std::optional<Rate> cap;
  Rate capacity;               // what the node may use of its uplink; never above the cap
  Rate upload;                 // over the last second or so
  Rate target;                 // of this node's camera; zero while it is off
  size_t streams_relayed = 0;  // as their gateway; a relay knows nothing of streams
  LineStatus line;
  std::vector<PeerId> site;            // the members that share this node's LAN and line
  std::optional<PeerId> site_gateway;  // which of them, or this node, brings the streams in for all
  std::vector<StreamStatus> streams;
  Counters counters;
  bool reach_unconfirmed = false;  // open, but only to those whom its NAT may have known before
  uint64_t voices_capped = 0;  // it rises while somebody who speaks may be held back behind the six loudest
  std::vector<SilentMember> silent;  // the first few of `out_of_touch`, senders first

  // Only through the local API.
  std::string meeting;  // tells one meeting from another, and gives nothing of either away
  // Some other client than the one that asks has that track on.
  bool others_camera = false;
  bool others_microphone = false;
  uint64_t date = 0;  // only for a guest: the members', in ms since 1970
};

// What the next run should take the uplink to carry. A cap that is believed refutes a lower figure.
inline std::optional<Rate> uplink_to_remember(const Status& status, std::optional<Rate> known) {
  if (status.line.up) return status.line.up;
  return known < status.cap ? std::nullopt : known;
}

}  // namespace tidemesh
