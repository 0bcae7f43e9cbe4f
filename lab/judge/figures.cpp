#include "judge/figures.h"

#include "judge/costs.h"

namespace tidemesh::lab {
namespace {

template <typename T>
std::optional<double> ratio(std::optional<T> a, std::optional<T> b) {
  if (!a || !b || *b == 0) return std::nullopt;
  return static_cast<double>(*a) / static_cast<double>(*b);
}

std::optional<double> in_units(std::optional<Duration> time, double (*convert)(Duration)) {
  return time ? std::optional{convert(*time)} : std::nullopt;
}

// Nothing if so many were still waiting at the end.
std::optional<Duration> file_wait(const Record& record, int percent) {
  std::vector<Duration> waits;
  for (const PeerLog& peer : record.peers) {
    for (const Span& wait : peer.file_waits) waits.push_back(wait.to - wait.from);
  }
  if (waits.empty() || percentile(waits, percent) > record.scenario.duration) return std::nullopt;
  return percentile(waits, percent);
}

// A figure that has no value because nothing of its kind happened cannot miss a goal. Any other can.
bool may_be_absent(std::string_view key) {
  constexpr std::array<std::string_view, 7> kKeys{"recovery_s", "settle_s",   "join_s",    "cores_per_peer",
                                                  "max_cores",  "max_rss_mb", "lab_lag_ms"};
  return std::ranges::find(kKeys, key) != kKeys.end();
}

}  // namespace

std::optional<double> Figures::operator[](std::string_view key) const {
  const auto found = std::ranges::find(list, key, &Figure::key);
  return found == list.end() ? std::nullopt : found->value;
}

Figures make_figures(const Evidence& evidence, Span window, const WindowScore& score,
                     const Recovery& recovery, const Breaches& breaches, Span counted_span) {
  const Record& record = evidence.record;
  std::optional<double> lowest_rate;
  std::optional<double> highest_rate;
  for (CameraIndex camera = 0; camera < record.cast.cameras.size(); ++camera) {
    keep_lowest(lowest_rate, evidence.targets.mean_kbps(camera, window));
    keep_highest(highest_rate, evidence.targets.mean_kbps(camera, window));
  }
  const Counters counters = counted(record, window);
  const ProcessCosts process = process_costs(record, window);
  const auto join = score.joins.empty() ? std::nullopt : std::optional{percentile(score.joins, 95)};
  const auto switching =
      score.switches.empty() ? std::nullopt : std::optional{percentile(score.switches, 95)};
  const Downloads download = downloads(record, window);
  const auto count = [&](Breach breach) { return static_cast<double>(breaches.count(breach, counted_span)); };

  return {{
      {"served_pairs", score.served.share()},
      {"rate_kbps", lowest_rate},
      {"fairness", ratio(lowest_rate, highest_rate)},
      {"eligible_share", ratio<uint64_t>(score.eligible.all, score.scored.all)},
      {"on_time", score.eligible.share()},
      {"speech_on_time", score.speech.share()},
      {"worst_pair", score.worst_pair},
      {"watchable", score.watchable.share()},
      {"freeze_ms", in_units(score.freeze, to_ms)},
      {"delay_p50_ms", score.delays.quantile_ms(0.5)},
      {"delay_p99_ms", score.delays.quantile_ms(0.99)},
      {"worst_receiver_p99_ms", score.worst_receiver_p99_ms},
      {"excess_p99_ms", score.excess.quantile_ms(0.99)},
      {"upload_per_useful", ratio<uint64_t>(offered_bytes(record, window), score.played_bytes)},
      {"useless_share", ratio<uint64_t>(counters.useless_bytes_received, counters.media_bytes_received)},
      {"recovery_s", in_units(recovery.worst_time(window), to_seconds)},
      {"settle_s", in_units(evidence.targets.settling_time(window), to_seconds)},
      {"join_s", in_units(join, to_seconds)},
      {"wrong_frames", count(Breach::wrong_frame)},
      {"misordered_frames", count(Breach::misordered_frame)},
      {"late_frames", count(Breach::late_frame)},
      {"unreported_misses", count(Breach::unreported_miss)},
      {"cap_breaches", count(Breach::over_cap)},
      {"cores_per_peer", process.cores_per_peer},
      {"max_cores", process.max_cores},
      {"max_rss_mb", process.max_rss_mb},
      {"lab_lag_ms", in_units(record.lag.near_worst(), to_ms)},
      {"site_copies", site_copies(record, window)},
      {"switch_s", in_units(switching, to_seconds)},
      {"download_kbps", download.mean_kbps},
      {"worst_download_kbps", download.worst_kbps},
      {"downlink_load", worst_downlink_load(record, window)},
      {"unexcused_freeze_ms", in_units(score.unexcused_freeze, to_ms)},
      {"file_s", in_units(file_wait(record, 100), to_seconds)},
      {"file_median_s", in_units(file_wait(record, 50), to_seconds)},
      {"large_served_pairs", score.large_served.share()},
  }};
}

std::vector<std::string> check_expectation(const Expectation& expectation, const Figures& figures) {
  std::vector<std::string> missed;
  const auto check = [&](const std::map<std::string, double>& goals, std::string_view bound, auto meets) {
    for (const auto& [key, goal] : goals) {
      const auto value = figures[key];
      if (value ? meets(*value, goal) : may_be_absent(key)) continue;
      missed.push_back(fmt::format("{} from {:g} to {:g} s was {}, and should be {} {:g}", key,
                                   to_seconds(expectation.from), to_seconds(expectation.to),
                                   value ? fmt::format("{:g}", *value) : "not measured", bound, goal));
    }
  };
  check(expectation.at_least, "at least", std::greater_equal{});
  check(expectation.at_most, "at most", std::less_equal{});
  return missed;
}

}  // namespace tidemesh::lab
