#pragma once

#include <map>

#include "receive/sender.h"
#include "route/context.h"
#include "route/hearsay.h"

namespace tidemesh {

// Whose symbols this node takes, and what follows when one proves false.
//
// A false symbol through a relay may be the relay's work or its distributor's, or the distributor may have
// been fooled itself. Only the distributor knows, so it decides, and only about its own use of that relay.
// The one who is ever shunned is an upstream that goes on sending false symbols, which an honest one cannot
// be made to.
class Trust {
 public:
  explicit Trust(RouteContext& context) : context_(context), hearsay_(context) {}

  // Nothing unless the symbol is from an upstream or its standby, or through a relay that is believed to
  // speak for one. `stream` may be null, and `distributor` is zero unless the symbol was relayed.
  std::optional<Sender> admit(Instant now, const StreamRoute* stream, Peer from, RunTag distributor);
  // A symbol of this stream has proved false.
  void blame(Instant now, const StreamRoute& stream, Sender sender);
  // One is either false or the work of a source that cheats, and nothing shows which. Whoever goes on sending
  // such is given up for this stream alone, which in the second case harms only the cheat.
  void dispute(Instant now, StreamRoute& stream, Sender sender);
  // This node may have passed on false symbols of this stream.
  void beware(Instant now, const StreamRoute& stream);

  // This node has lately been sent false symbols, so it must pass on none that it has not checked.
  bool wary(Instant now) const { return now < wary_until_; }
  // Whether a subscriber's complaint of a relay cannot be this node's own fault.
  bool may_uphold(Instant now) const;
  void handle_barred(Peer from, const Barred& barred);

  void forget(Peer peer);
  void review(Instant now);

 private:
  struct Complaint {
    Instant first;
    Instant told_at = kLongAgo;
    bool proved = false;  // this node has seen a false symbol come this way
    bool upheld = false;
  };
  struct Strikes {
    int count = 0;
    Instant first = kLongAgo;
    Instant latest = kLongAgo;

    // Whether that was one too many.
    bool add(Instant now, Duration deadline);
  };
  struct Heard {
    Instant fed_at = kLongAgo;       // as an upstream
    Instant declined_at = kLongAgo;  // as a relay
    bool shunned = false;
  };

  Heard& heard(Peer peer);
  bool expects(Instant now, const StreamRoute* stream, Peer distributor);
  void decline(Instant now, Sender sender);
  void complain(Instant now, Sender sender, Complaint& complaint);
  void convict();
  void strike(Instant now, const StreamRoute& stream, Peer upstream);

  RouteContext& context_;
  Hearsay hearsay_;
  std::vector<Heard> heard_;  // by peer
  std::map<Sender, Complaint> complaints_;
  std::map<Peer, Strikes> strikes_;
  std::map<std::pair<Peer, StreamId>, Strikes> disputes_;
  Instant fooled_at_ = kLongAgo;
  Instant wary_until_ = kLongAgo;
};

}  // namespace tidemesh
