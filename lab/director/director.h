#pragma once

#include <set>
#include <vector>

#include "director/audience.h"
#include "director/conditions.h"
#include "scenario/selector.h"

namespace tidemesh::lab {

// Turns a scenario into cues, for the simulator and for real processes alike. It has no clock and touches no
// node. Its cues depend only on the scenario, the seed and what it is told of recent bytes, so several hosts
// can each run one and carry out the cues of their own peers.
class Director {
 public:
  // The scenario and the cast must outlive it.
  Director(const Scenario& scenario, const Cast& cast);

  // The next moment at which something happens; Duration::max() if nothing more does before the end.
  Duration next_at() const;
  // All that happens at next_at(), to be carried out in order. `recent_bytes` is for `pick = "busiest"`.
  std::vector<Cue> advance(const RecentBytes& recent_bytes);

  // For the record, once the run is over.
  const std::vector<Fault>& faults() const { return faults_; }

 private:
  // At one moment, in this order: what is undone can be chosen again, and a camera needs its peer.
  enum class Step : uint8_t { undo, arrive, event, camera, rewatch, spotlight };
  struct Entry {
    Duration at;
    Step step;
    size_t subject;  // a fault, an event or a peer
    auto operator<=>(const Entry&) const = default;
  };
  struct Peer {
    bool running = false;
    bool frozen = false;
    bool filming = false;
    Duration started{};
  };

  void take(const Entry& entry, const RecentBytes& recent_bytes);
  void arrive(PeerIndex peer);
  void fire(size_t event, const RecentBytes& recent_bytes);
  Fault aim(const ScenarioEvent& event, Random& random, const RecentBytes& recent_bytes) const;
  void undo(size_t fault);

  void start(PeerIndex peer, cue::Entry entry, Disk disk);
  void stop(PeerIndex peer, Cue::What how);
  void set_frozen(PeerIndex peer, bool frozen);
  void update_camera(PeerIndex peer);
  std::optional<PeerIndex> choose_inviter(PeerIndex newcomer);
  std::vector<PeerIndex> peers_up() const;

  const Scenario& scenario_;
  const Cast& cast_;
  Random random_;
  Audience audience_;
  Conditions conditions_;
  std::vector<Peer> peers_;
  std::set<Entry> agenda_;
  Duration now_{};
  std::vector<Cue> cues_;  // of the present moment
  std::vector<Fault> faults_;
  std::vector<const Action*> actions_;  // behind each fault
};

}  // namespace tidemesh::lab
