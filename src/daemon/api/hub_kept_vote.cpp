// The part of Hub that takes the votes which a bridge has kept.

#include "daemon/api/hub.h"

namespace tidemesh {

ActionReply Hub::act(ApiSession& /*session*/, const KeptVoteRequest& request) {
  host_.read_date();
  return ActionReply{take_kept_vote(host_.now(), node_.meeting(), request).map([](bool is_here) {
    return is_here ? done_json() : R"({"lost":true})";
  })};
}

}  // namespace tidemesh
