#pragma once

#include "governor/grant.h"
#include "mesh/allowance.h"
#include "mesh/directory.h"

namespace tidemesh {

// What this node says about itself, and when it says it anew.
class OwnAnnouncement {
 public:
  // No honest member announces itself more often, once it has made a burst of changes. Passing that many on
  // takes under 1% of an uplink.
  static constexpr Duration kLastingSpacing = 150ms;
  // Others take this many at once. A member keeps to half, as its changes may bunch up on the way.
  static constexpr int kBurst = 20;

  // With a proof, the run is the one that it earns.
  OwnAnnouncement(const Seed& identity, RunTag run, const Seed& meeting_secret, std::string name,
                  std::optional<RunProof> proof = {});

  const Identity& identity() const { return identity_; }
  const Key& meeting() const { return meeting_; }
  RunTag run() const { return draft_.member.run; }
  // As it is now, which the meeting may not have been told yet.
  const Member& member() const { return draft_.member; }
  const Announcement& announced() const { return announced_; }
  bool is_present() const { return draft_.stage == Announcement::Stage::present; }
  bool has_left() const { return draft_.stage == Announcement::Stage::left; }
  bool published_lately(Instant now) const { return now < published_at_ + 1s; }

  void set_name(std::string name);
  bool is_new_strength(Rate upload) const;
  // In place of none, or of a guess.
  void set_first_strength(Rate upload);
  void set_strength(Rate upload, Grant grant);
  void set_tracks(bool camera, bool microphone, bool thumbnail = false, uint32_t speech_frames = 0);
  void set_ceiling(Rate ceiling);
  void set_relays_only(bool relays_only);
  void set_has_guests();
  void take_no_guests();
  void set_reach(Reach reach, bool unconfirmed, std::vector<Address> addresses);
  void set_anchors(std::vector<RunTag> anchors);
  void arrive();
  void leave(uint32_t speech_frames);
  // Somebody suspects this run at that version.
  void refute(Version suspected);
  // Somebody holds an announcement of another run of this identity, and will until this one has named it.
  void succeed(Rumour earlier);

  // When publish() is next due.
  Instant next_wake() const;
  // Signs the draft as announced().
  void publish(Instant now);

 private:
  enum class Haste : uint8_t { none, leisurely, prompt, at_once };

  template <typename T>
  void change(T& field, T value, Haste haste);

  Identity identity_;
  Key meeting_;
  Announcement draft_;
  Announcement announced_;
  std::vector<Rumour> earlier_;  // those that the draft names
  Haste haste_ = Haste::none;
  Instant published_at_ = kLongAgo;
  Allowance changes_;
};

}  // namespace tidemesh
