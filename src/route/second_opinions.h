#pragma once

#include "route/context.h"

namespace tidemesh {

// Only its upstream says that a quiet stream has paused, and that may be a lie. So this node asks others
// whether they are getting it, and leaves an upstream that sends nothing of what two of them are.
class SecondOpinions {
 public:
  explicit SecondOpinions(RouteContext& context) : context_(context) {}

  void handle_quiet(Instant now, Peer from, const Quiet& quiet);
  void handle_flowing(Instant now, Peer from, const Flowing& flowing);
  // Call ten times a second.
  void review(Instant now);
  void forget(Peer peer) { std::erase(asked_, peer); }

 private:
  bool is_quiet(Instant now, const StreamRoute& stream) const;
  void ask(Instant now, std::vector<StreamId> streams);

  RouteContext& context_;
  std::vector<Peer> asked_;
  Instant ask_at_ = kLongAgo;
  size_t turn_ = 0;
};

}  // namespace tidemesh
