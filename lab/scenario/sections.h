#pragma once

#include "scenario/fields.h"
#include "scenario/scenario.h"

// One reader for each section of a scenario file. Each may look at the sections that come before it.
namespace tidemesh::lab {

inline constexpr Limits kShare{0, 1};
inline constexpr Limits kMoment{0, 86'400};        // seconds
inline constexpr Limits kPeriod{0.001, 86'400};    // seconds
inline constexpr Limits kDelay{0, 10'000};         // milliseconds
inline constexpr Limits kClockError{-1e12, 1e12};  // milliseconds: some thirty years
inline constexpr Limits kLinkRate{1, 1e9};         // kbit/s
inline constexpr Limits kPeerCount{1, 60'000};

NetworkSpec read_network(Fields fields, const std::filesystem::path& folder);
Selector read_selector(Fields fields, const Scenario& scenario);
// One [[event]], with its repeats.
std::vector<ScenarioEvent> read_event(Fields fields, const Scenario& scenario);

}  // namespace tidemesh::lab
