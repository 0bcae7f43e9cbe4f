#pragma once

#include "mesh/dialer.h"
#include "mesh/gate.h"
#include "wire/invitation.h"

namespace tidemesh {

// Looks for parts of the meeting that this node does not know: at the invitation's doors, where members were
// before they fell silent, and at any open member if all its links have. That is how a node joins, how the
// sides of a long partition meet again, and how one that has moved together with all its neighbours is found.
class Seeker {
 public:
  Seeker(const Invitation& invitation, RunTag own_run, const Directory& directory, const Links& links,
         const Gate& gate, Greeter& greeter, Handshakes& handshakes, uint64_t seed, Instant now);

  // The addresses that the invitation's names stand for at present.
  void set_named_doors(Instant now, const std::vector<Address>& addresses);
  void handle(Instant now, const Address& from, const Answer& answer);
  // For a node that nobody can knock at: if these have restarted, only it can open the way again.
  void knock_after(std::span<const Peer> missed);
  void handle_timeout(Instant now);
  Instant next_wake() const { return std::min(doors_at_, departed_at_); }

  // It was given no door but its own.
  bool is_founder() const;

 private:
  struct Door {
    Address address;
    RunTag run = kAnyRun;  // who last answered there
    bool named = false;
  };

  void knock_at_doors(Instant now);
  void knock_at_departed();
  bool may_look_for(const PeerId& id) const;
  void knock_at_long_silent();
  void knock_at_open_members(Instant now);

  RunTag own_run_;
  const Directory& directory_;
  const Links& links_;
  const Gate& gate_;
  Greeter& greeter_;
  Handshakes& handshakes_;
  Random random_;
  std::vector<Door> doors_;
  bool has_names_;
  std::vector<Address> missed_;  // knocked at, and yet to answer
  std::vector<RunTag> tried_;    // open members that were knocked at for want of anybody else
  size_t next_door_ = 0;
  size_t next_silent_ = 0;
  Instant started_at_;
  Instant doors_at_;
  Instant departed_at_;
  Instant hello_again_at_ = kLongAgo;
};

}  // namespace tidemesh
