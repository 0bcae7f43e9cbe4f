#include <unistd.h>

#include "command/command.h"
#include "fleet/fleet.h"
#include "fleet/ticker.h"
#include "record/record_files.h"
#include "run/run.h"

namespace tidemesh::lab {
namespace {

struct RunFlags {
  ScenarioFlags scenario;
  OutputFlags output;
  std::filesystem::path program = Fleet::program_beside_this_one();
  std::vector<std::string> node_flags;
  std::optional<std::filesystem::path> logs;
  std::vector<std::string> hosts;
  HostIndex host_index = kFirstHost;
  // Larger packets between hosts carry several datagrams each. Not the route's own by default, since a
  // narrower hop further on would lose them. Raise it on one network with jumbo frames. See
  // journal/shared-hosts.md.
  size_t mtu = kUsualMtu;
  // Datagrams wait a little to share a packet between hosts, which saves each some 0.4 of a core and halves
  // the lab's lag. Off, because the hosts' network is the shared bottleneck that the daily call must survive.
  // Turn it on to measure anything else on many hosts. See journal/real-start.md.
  bool share_packets = false;
  // Datagrams pass between the nodes and the switch without the kernel, so a host carries far more nodes.
  // Off, because a node then seems cheaper than it is. Turn it on when the hosts are short of cores, and a
  // node's cost is not the question. See journal/lab-cost.md.
  bool share_memory = false;
};

// One line that is rewritten on a terminal, and one for each 10 s elsewhere.
void show_progress(const Record& record, Duration now, const HostUsage& usage) {
  const bool terminal = isatty(STDERR_FILENO);
  const bool last = now >= record.scenario.duration;
  if (!terminal && !last && now / 1s % 10 != 0) return;
  fmt::print(stderr, "{}: {:.0f} of {:.0f} s, {} nodes here, {:.1f} cores busy, the lab {:.1f} ms behind {}",
             record.scenario.name, to_seconds(now), to_seconds(record.scenario.duration), usage.peers,
             usage.busy_cores, to_ms(usage.lag), terminal && !last ? '\r' : '\n');
}

// A host that is not the first judges nothing. It can keep its own part, in case the first was lost.
Result<int> conclude_part(const Record& record, const RunFlags& flags) {
  for (const std::string& remark : record.remarks) fmt::print("{}\n", remark);
  fmt::print("This host has played its part. The report is {}'s to give.\n", flags.hosts[kFirstHost]);
  const Result<> written =
      flags.output.record ? write_record(record, *flags.output.record, flags.host_index) : Result<>{};
  return written.map([] { return 0; });
}

Result<int> run_for_real(const RunFlags& flags) {
  Result<Record> record = flags.output.check().and_then([&] { return flags.scenario.load(); });
  if (!record) return tl::unexpected{record.error()};
  RunOptions options{.program = flags.program,
                     .node_flags = flags.node_flags,
                     .logs = flags.logs,
                     .shares_memory = flags.share_memory,
                     .on_second = std::bind_front(show_progress, std::cref(*record))};
  if (!flags.hosts.empty()) {
    const Result<HostList> hosts = resolve_hosts(flags.hosts, flags.host_index, flags.mtu);
    if (!hosts) return tl::unexpected{hosts.error()};
    options.hosts = *hosts;
    options.hosts->shares_packets = flags.share_packets;
  }
  return run_scenario(*record, options).and_then([&] {
    if (flags.host_index != kFirstHost) return conclude_part(*record, flags);
    return flags.output.conclude(*record, static_cast<unsigned>(usable_cores()));
  });
}

}  // namespace

Command add_run_command(CLI::App& app) {
  const auto flags = std::make_shared<RunFlags>();
  CLI::App* parser = app.add_subcommand("run", "Play a scenario on real processes, one for each peer");
  flags->scenario.add_to(*parser);
  flags->output.add_to(*parser);
  parser->add_option("--program", flags->program, "The node to run (default: tidemesh beside this program)");
  parser
      ->add_option("--node-flag", flags->node_flags,
                   "For every node, as in --node-flag=--batch-ms=1; repeatable")
      ->allow_extra_args(false);
  parser->add_option("--logs", flags->logs,
                     "Keep what each node printed, and its last status, in this folder");
  parser->add_flag("--share-memory", flags->share_memory,
                   "Pass the nodes' datagrams through memory, which spares the kernel");
  auto* hosts =
      parser
          ->add_option("--hosts", flags->hosts, "A,B,C: share the run between these, each NAME or NAME:PORT")
          ->delimiter(',')
          ->allow_extra_args(false);
  auto* index = parser->add_option("--host-index", flags->host_index,
                                   "Which of them this is, from 0; the first reports");
  parser->add_option("--mtu", flags->mtu, "The largest IP packet to send to the other hosts")
      ->check(CLI::Range(kUsualMtu, kLargestMtu))
      ->capture_default_str()
      ->needs(hosts);
  parser
      ->add_flag("--share-packets", flags->share_packets,
                 "Let datagrams wait a little to cross in one packet")
      ->needs(hosts);
  hosts->needs(index);
  index->needs(hosts);
  return {parser, [flags] { return run_for_real(*flags); }};
}

}  // namespace tidemesh::lab
