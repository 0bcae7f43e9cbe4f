#include "run/run.h"

#include <future>
#include <numeric>

#include "director/director.h"
#include "hosts/hosts.h"
#include "run/busiest.h"
#include "run/crew.h"
#include "run/interrupts.h"
#include "run/second_meter.h"
#include "run/usage_meter.h"

namespace tidemesh::lab {
namespace {

constexpr Duration kTurn = 2ms;
// A host that is killed takes with it up to this much of its record.
constexpr Duration kCollectEvery = 100ms;
constexpr Duration kBusiestLead = 100ms;

// One host's run, from start to end.
class Production {
 public:
  Production(Record& record, const RunOptions& options)
      : record_(record),
        options_(options),
        director_(record.scenario, record.cast),
        busiest_(record.scenario, record.peers.size(), options.hosts ? kBusiestLead : 0s) {}

  // The switch and the hosts hand each other parcels, so one must stop before either goes.
  ~Production() {
    if (network_) network_->stop();
  }

  Result<> run() {
    Result<> going = set_up().and_then([&] { return await_zero(); });
    by_second_ = {};  // leaves out the wait for the other hosts
    while (going && clock_.now() < record_.scenario.duration) going = turn();
    return going.and_then([&] { return wind_up(); });
  }

 private:
  Result<> set_up() {
    std::vector<PeerIndex> peers(record_.peers.size());
    std::iota(peers.begin(), peers.end(), 0);
    std::optional<Switch::Part> part;
    if (options_.hosts) {
      if (const Result<> opened = keep(Hosts::open(*options_.hosts, record_, clock_), hosts_); !opened)
        return opened;
      peers = hosts_->own_peers();
      part = {peers, std::bind_front(&Hosts::send_away, hosts_.get())};
    }
    return keep(Switch::start(record_.scenario, record_.cast, clock_, part, options_.shares_memory), network_)
        .and_then([&] {
          return keep(Fleet::create(record_.scenario, record_.cast, network_->plan(), options_.program),
                      fleet_);
        })
        .map([&] {
          for (const auto& [peer, cable] : network_->cables()) fleet_->plug_in(peer, cable.path());
          crew_.emplace(record_, peers, clock_, *network_, *fleet_, options_.node_flags);
        });
  }

  template <typename T>
  static Result<> keep(Result<T> made, T& place) {
    return std::move(made).map([&](T value) { place = std::move(value); });
  }

  Result<> await_zero() {
    if (hosts_) return hosts_->meet(std::bind_front(&Switch::accept, network_.get()), Interrupts::check);
    clock_.set_zero(api_now());
    return {};
  }

  Result<> turn() {
    const Duration now = clock_.now();
    while (const auto count = busiest_.take_due(now))
      share(fact::RecentlySent{count->moment, crew_->bytes_sent(count->span)});
    for (const Fact& fact : crew_->take_news()) share(fact);
    if (hosts_) std::ranges::for_each(hosts_->exchange(), std::bind_front(&Production::learn, this));
    direct(now);
    crew_->hiccup();
    if (const Result<> launched = crew_->launch_waiting(); !launched) return launched;
    if (now >= collected_at_ + kCollectEvery) collect(now);
    if (!record_.deaths.empty() && !crew_->has_a_meeting()) return fail("{}", record_.deaths.front());

    std::this_thread::sleep_for(std::clamp<Duration>(
        std::min({director_.next_at(), crew_->next_hiccup(), now + kTurn}) - clock_.now(), kTurn / 10,
        kTurn));
    return Interrupts::check();
  }

  void share(const Fact& fact) {
    learn(fact);
    if (hosts_) hosts_->tell(fact);
  }

  void learn(const Fact& fact) {
    if (const auto* sent = get_if<fact::RecentlySent>(&fact)) busiest_.add(*sent);
    crew_->learn(fact);
  }

  void direct(Duration now) {
    for (Duration at; (at = director_.next_at()) <= now;) {
      if (!busiest_.ready(at, now, hosts_ ? hosts_->count_in_touch() : 1)) return;
      for (const Cue& cue : director_.advance([&](PeerIndex peer) { return busiest_.bytes(at, peer); })) {
        crew_->perform(cue, at);
      }
    }
  }

  void collect(Duration now) {
    const Duration before = std::exchange(collected_at_, now);
    crew_->collect();
    for (const std::string& death : fleet_->poll_deaths()) {
      record_.deaths.push_back(fmt::format("at {:.1f} s {}", to_seconds(now), death));
    }
    take_stock(now);
    if (before < record_.scenario.warmup && now >= record_.scenario.warmup) meter_.restart();
    if (before / 1s != now / 1s) options_.on_second(now, usage_);
    if (hosts_) hosts_->report(now, usage_, by_second_.seconds());
  }

  void take_stock(Duration now) {
    SwitchTally tally = network_->tally();
    by_second_.update(now, tally, crew_->nodes_lag());
    tally.lag.merge(crew_->users_lag());
    tally.lag.merge(crew_->nodes_lag());
    tally.lag.add(Duration::max(), tally.dropped);  // never moved at all
    record_.lag = std::move(tally.lag);
    record_.faults = director_.faults();
    meter_.update(usage_);
    usage_.peers = static_cast<uint32_t>(crew_->peers().size());
    usage_.delivered = tally.delivered;
    usage_.dropped = tally.dropped;
    usage_.lag = record_.lag.near_worst().value_or(0s);
  }

  Result<> wind_up() {
    collect(record_.scenario.duration);
    crew_->close();
    // The run is worth more than its logs, so it is reported all the same.
    if (const Result<> kept = options_.logs ? crew_->keep_logs(*options_.logs) : Result<>{}; !kept)
      record_.remarks.push_back(kept.error().message);
    if (hosts_) return hosts_->part(usage_, by_second_.seconds(), Interrupts::check);
    record_.hosts = {{.name = "this machine", .usage = usage_, .seconds = by_second_.seconds()}};
    return {};
  }

  Record& record_;
  const RunOptions& options_;
  TrueClock clock_;
  Director director_;
  Busiest busiest_;
  UsageMeter meter_;
  SecondMeter by_second_;
  HostUsage usage_;
  Duration collected_at_{};

  std::unique_ptr<Switch> network_;
  std::unique_ptr<Hosts> hosts_;
  std::unique_ptr<Fleet> fleet_;
  std::optional<Crew> crew_;
};

}  // namespace

Result<> run_scenario(Record& record, const RunOptions& options) {
  for (const ScenarioEvent& event : record.scenario.events) {
    if (!holds_alternative<TurnCheat>(event.action)) continue;
    return fail("{}: event[{}].do: only `sim` can play \"cheat\"", record.scenario.file, event.entry);
  }
  if (std::ranges::any_of(record.cast.peers, &PeerSpec::udp_blocked))
    return fail("{}: only `sim` can play `udp_blocked`", record.scenario.file);
  if (record.scenario.rooms) return fail("{}: only `sim` can play `[rooms]`", record.scenario.file);
  if (record.scenario.hosts)
    return fail("{}: only `sim` can play [hosts]; real ones are named with --hosts", record.scenario.file);
  record.real_processes = true;
  if (options.shares_memory) {
    record.remarks.push_back(
        "datagrams passed through shared memory, so a node's processor time lacks the kernel's work on them");
  }
  const Interrupts interrupts;
  // On a thread of its own, so that its raised priority ends with it.
  std::future<Result<>> outcome = std::async(std::launch::async, [&] {
    claim_resources();
    return Production{record, options}.run();
  });
  return outcome.get();
}

}  // namespace tidemesh::lab
