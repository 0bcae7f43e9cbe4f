#pragma once

#include "guest/guests.h"
#include "overview/collector.h"
#include "overview/timeline.h"

namespace tidemesh::overview {

// A node's part in the chairs' overview: it judges its own person and its guests, and passes the sums on.
// Nothing else in a node reads any of it, since all of it is other members' own word.
class Overseer {
 public:
  // How the streams of the node's own person stand, and its line.
  struct Reception {
    std::vector<StreamStatus> streams;
    LineStatus line;
  };

  Overseer(const DeliveryContext& context, Delivery& delivery, const meeting::Meeting& meeting,
           const guest::Guests& guests, std::function<Reception(Instant)> reception, std::string place,
           Instant now);

  // From a player at this node, which knows only what it was too slow for.
  void note_playback(const Playback& playback);
  void note_playback(Instant now, guest::GuestId guest, const Playback& playback);
  void handle_gone(Peer peer) { collector_.handle_gone(peer); }
  void handle_timeout(Instant now);

  // Fails unless that person chairs.
  Result<Picture> picture_for(Instant now, const PeerId& person);
  // It grows while this node's own user chairs.
  Timeline& timeline() { return timeline_; }
  // For a chair at this node, who may be a guest.
  const Timeline& timeline_to_report() const { return chairs() ? timeline_ : guests_timeline_; }
  void set_wall_lead(Duration lead) { wall_lead_ = lead; }
  const Collector& collector() const { return collector_; }

 private:
  struct Examined {
    Examiner examiner{true};
    Instant told_at = kLongAgo;
  };

  Playback take_playback(const std::vector<StreamStatus>& streams, Circumstances& around);
  void add_guests(Instant now, Digest& digest);
  Totals own_supply() const;
  const Picture& picture(Instant now);
  void note_absence(Instant now);
  void record(Instant now);
  int64_t second_of(Instant now) const { return (now.time_since_epoch() + wall_lead_) / 1s; }
  bool chairs() const { return meeting_.log().is_chair(context_.mesh.self().id); }

  const DeliveryContext context_;
  const meeting::Meeting& meeting_;
  const guest::Guests& guests_;
  std::function<Reception(Instant)> reception_;
  std::string place_;
  Collector collector_;
  Periodic reading_;
  Instant ran_at_;
  Instant stalled_at_ = kLongAgo;
  Instant uplink_full_at_ = kLongAgo;

  Examiner own_{false};
  std::vector<StreamStatus> streams_;  // at the last reading
  Playback player_;                    // since then
  bool is_poor_host_ = false;
  std::map<guest::GuestId, Examined> examined_;

  Picture picture_;
  Instant pictured_at_ = kLongAgo;
  Instant asked_at_ = kLongAgo;
  Periodic recording_;
  std::optional<Instant> recorded_at_;
  bool has_been_joined_ = false;
  bool has_lost_everybody_ = false;
  Duration wall_lead_{};
  Timeline timeline_;
  Timeline guests_timeline_;  // it is not this node's user's, so it is never saved
};

}  // namespace tidemesh::overview
