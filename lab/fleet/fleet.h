#pragma once

#include <memory>
#include <span>

#include "fleet/peer_clock.h"
#include "fleet/process.h"
#include "network/addresses.h"

namespace tidemesh::lab {

// How to start one run of a node.
struct Launch {
  bool founds = false;
  std::string invitation;  // none to found the meeting, or to come back from a kept disk
  Disk disk = Disk::empty;
  std::optional<Rate> cap;
  std::string name;  // by default the cast's
  std::vector<std::string> flags{"--no-page"};
};

// Real `tidemesh` processes behind a Switch, each with its own state folder and its own wrong clocks.
// Destroying it kills them all and removes their folders. Use it from one thread, which must outlive them.
class Fleet {
 public:
  // The scenario and the cast must outlive it.
  static Result<std::unique_ptr<Fleet>> create(const Scenario& scenario, const Cast& cast,
                                               const AddressPlan& plan,
                                               std::filesystem::path program = program_beside_this_one());
  ~Fleet();

  // For all of its runs from now on.
  void plug_in(PeerIndex peer, std::string cable_path) { members_[peer].cable_path = std::move(cable_path); }
  // Kills the peer's last run if that is still there. The socket appears a few milliseconds later.
  Result<> start(PeerIndex peer, const Launch& launch);
  // After SIGKILL or SIGTERM its end is expected.
  void signal(PeerIndex peer, int number);
  // Keeps a copy of its state folder as it is now, for Disk::old.
  void keep_old_disk(PeerIndex peer);
  // One line for each node that has ended unbidden since the last call, with its last words.
  std::vector<std::string> poll_deaths();

  std::filesystem::path socket(PeerIndex peer) const;
  std::filesystem::path log(PeerIndex peer) const { return folder_of(peer) / "log"; }
  // Of a peer that has been started.
  pid_t pid(PeerIndex peer) const { return members_[peer].process->pid(); }
  PeerClock& clock(PeerIndex peer) { return members_[peer].clock; }
  std::optional<ProcessUsage> usage(PeerIndex peer) const;
  CoreWaits take_waits(PeerIndex peer);
  // The same invitation, naming the cast's doors as others see them.
  Result<std::string> with_first_doors(std::string_view invitation) const;

  static std::filesystem::path program_beside_this_one();

 private:
  struct Member {
    PeerClock clock;
    std::optional<Process> process;
    bool told_to_end = false;
    std::string cable_path;
  };

  Fleet(const Scenario& scenario, const Cast& cast) : scenario_(scenario), cast_(cast) {}
  Result<> furnish();
  Invocation invocation_for(PeerIndex peer, const Launch& launch) const;
  std::filesystem::path folder_of(PeerIndex peer) const { return folder_ / std::to_string(peer); }

  const Scenario& scenario_;
  const Cast& cast_;
  AddressPlan plan_;
  std::filesystem::path program_;
  std::filesystem::path folder_;
  Fd shim_;
  std::vector<Member> members_;
};

// Lets this process have as many descriptors as the system allows. If it has the right, this thread and
// those that it goes on to start also run ahead of other work.
void claim_resources();

}  // namespace tidemesh::lab
