#pragma once

#include <optional>
#include <vector>

#include "base/random.h"
#include "rate/byte_log.h"
#include "rate/train.h"

namespace tidemesh {

// Finds out that a link has shrunk while it is too idle for any queue to show it. Otherwise the first load
// to come would overrun it many times over, however quickly that was then noticed.
//
// Every few seconds it sends a very short train. If that is slow, it sends others of different lengths: only
// a narrow link takes twice as long over twice as much.
class UplinkScout {
 public:
  explicit UplinkScout(uint64_t seed) : random_(seed) {}

  // How many full datagrams of padding to send now, back to back; mostly none.
  size_t poll_train(Instant now, Rate believed, const ByteLog& sent);
  // Takes every outward sample, and says whether it met a queue of the scout's own making.
  bool on_sample(const DelaySample& sample);
  // What the link carries, once trains agree that it is less than `enough`.
  std::optional<Rate> poll_shrink(Instant now, Rate enough, Duration jitter);

  bool under_way() const { return train_.has_value(); }
  // Forgets any trains under way, since a queue of another making has met them.
  void rest(Instant now);

 private:
  Random random_;
  std::vector<Peer> first_peers_;
  Instant next_at_ = kLongAgo;
  std::optional<Train> train_;
  std::optional<Train> suspect_;  // the one before, if that was slow or lost
  size_t next_length_ = 0;
  int trains_ = 0;  // since the last rest
  int lost_trains_ = 0;
};

}  // namespace tidemesh
