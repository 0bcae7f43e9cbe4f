// Simulates a scenario, and prints as JSON lines what its chair is shown each second, then what that cost and
// what the judge found. See ../README.md.

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "judge/judge.h"
#include "overview/overseer.h"
#include "session/overview_json.h"
#include "sim/simulation.h"

namespace tidemesh::lab {
namespace {

using Json = nlohmann::json;

struct Traffic {
  uint64_t sent = 0;
  uint64_t received = 0;
};

Json cost_of(const Record& record, const std::vector<Traffic>& traffic) {
  const auto kbps = [&](uint64_t bytes) {
    return Rate::of(static_cast<double>(bytes), record.scenario.duration).kbps();
  };
  uint64_t sent = 0;
  uint64_t nodes = 0;
  for (const Traffic& each : traffic) sent += each.sent, nodes += each.sent > 0;
  const Traffic& chair = traffic[record.cast.doors.front()];
  return {{"chair_kbps", kbps(chair.sent + chair.received)},
          {"mean_sent_kbps", kbps(sent / std::max<uint64_t>(nodes, 1))},
          {"most_received_kbps", kbps(std::ranges::max(traffic, {}, &Traffic::received).received)}};
}

void watch(const Scenario& scenario, const api::GetOverview& request, unsigned threads) {
  Record record{scenario, draw_cast(scenario).value()};
  std::vector<Traffic> traffic(record.cast.peers.size());
  SimOptions options{.threads = threads};
  Duration next = 1s;
  options.on_turn = [&](Duration now, PeerIndex peer, Node& node, Instant reading) {
    const overview::Collector& collector = node.overseer().collector();
    traffic[peer] = {collector.bytes_sent(), collector.bytes_received()};
    if (peer != record.cast.doors.front() || now < next) return;
    next += 1s;
    if (const Result<api::Overview> shown = answer_overview(reading, node, node.id(), request))
      fmt::print("{}\n", Json{{"at_s", now / 1s}, {"overview", Json::parse(shown->json)}}.dump());
  };
  simulate(record, options);
  const Verdict verdict = judge(record, threads);
  Json outcome = cost_of(record, traffic);
  for (const char* figure : {"served_pairs", "on_time", "speech_on_time", "rate_kbps"})
    outcome[figure] = verdict.figures[figure].value_or(0);
  fmt::print("{}\n", outcome.dump());
}

}  // namespace
}  // namespace tidemesh::lab

int main(int count, char** words) {
  using namespace tidemesh;
  const Result<lab::Scenario> scenario =
      count == 4 ? lab::load_scenario(words[1]) : fail("usage: watch_overview SCENARIO REQUEST_JSON THREADS");
  if (!scenario) {
    fmt::print(stderr, "{}\n", scenario.error().message);
    return 2;
  }
  lab::watch(*scenario, {words[2]}, static_cast<unsigned>(std::max(std::atoi(words[3]), 1)));
}
