#pragma once

#include "route/context.h"

namespace tidemesh {

// A guardian's side: the viewers to whom this node sends mixes, and of which streams.
class Wards {
 public:
  explicit Wards(RouteContext& context) : context_(context) {}

  struct Ward {
    Peer peer;
    Guard terms;
    Instant renewed_at;
    Duration interval{};  // between its mixes: as it asked, unless they all ask for too much
  };

  void handle_guard(Instant now, Peer from, Guard terms);
  void forget(Peer peer);
  // Call ten times a second.
  void review(Instant now);

  std::span<const Ward> all() const { return wards_; }

 private:
  void share_out_upload();
  RouteContext& context_;
  std::vector<Ward> wards_;
};

}  // namespace tidemesh
