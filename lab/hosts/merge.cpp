#include "hosts/merge.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>
#include <ranges>

namespace tidemesh::lab {
namespace {

// A frame is in its host's record only once the node has answered, and others may play it sooner.
constexpr Duration kAnswerTime = 100ms;

void add_all(std::vector<PeerIndex>& to, const std::vector<PeerIndex>& more) {
  std::vector<PeerIndex> both;
  std::ranges::set_union(to, more, std::back_inserter(both));
  to = std::move(both);
}

// Folds each fault into an earlier one that `belongs(earlier, it)`.
std::vector<Fault> fold(const std::vector<Fault>& faults, const auto& belongs) {
  std::vector<Fault> folded;
  for (const Fault& fault : faults) {
    const auto home =
        std::ranges::find_if(folded, [&](const Fault& earlier) { return belongs(earlier, fault); });
    if (home == folded.end()) {
      folded.push_back(fault);
      continue;
    }
    add_all(home->who, fault.who);
    add_all(home->from, fault.from);
    home->span = {std::min(home->span.from, fault.span.from), std::max(home->span.to, fault.span.to)};
  }
  return folded;
}

// Every host has chosen for all, but only what it did to its own peers happened.
std::vector<Fault> scripted_faults(const std::vector<HostIndex>& layout,
                                   std::span<const HostAccount> accounts) {
  std::vector<Fault> faults;
  for (HostIndex host = 0; host < accounts.size(); ++host) {
    for (Fault fault : accounts[host].faults) {
      std::erase_if(fault.who, [&](PeerIndex peer) { return layout[peer] != host; });
      if (!fault.who.empty()) faults.push_back(std::move(fault));
    }
  }
  return fold(faults, [](const Fault& a, const Fault& b) {
    return std::tie(a.kind, a.span, a.from, a.one_way) == std::tie(b.kind, b.span, b.from, b.one_way);
  });
}

std::vector<Fault> cuts_between_hosts(const std::vector<HostIndex>& layout,
                                      std::span<const HostAccount> accounts, Duration end) {
  std::vector<Fault> cuts;
  for (HostIndex listener = 0; listener < accounts.size(); ++listener) {
    for (const auto& [speaker, span] : accounts[listener].trunk.silences) {
      const bool is_a_loss = span.to == kOpenEnded && !(accounts[speaker].final && accounts[listener].final);
      const Fault cut{FaultKind::cut, span, peers_on(speaker, layout), peers_on(listener, layout), true};
      if (span.from < end && !is_a_loss && !cut.who.empty() && !cut.from.empty()) cuts.push_back(cut);
    }
  }
  // One cut is noticed by many hosts, each within a beat or two of the others.
  const auto at_once = [](const Fault& a, const Fault& b) {
    return std::chrono::abs(a.span.from - b.span.from) < 500ms &&
           std::chrono::abs(a.span.to - b.span.to) < 500ms;
  };
  cuts = fold(cuts, [&](const Fault& a, const Fault& b) { return a.who == b.who && at_once(a, b); });
  return fold(cuts, [&](const Fault& a, const Fault& b) { return a.from == b.from && at_once(a, b); });
}

std::string names_of_hosts(const std::vector<PeerIndex>& peers, const HostList& hosts,
                           const std::vector<HostIndex>& layout) {
  std::vector<std::string_view> names;
  for (HostIndex host = 0; host < hosts.all.size(); ++host) {
    if (std::ranges::any_of(peers, [&](PeerIndex peer) { return layout[peer] == host; }))
      names.push_back(hosts.all[host].name);
  }
  return fmt::format("{}", fmt::join(names, ", "));
}

Fault crash_at(Duration at, const std::vector<PeerIndex>& peers, Record& record) {
  for (const PeerIndex peer : peers) {
    for (std::vector<Span>* spans : {&record.peers[peer].runs, &record.peers[peer].cameras}) {
      if (!spans->empty() && spans->back().to == kOpenEnded)
        spans->back().to = std::max(at, spans->back().from);
    }
  }
  return {FaultKind::crash, {at}, peers};
}

size_t drop_uncheckable_frames(Duration first_loss, const std::vector<HostIndex>& layout,
                               std::span<const HostAccount> accounts, Record& record) {
  std::map<StreamId, FrameNumber> known_up_to;
  for (PeerIndex source = 0; source < layout.size(); ++source) {
    for (const SentFrame& frame : record.peers[source].sent) {
      if (frame.number)
        known_up_to[frame.stream] = accounts[layout[source]].final ? UINT32_MAX : *frame.number;
    }
  }
  size_t dropped = 0;
  for (PeerLog& log : record.peers) {
    dropped += std::erase_if(log.played, [&](const PlayedFrame& frame) {
      if (frame.at < first_loss - kAnswerTime) return false;
      const auto known = known_up_to.find(frame.stream);
      return known == known_up_to.end() || frame.number > known->second;
    });
  }
  return dropped;
}

HostLinks links_of(HostIndex host, std::span<const HostAccount> accounts) {
  const TrunkTally& own = accounts[host].trunk;
  HostLinks links{own.clock_uncertainty, own.delay, std::reduce(own.received.begin(), own.received.end()),
                  own.late};
  // Counts that were not taken at the end cannot be compared.
  for (HostIndex sender = 0; sender < accounts.size() && accounts[host].final; ++sender) {
    if (!accounts[sender].final) continue;
    const uint64_t sent = accounts[sender].trunk.sent[host];
    links.lost += sent - std::min(sent, own.received[sender]);
  }
  return links;
}

// A host lags if it was late in 8 of the daily call's 45 scored seconds, or as often in another call.
bool lags(const HostAccount& account, const Scenario& scenario) {
  const auto scored = std::views::drop(account.seconds, scenario.warmup / 1s);
  const auto late = std::ranges::count_if(scored, &HostSecond::is_late);
  return late > 0 && late * 45 >= std::ranges::ssize(scored) * 8;
}

}  // namespace

void merge_accounts(const HostList& hosts, const std::vector<HostIndex>& layout,
                    std::span<const HostAccount> accounts, Record& record) {
  record.lag = {};
  record.deaths.clear();
  record.on_laggards.clear();
  record.faults = scripted_faults(layout, accounts);
  for (const Fault& cut : cuts_between_hosts(layout, accounts, record.scenario.duration)) {
    record.faults.push_back(cut);
    record.remarks.push_back(
        fmt::format("from {:.2f} to {:.2f} s nothing from {} reached {}; judged as a cut",
                    to_seconds(cut.span.from), to_seconds(std::min(cut.span.to, record.scenario.duration)),
                    names_of_hosts(cut.who, hosts, layout), names_of_hosts(cut.from, hosts, layout)));
  }

  Duration first_loss = kOpenEnded;
  for (HostIndex host = 0; host < accounts.size(); ++host) {
    const HostAccount& account = accounts[host];
    record.hosts.push_back({hosts.all[host].name, account.usage, links_of(host, accounts), account.seconds});
    if (lags(account, record.scenario)) add_all(record.on_laggards, peers_on(host, layout));
    record.lag.merge(account.lag);
    record.deaths.insert(record.deaths.end(), account.deaths.begin(), account.deaths.end());
    if (account.final) continue;
    first_loss = std::min(first_loss, account.complete_until);
    record.faults.push_back(crash_at(account.complete_until, peers_on(host, layout), record));
    record.remarks.push_back(fmt::format("{} was lost at {:.2f} s; judged as a crash of its {} peers",
                                         hosts.all[host].name, to_seconds(account.complete_until),
                                         record.faults.back().who.size()));
  }
  if (first_loss != kOpenEnded) {
    record.remarks.push_back(
        fmt::format("{} played frames were sent after their host's record ends, and are left out",
                    drop_uncheckable_frames(first_loss, layout, accounts, record)));
  }
  std::ranges::stable_sort(record.faults, {}, [](const Fault& fault) { return fault.span.from; });
}

}  // namespace tidemesh::lab
