#pragma once

#include <map>
#include <set>

#include "client/client.h"
#include "media/feed_tally.h"
#include "media/references.h"

namespace tidemesh::media {

// Hands a feed's frames to the node, leaving out those that no viewer could decode, and tells the user
// on standard error when the feed and the meeting do not fit each other.
class Publisher {
 public:
  explicit Publisher(Client& client) : client_(client) {}

  // A feed cannot be told to change its rate, so it asks the meeting for exactly `rate` of video.
  Result<> turn_on(Track track, Codec codec, Rate rate);
  void publish(Track track, const FeedFrame& frame);
  // The feed has failed to give so much speech, which listeners are to count as missed.
  void count_as_missed(Duration speech);
  // It is to hear all of the feed's sound.
  FeedTally& tally() { return tally_; }
  // Attends to the node until one of `inputs` can be read, or `until`. Fails once the node is gone.
  Result<> wait(std::span<const int> inputs, Instant until = kNever);
  // In place of wait(), several times a second, for a feed that makes its frames itself, as they are due.
  Result<> attend();
  // Such a feed can give one when viewers ask, or one of its frames was refused.
  bool take_key_frame_wanted(Track track) { return key_frames_wanted_.erase(track) > 0; }
  // For a feed that has ended. Fails if the node has refused all of its frames.
  Result<> outcome() const;

 private:
  Result<> read_notices();
  void send_tally();
  void warn(const std::string& message);

  Client& client_;
  Rate rate_;
  std::map<Track, Labeller> labellers_;
  std::set<Track> key_frames_wanted_;
  // The node kept a frame waiting from then on, and the feed has not run dry since. So a frame that is read
  // now may have come that long ago.
  std::optional<Instant> backed_up_since_;
  FeedTally tally_;
  bool is_stalled_ = false;
  Instant warned_at_ = kLongAgo;
  std::optional<Instant> stuck_since_;  // video has been left out since then
  Duration key_frame_time_{};           // of the camera's latest, by the feed's clock
  std::optional<Error> refusal_;        // the latest
  bool has_published_ = false;
  bool frame_rate_limited_ = false;
  bool told_of_few_key_frames_ = false;
};

}  // namespace tidemesh::media
