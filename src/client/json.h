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
    {"policed_frames", &Counters::policed_frames,
     "Frames refused because the application ignored its target."},
};

}  // namespace tidemesh::api
