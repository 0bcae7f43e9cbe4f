#pragma once

#include <array>
#include <string_view>

#include "base/status.h"

namespace tidemesh::lab {

struct CounterField {
  std::string_view name;
  uint64_t Counters::*member;
  bool by_second = false;  // the report shows it for each second

  // Whether it is one of those that add up to all bytes offered.
  constexpr bool is_upload() const { return name.starts_with("sent_"); }
};

inline constexpr auto kCounterFields = std::to_array<CounterField>({
    {"sent_symbol_bytes", &Counters::sent_symbol_bytes, true},
    {"sent_parity_bytes", &Counters::sent_parity_bytes, true},
    {"sent_repair_bytes", &Counters::sent_repair_bytes, true},
    {"sent_routing_bytes", &Counters::sent_routing_bytes, true},
    {"sent_mesh_bytes", &Counters::sent_mesh_bytes, true},
    {"sent_guest_bytes", &Counters::sent_guest_bytes},
    {"sent_header_bytes", &Counters::sent_header_bytes},
    {"meeting_bytes_sent", &Counters::meeting_bytes_sent},
    {"lan_bytes", &Counters::lan_bytes},
    {"media_bytes_received", &Counters::media_bytes_received},
    {"useless_bytes_received", &Counters::useless_bytes_received},
    {"datagrams_sent", &Counters::datagrams_sent, true},
    {"datagrams_received", &Counters::datagrams_received},
    {"bad_datagrams", &Counters::bad_datagrams},
    {"bad_messages", &Counters::bad_messages},
    {"corrupt_frames", &Counters::corrupt_frames},
    {"members_shunned", &Counters::members_shunned},
    {"expired_symbols", &Counters::expired_symbols},
    {"repair_requests", &Counters::repair_requests},
    {"route_changes", &Counters::route_changes, true},
    {"links_opened", &Counters::links_opened},
    {"policed_frames", &Counters::policed_frames},
    {"older_version_greetings", &Counters::older_version_greetings},
    {"newer_version_greetings", &Counters::newer_version_greetings},
    {"failovers_granted", &Counters::failovers_granted},
    {"failovers_refused", &Counters::failovers_refused},
    {"escapes_granted", &Counters::escapes_granted},
    {"escapes_refused", &Counters::escapes_refused},
    {"moves_granted", &Counters::moves_granted},
    {"moves_refused", &Counters::moves_refused},
    {"handovers_granted", &Counters::handovers_granted},
    {"handovers_refused", &Counters::handovers_refused},
    {"reroutes_granted", &Counters::reroutes_granted},
    {"reroutes_refused", &Counters::reroutes_refused},
    {"dials_granted", &Counters::dials_granted},
    {"dials_refused", &Counters::dials_refused},
    {"spare_dials_granted", &Counters::spare_dials_granted},
    {"spare_dials_refused", &Counters::spare_dials_refused},
    {"announcements_granted", &Counters::announcements_granted},
    {"announcements_refused", &Counters::announcements_refused},
    {"inquiries_granted", &Counters::inquiries_granted},
    {"inquiries_refused", &Counters::inquiries_refused},
    {"probes_granted", &Counters::probes_granted},
    {"probes_refused", &Counters::probes_refused},
});
static_assert(sizeof(Counters) == kCounterFields.size() * sizeof(uint64_t), "list every counter above");

}  // namespace tidemesh::lab
