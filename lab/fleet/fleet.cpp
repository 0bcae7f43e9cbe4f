#include "fleet/fleet.h"

#include <sys/resource.h>

#include <algorithm>
#include <cmath>
#include <csignal>
#include <fstream>

#include "client/client.h"
#include "shim/cable.h"
#include "wire/invitation.h"

namespace tidemesh::lab {
namespace {

namespace fs = std::filesystem;

constexpr int kLabAheadBy = 15;

// Leaves out the socket, and any file that vanishes meanwhile.
void copy_files(const fs::path& from, const fs::path& to) {
  std::error_code ignored;
  fs::create_directory(to, from, ignored);
  for (const fs::directory_entry& entry : fs::directory_iterator{from, ignored}) {
    if (entry.is_regular_file(ignored)) fs::copy_file(entry, to / entry.path().filename(), ignored);
  }
}

std::string last_line_of(const fs::path& file) {
  std::ifstream in{file};
  std::string last;
  for (std::string line; std::getline(in, line);) {
    if (!line.empty()) last = line;
  }
  return last;
}

}  // namespace

Result<std::unique_ptr<Fleet>> Fleet::create(const Scenario& scenario, const Cast& cast,
                                             const AddressPlan& plan, fs::path program) {
  if (access(program.c_str(), X_OK) != 0)
    return fail("cannot run {}; make it with ./dev build", program.string());
  std::unique_ptr<Fleet> fleet{new Fleet{scenario, cast}};
  fleet->plan_ = plan;
  fleet->program_ = std::move(program);
  return fleet->furnish().map([&] { return std::move(fleet); });
}

Result<> Fleet::furnish() {
  Result<Fd> shim = open_shim();
  if (!shim) return tl::unexpected{shim.error()};
  shim_ = std::move(*shim);

  std::error_code error;
  std::string name = fs::temp_directory_path(error) / "tidemesh-lab-XXXXXX";
  if (error || !mkdtemp(name.data()))
    return fail("cannot make a folder for the nodes; set TMPDIR to a writable one");
  folder_ = name;

  Duration uptime{};
  for (const PeerSpec& peer : cast_.peers) uptime = std::max(uptime, -peer.clock.offset);
  for (PeerIndex peer = 0; peer < cast_.peers.size(); ++peer) {
    fs::create_directory(folder_of(peer), error);
    Result<PeerClock> clock = PeerClock::create(folder_of(peer) / "clock", cast_.peers[peer].clock, uptime);
    if (!clock) return tl::unexpected{clock.error()};
    members_.push_back({std::move(*clock)});
  }
  return {};
}

Fleet::~Fleet() {
  for (PeerIndex peer = 0; peer < members_.size(); ++peer) signal(peer, SIGKILL);
  members_.clear();
  std::error_code ignored;
  if (!folder_.empty()) fs::remove_all(folder_, ignored);
}

Result<> Fleet::start(PeerIndex peer, const Launch& launch) {
  Member& member = members_[peer];
  member.process.reset();
  member.told_to_end = false;

  const fs::path state = folder_of(peer) / "state";
  std::error_code ignored;
  if (launch.disk != Disk::keep) fs::remove_all(state, ignored);
  if (launch.disk == Disk::old) copy_files(folder_of(peer) / "old", state);
  return Process::start(invocation_for(peer, launch)).map([&](Process process) {
    member.process.emplace(std::move(process));
  });
}

Invocation Fleet::invocation_for(PeerIndex peer, const Launch& launch) const {
  const PeerSpec& spec = cast_.peers[peer];
  Invocation invocation{
      .words = {program_, launch.founds ? "host" : "join", "--state", folder_of(peer) / "state", "--listen",
                plan_.inside(peer).to_string(), "--name", launch.name.empty() ? spec.name : launch.name,
                "--no-port-mapping"},
      .variables = {fmt::format("LD_PRELOAD=/proc/self/fd/{}", shim_.get()),
                    fmt::format("{}={}", kClockErrorVariable, (folder_of(peer) / "clock").string()),
                    "ASAN_OPTIONS=verify_asan_link_order=0",
                    // Keeps the settings of whoever runs the lab out of it.
                    fmt::format("XDG_CONFIG_HOME={}", folder_.string())},
      .log = log(peer)};
  if (const std::string& cable = members_[peer].cable_path; !cable.empty())
    invocation.variables.push_back(fmt::format("{}={}", kCableVariable, cable));
  if (launch.cap)
    invocation.words.push_back(fmt::format("--cap-kbps={:.0f}", std::floor(launch.cap->kbps())));
  // The LAN leads through the switch too, so the node must name an address there as its own.
  if (spec.site) invocation.words.push_back("--advertise=" + plan_.on_lan(peer).to_string());
  if (launch.founds) {
    invocation.words.push_back(fmt::format("--deadline-ms={:.0f}", std::floor(to_ms(scenario_.deadline))));
    if (scenario_.proves_deadline) invocation.words.push_back("--prove-deadline");
  }
  if (!launch.invitation.empty()) invocation.variables.push_back("TIDEMESH_INVITATION=" + launch.invitation);
  invocation.words.insert(invocation.words.end(), launch.flags.begin(), launch.flags.end());
  return invocation;
}

void Fleet::signal(PeerIndex peer, int number) {
  Member& member = members_[peer];
  if (member.process) member.process->signal(number);
  member.told_to_end |= number == SIGKILL || number == SIGTERM;
}

void Fleet::keep_old_disk(PeerIndex peer) { copy_files(folder_of(peer) / "state", folder_of(peer) / "old"); }

std::vector<std::string> Fleet::poll_deaths() {
  std::vector<std::string> deaths;
  for (PeerIndex peer = 0; peer < members_.size(); ++peer) {
    Member& member = members_[peer];
    const auto end = member.process ? member.process->poll_end() : std::nullopt;
    if (!end || member.told_to_end) continue;
    deaths.push_back(
        fmt::format("{} ended by itself ({}): {}", cast_.peers[peer].name, *end, last_line_of(log(peer))));
  }
  return deaths;
}

fs::path Fleet::socket(PeerIndex peer) const { return socket_in(folder_of(peer) / "state"); }

std::optional<ProcessUsage> Fleet::usage(PeerIndex peer) const {
  const Member& member = members_[peer];
  return member.process && !member.told_to_end ? member.process->usage() : std::nullopt;
}

CoreWaits Fleet::take_waits(PeerIndex peer) {
  std::optional<Process>& process = members_[peer].process;
  return process ? process->take_waits() : CoreWaits{};
}

Result<std::string> Fleet::with_first_doors(std::string_view invitation) const {
  return Invitation::parse(invitation).map([&](Invitation parsed) {
    parsed.doors.clear();
    for (const PeerIndex door : cast_.doors) parsed.doors.push_back(plan_.outside(door));
    return parsed.to_string();
  });
}

fs::path Fleet::program_beside_this_one() {
  return fs::read_symlink("/proc/self/exe").replace_filename("tidemesh");
}

void claim_resources() {
  rlimit descriptors;
  if (getrlimit(RLIMIT_NOFILE, &descriptors) == 0) {
    descriptors.rlim_cur = descriptors.rlim_max;
    setrlimit(RLIMIT_NOFILE, &descriptors);
  }
  setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, 0) - kLabAheadBy);
}

}  // namespace tidemesh::lab
