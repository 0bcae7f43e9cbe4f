#pragma once

#include "mesh/contacts.h"
#include "mesh/knocker.h"
#include "mesh/own_address.h"

namespace tidemesh {

// Tests again, for as long as a node takes itself for open, that it is. The greeting that it went by may have
// come through a hole that an earlier run left in its NAT, and a mapped port can lapse.
//
// Members that it has long sent nothing to are asked for an answer, by way of their anchors. Silence alone
// shows nothing, as they may be dead or cut off. So they are then sent to, and asked in the same way again.
// If they get through only now, something in between has kept them out.
class OpenCheck {
 public:
  OpenCheck(const Directory& directory, const Links& links, Knocker& knocker, const OwnAddress& address,
            const Contacts& contacts, uint64_t seed, Instant now);

  void start(Instant now);
  void stop();
  // Of a knock that was passed on.
  void handle(Instant now, const Answer& answer);
  // How many checks in a row have shown that the node is not open.
  int failures() const { return static_cast<int>(refuters_.size()); }
  // Most members would do as one.
  bool has_many_witnesses(Instant now) const;
  // Too few for one check.
  bool has_hardly_any_witnesses(Instant now) const;

  void handle_timeout(Instant now);
  Instant next_wake() const { return next_at_; }

 private:
  ptrdiff_t count_witnesses(Instant now) const;
  bool is_shut_out(Instant now, Peer peer) const;
  void choose_witnesses(Instant now);
  void rest(Instant now, Duration pause);

  const Directory& directory_;
  const Links& links_;
  Knocker& knocker_;
  const OwnAddress& address_;
  const Contacts& contacts_;
  Random random_;
  Instant started_at_;

  std::vector<RunTag> witnesses_;
  int rounds_ = 0;
  Instant let_in_at_ = kNever;  // when the witnesses were first sent to
  // Whose answers made the checks fail. Each counts once, since a cheat can feign being shut out.
  std::vector<RunTag> refuters_;
  Instant next_at_ = kNever;
};

}  // namespace tidemesh
