#pragma once

#include "client/client.h"
#include "fleet/fleet.h"
#include "fleet/switch.h"

namespace tidemesh::lab {

// Who is in the demo, and what the network between them is like.
struct DemoOptions {
  size_t offices = 3;   // with good lines and no NAT; they do most of the relaying
  size_t speakers = 5;  // behind home routers
  size_t guests = 1;    // each with a page for a person to open
  // --strict-nat shows that a call works with no direct path; no gain was measured. Off, since few homes are
  // like that. Use it to try relaying. No journal entry covers the flag; journal/reachability.md is about
  // NATs.
  bool strict_nat = false;  // the guests are behind symmetric NATs, so only a relay can join them
  double loss = 0.02;
  int deadline_ms = 150;
};

// In the order in which they stand in the cast. The one listener watches everything and keeps the score.
enum class Part : uint8_t { office, speaker, listener, guest };

// The demo's real nodes, and the emulated network that they are behind.
class Stage {
 public:
  // Returns once every node answers.
  static Result<std::unique_ptr<Stage>> build(const DemoOptions& options);

  std::vector<PeerIndex> playing(Part part) const;
  std::string name(PeerIndex peer) const;
  Result<Client> connect(PeerIndex peer);
  // A guest's, as its node printed it.
  Result<std::string> page_address(PeerIndex peer) const;
  Fleet& fleet() { return *fleet_; }

 private:
  Stage(Scenario scenario, Cast cast) : scenario_(std::move(scenario)), cast_(std::move(cast)) {}
  Result<> start_network();
  Result<> start_nodes();
  Result<> start_node(PeerIndex peer, const std::string& invitation);
  Result<> appoint_first_guest();
  Part part_of(PeerIndex peer) const;

  Scenario scenario_;
  Cast cast_;
  TrueClock clock_;
  std::unique_ptr<Switch> switch_;
  std::unique_ptr<Fleet> fleet_;
};

}  // namespace tidemesh::lab
