#pragma once

#include <set>

#include "fleet/switch.h"
#include "run/hiccups.h"
#include "run/users.h"

namespace tidemesh::lab {

// One host's peers: their nodes, their users and their side of the network. It carries out the director's
// cues on them, and writes what they do into the record.
class Crew {
 public:
  // The record, the clock, the network and the fleet must outlive it.
  Crew(Record& record, std::vector<PeerIndex> peers, const TrueClock& clock, Switch& network, Fleet& fleet,
       const std::vector<std::string>& node_flags);

  // Give it every cue, those for other hosts' peers too.
  void perform(const Cue& cue, Duration at);
  // Give it every fact, its own too.
  void learn(const Fact& fact);
  std::vector<Fact> take_news() { return users_.take_news(); }
  // Starts the nodes whose invitations have come.
  Result<> launch_waiting();
  Duration next_hiccup() const { return hiccups_.next_at(); }
  void hiccup();

  // Brings the peers' logs up to date.
  void collect();
  // What each peer offered to its uplink in `span`, which is recent.
  std::vector<uint64_t> bytes_sent(Span span);
  // Takes the last samples, and ends every node.
  void close();
  // What each node printed, and the last status that it gave.
  Result<> keep_logs(const std::filesystem::path& folder);

  const std::vector<PeerIndex>& peers() const { return peers_; }
  bool has_a_meeting() const { return first_invitation_.has_value(); }
  LagHistogram users_lag() { return users_.lag(); }
  // How long the nodes waited for a core. The lab runs ahead of them, so it can keep time while they starve.
  const LagHistogram& nodes_lag() const { return nodes_lag_; }

 private:
  struct Waiting {
    cue::Start start;
    Duration at{};
    bool asked_a_neighbour = false;
  };

  bool is_here(PeerIndex peer) const { return std::ranges::binary_search(peers_, peer); }
  void ask_for_invitation(PeerIndex inviter);
  void signal(PeerIndex peer, const Cue::What& what);
  void set_frozen(PeerIndex peer, bool frozen);
  Result<> launch(PeerIndex peer, const cue::Start& start, const std::string& invitation);
  std::optional<std::string> invitation_for(PeerIndex newcomer, Waiting& waiting);
  void sample(PeerIndex peer);

  Record& record_;
  std::vector<PeerIndex> peers_;
  const TrueClock& clock_;
  Switch& network_;
  Fleet& fleet_;
  std::vector<std::string> node_flags_;
  Users users_;
  Hiccups hiccups_;

  std::map<PeerIndex, Waiting> waiting_;
  std::set<PeerIndex> awake_;
  std::set<PeerIndex> ever_ran_;
  std::optional<std::string> first_invitation_;
  // Until somebody has come, a founder knows only its inside address, and warns that this is of no use.
  std::string lone_founders_invitation_;
  std::map<PeerIndex, fact::Invitation> invitations_;  // the latest from each inviter
  Duration collected_at_{};
  LagHistogram nodes_lag_;
};

}  // namespace tidemesh::lab
