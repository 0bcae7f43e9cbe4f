#pragma once

#include "mesh/announcement.h"

namespace tidemesh {

// Two living runs of one identity, as from a copied folder, would displace each other for ever. This decides
// that one of them gives way: one that only relays to one with a person, and else the newcomer.
//
// The two may not see that alike. So each holds out for a time that grows with its claim, and whichever stops
// first ends the other's evidence.
class TwinWatch {
 public:
  explicit TwinWatch(Instant now) : started_at_(now) {}

  // `other` is authentic, of this identity, and newer than any seen of its run.
  void note(Instant now, const Announcement& own, const Announcement& other);
  bool gives_way() const { return gives_way_; }

 private:
  Instant started_at_;
  RunTag rival_{};
  Instant first_outbid_at_ = kLongAgo;
  Instant last_outbid_at_ = kLongAgo;
  bool gives_way_ = false;
};

}  // namespace tidemesh
