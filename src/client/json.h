#pragma once

#include <array>
#include <string_view>

#include "base/status.h"

// Status and members travel as JSON: they are rare, they grow new fields, and people read them.
namespace tidemesh::api {

std::string status_to_json(const Status& status);
std::optional<Status> status_from_json(std::string_view text);
std::string members_to_json(const std::vector<MemberStatus>& members);
std::optional<std::vector<MemberStatus>> members_from_json(std::string_view text);

// The words for each value, in the order of their enums.
inline constexpr std::array kReachNames{"unknown", "open", "cone", "symmetric"};
inline constexpr std::array kTrackNames{"video", "speech", "thumbnail"};
inline constexpr std::array kStreamStateNames{"connecting", "playing", "thinned",
                                              "shed",       "too_far", "unreachable"};
inline constexpr std::array kDeadlineBasisNames{"timings", "wall_clocks", "proof"};

struct CounterField {
  const char* name;
  uint64_t Counters::*value;
  const char* meaning;
};

inline constexpr CounterField kCounterFields[] = {
    {"sent_symbol_bytes", &Counters::sent_symbol_bytes, "Upload spent on the symbols that frames need."},
    {"sent_parity_bytes", &Counters::sent_parity_bytes, "Upload spent on spare symbols sent ahead of loss."},
    {"sent_repair_bytes", &Counters::sent_repair_bytes, "Upload spent on symbols that were asked for."},
    {"sent_routing_bytes", &Counters::sent_routing_bytes,
     "Upload spent on subscriptions, requests and prices."},
    {"sent_mesh_bytes", &Counters::sent_mesh_bytes, "Upload spent on handshakes, membership and probes."},
    {"sent_guest_bytes", &Counters::sent_guest_bytes, "Upload spent on guests."},
    {"sent_header_bytes", &Counters::sent_header_bytes, "Upload spent on IP, UDP and sealing."},
    {"meeting_bytes_sent", &Counters::meeting_bytes_sent,
     "The part of sent_mesh_bytes that is orders, chat and attendance."},
    {"lan_bytes", &Counters::lan_bytes, "Sent to members on the same LAN, which is no upload."},
    {"media_bytes_received", &Counters::media_bytes_received, "Symbols received, of any kind."},
    {"useless_bytes_received", &Counters::useless_bytes_received, "Symbols received that were of no use."},
    {"datagrams_sent", &Counters::datagrams_sent, "Datagrams sent."},
    {"datagrams_received", &Counters::datagrams_received, "Datagrams received."},
    {"bad_datagrams", &Counters::bad_datagrams, "Datagrams that failed to open, or were replayed."},
    {"bad_messages", &Counters::bad_messages, "Messages from members that made no sense."},
    {"corrupt_frames", &Counters::corrupt_frames, "Frames that decoded but failed their seal."},
    {"members_shunned", &Counters::members_shunned, "Upstreams left for going on sending false symbols."},
    {"expired_symbols", &Counters::expired_symbols, "Symbols dropped because they could not arrive in time."},
    {"repair_requests", &Counters::repair_requests, "Requests for repair."},
    {"route_changes", &Counters::route_changes, "Changes of route."},
    {"links_opened", &Counters::links_opened, "Links opened to members, whoever dialled."},
    {"policed_frames", &Counters::policed_frames,
     "Frames refused because the application ignored its target."},
    {"older_version_greetings", &Counters::older_version_greetings,
     "Greetings from an older program, which cannot take part until it is upgraded."},
    {"newer_version_greetings", &Counters::newer_version_greetings,
     "Greetings from a newer program, which this one cannot meet until it is upgraded."},
    {"failovers_granted", &Counters::failovers_granted,
     "Moves from an upstream that is dead, or has lost the stream."},
    {"failovers_refused", &Counters::failovers_refused, "Times that the governor refused failovers."},
    {"escapes_granted", &Counters::escapes_granted,
     "Moves from an upstream that is slow, or keeps a stream back."},
    {"escapes_refused", &Counters::escapes_refused, "Times that the governor refused escapes."},
    {"moves_granted", &Counters::moves_granted, "Moves to a cheaper path."},
    {"moves_refused", &Counters::moves_refused, "Times that the governor refused moves."},
    {"handovers_granted", &Counters::handovers_granted,
     "Offers to hand a stream's viewers to another gateway."},
    {"handovers_refused", &Counters::handovers_refused, "Times that the governor refused handovers."},
    {"reroutes_granted", &Counters::reroutes_granted,
     "Moves that another's handover, proxy or site calls for."},
    {"reroutes_refused", &Counters::reroutes_refused, "Times that the governor refused reroutes."},
    {"dials_granted", &Counters::dials_granted, "Links that a route or the membership needs."},
    {"dials_refused", &Counters::dials_refused, "Times that the governor refused dials."},
    {"spare_dials_granted", &Counters::spare_dials_granted, "Links for relaying, or in case of a failure."},
    {"spare_dials_refused", &Counters::spare_dials_refused, "Times that the governor refused spare dials."},
    {"announcements_granted", &Counters::announcements_granted, "Announcements of a new strength."},
    {"announcements_refused", &Counters::announcements_refused,
     "Times that the governor refused announcements."},
    {"inquiries_granted", &Counters::inquiries_granted,
     "Questions to other members about a stream or an upstream."},
    {"inquiries_refused", &Counters::inquiries_refused, "Times that the governor refused inquiries."},
    {"probes_granted", &Counters::probes_granted, "Measurements of a line with padding."},
    {"probes_refused", &Counters::probes_refused, "Times that the governor refused probes."},
};

}  // namespace tidemesh::api
