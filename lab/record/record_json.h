#pragma once

#include <nlohmann/json.hpp>

#include "record/counters.h"
#include "record/record.h"

// How a record's types are spelt in JSON: lab/record/README.md describes it.
namespace nlohmann {

template <>
struct adl_serializer<tidemesh::Duration> {
  static void to_json(json& out, tidemesh::Duration time) {
    out = time == tidemesh::lab::kOpenEnded ? json{} : json(time.count());
  }
  static void from_json(const json& in, tidemesh::Duration& time) {
    time = in.is_null() ? tidemesh::lab::kOpenEnded : tidemesh::Duration{in.get<int64_t>()};
  }
};

template <>
struct adl_serializer<tidemesh::Rate> {
  static void to_json(json& out, tidemesh::Rate rate) { out = rate.kbps(); }
  static void from_json(const json& in, tidemesh::Rate& rate) {
    rate = tidemesh::Rate::from_kbps(in.get<double>());
  }
};

template <typename T>
struct adl_serializer<std::optional<T>> {
  static void to_json(json& out, const std::optional<T>& value) { out = value ? json(*value) : json{}; }
  static void from_json(const json& in, std::optional<T>& value) {
    value = in.is_null() ? std::nullopt : std::optional{in.get<T>()};
  }
};

template <typename T>
struct adl_serializer<std::shared_ptr<const T>> {
  static void to_json(json& out, const std::shared_ptr<const T>& value) { out = *value; }
  static void from_json(const json& in, std::shared_ptr<const T>& value) {
    value = std::make_shared<const T>(in.get<T>());
  }
};

template <>
struct adl_serializer<tidemesh::Counters> {
  static void to_json(json& out, const tidemesh::Counters& counters) {
    for (const auto& field : tidemesh::lab::kCounterFields)
      out[std::string{field.name}] = counters.*field.member;
  }
  static void from_json(const json& in, tidemesh::Counters& counters) {
    for (const auto& field : tidemesh::lab::kCounterFields) {
      counters.*field.member = in.value(std::string{field.name}, uint64_t{0});
    }
  }
};

}  // namespace nlohmann

namespace tidemesh {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RateRange, min, max)

}  // namespace tidemesh

namespace tidemesh::lab {

NLOHMANN_JSON_SERIALIZE_ENUM(Nat, {{Nat::none, "none"}, {Nat::cone, "cone"}, {Nat::symmetric, "symmetric"}})

NLOHMANN_JSON_SERIALIZE_ENUM(Cap, {{Cap::line, "line"}, {Cap::none, "none"}, {Cap::fixed, "fixed"}})

inline void to_json(nlohmann::json& out, FaultKind kind) { out = name_of(kind); }
inline void from_json(const nlohmann::json& in, FaultKind& kind) {
  for (size_t i = 0; i < std::variant_size_v<Action>; ++i) {
    kind = static_cast<FaultKind>(i);
    if (name_of(kind) == in.get<std::string>()) return;
  }
  throw std::invalid_argument{"unknown kind of fault"};
}

// Of a scenario, only what still matters once its cast is drawn and its events have fallen.
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(NetworkSpec, regions, rtt, loss, loss_burst, jitter,
                                                duplicate, corrupt, slower)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Group, name, count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Expectation, from, to, at_least, at_most)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Scenario, file, name, seed, duration, warmup, deadline, network, groups,
                                   expectations)

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LinkSpec, up, down, access, asymmetry, buffer, loss, loss_burst,
                                   burst_bytes, mtu, bulk_up, bulk_down)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ClockSpec, offset, drift_ppm)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(PeerSpec, name, group, region, link, nat, clock, door, camera,
                                                cap, fixed_cap, site, stall, stall_every, hiccup, guest,
                                                udp_blocked, pod, extension, jitter)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TraceFrame, bytes, key)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Trace, name, frames)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Camera, peer, rates, fps, trace, talking, thumbnail)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Cast, peers, cameras, sites)

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Span, from, to)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Fault, kind, span, who, from, one_way)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SentFrame, at, stream, number, hash, bytes, key)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(MissedRange, at, stream, first, last)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TargetChange, at, rate)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(WatchChange, at, all, cameras, small)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LinkChange, at, link, told_cap)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CounterSample, at, counters)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ProcessSample, at, cpu, peak_rss_bytes, kernel, core_wait,
                                                disk_wait)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(OfferedBytes, slots)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HostUsage, peers, cores, busy_cores, lab_cores, memory_bytes, delivered,
                                   dropped, lag)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HostLinks, clock_uncertainty, delay, received, late, lost)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HostSecond, datagrams, late, dropped, busy_cores, core_wait)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(HostLog, name, usage, links, seconds)
// Played frames are too many for JSON, and have a file of their own.
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PeerLog, runs, cameras, watches, links, targets, sent, missed, offered,
                                   inbound, counters, process, file_waits, room)

}  // namespace tidemesh::lab
