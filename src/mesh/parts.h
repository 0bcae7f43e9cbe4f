#pragma once

#include "governor/governor.h"
#include "mesh/gate.h"
#include "mesh/hole_puncher.h"
#include "mesh/level_gossip.h"
#include "mesh/load_probe.h"
#include "mesh/mesh.h"
#include "mesh/neighbourhood.h"
#include "mesh/seeker.h"
#include "mesh/site_finder.h"
#include "mesh/vigil.h"
#include "mesh/wall_witness.h"

namespace tidemesh {

// The switchboard: hands each greeting and message to the part that it is for, and decides nothing itself.
// Each part uses only those listed before it.
struct Mesh::Parts {
  Parts(MeshConfig config, Counters& all_counters, Instant now);

  void settle_if_founder();
  bool poll_in_turn(Instant now, Datagram& out);
  void handle_greeting(Instant now, Instant arrived, const Address& from, ByteView bytes);
  bool could_come_from(RunTag run, const Address& from) const;
  bool handle_answer(Instant now, Instant arrived, const Address& from, const Answer& answer);
  bool finish(Instant now, std::optional<Handshakes::Finished> finished);
  void handle_messages(Instant now, Instant arrived, Peer peer, const Address& from, ByteView body);
  void handle_message(Instant now, Instant arrived, Peer peer, const Address& from, MeshMessage& message);
  void propagate(Instant now);
  void member_changed(Instant now, Peer peer);
  void review_admission(Instant now, Peer peer);
  void member_gone(Instant now, Peer peer);

  Counters& counters;
  Governor governor{counters};
  Instant next_wake = kNever;
  Invitation invitation;
  SecretSource secrets;
  OwnAnnouncement self;
  Random random;
  Budgets budgets;
  Directory directory;
  Links links;
  Gate gate{directory, links};
  Greeter greeter;
  Handshakes handshakes;
  Knocker knocker;
  Reachability reachability;
  Dialer dialer;
  SiteFinder site_finder;
  Seeker seeker;
  Vetting vetting;
  Gossip gossip;
  LevelGossip level_gossip{self, directory, links, gossip, counters};
  Vigil vigil;
  Survey survey;
  Neighbourhood neighbourhood;
  LoadProbe load_probe;
  WallWitness wall_witness{links};
  HolePuncher hole_puncher;
  std::deque<Mesh::Letter> letters;
  bool serving = true;
  int turn = 0;  // of the four that send
};

}  // namespace tidemesh
