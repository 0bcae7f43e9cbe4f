#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/container/flat_set.hpp>

#include "base/audience.h"
#include "mesh/mesh.h"

namespace tidemesh {

// The open microphones, how loud each says that it is, and which of them are worth fetching. Each
// audience has places of its own. See journal/many-microphones.md.
class Speakers {
 public:
  // Up to this many open microphones are all fetched and all heard. Of more, this many are fetched: the
  // loudest, and then those that last spoke or came on, so that a conversation loses no first words.
  static constexpr size_t kMostFetched = 16;
  static constexpr size_t kMostChairs = 8;  // beside those
  // Twice the three that must be heard, since others' levels are up to a second old.
  static constexpr size_t kMostHeard = 6;

  enum class Role : uint8_t { muted, speaker, chair };
  using RoleOf = std::function<Role(const Member&)>;
  using AudienceOf = std::function<AudienceId(const PeerId&)>;
  Speakers(
      const Mesh& mesh, RoleOf role_of,
      AudienceOf audience_of = [](const PeerId&) { return AudienceId::main_room; })
      : mesh_(mesh), role_of_(std::move(role_of)), audience_of_(std::move(audience_of)) {}

  void handle(const MeshEvent& event);
  void handle(Instant now, const SpeechLevels& levels);
  void note_frame(Instant now, RunTag speaker);
  // Roles, guests or this node's own microphone have changed.
  void invalidate() { is_list_stale_ = true; }
  // Returns whether is_fetched() has changed for anybody.
  bool refresh(Instant now);

  // In that speaker's audience. Those of members who have fallen silent take no place, but are still listened
  // for.
  size_t open_beside(RunTag speaker) const;
  bool is_crowded(RunTag speaker) const { return is_crowded_ && open_beside(speaker) > kMostFetched; }
  // Any audience is.
  bool is_crowded() const { return is_crowded_; }
  bool is_open(RunTag speaker) const { return microphones_.contains(speaker); }
  bool is_chair(RunTag speaker) const { return is_open(speaker) && microphones_.at(speaker).is_chair; }
  bool is_fetched(RunTag speaker) const { return !is_crowded(speaker) || fetched_.contains(speaker); }
  // How many others in its audience, chairs aside, say that they are louder. The lower run wins a tie.
  size_t count_louder(SpeechLevel voice) const { return count_louder(voice, audience_of(voice.speaker)); }
  // It rises five times a second while so many are loud that somebody who speaks may be held back.
  uint64_t times_capped() const { return times_capped_; }

 private:
  struct Microphone {
    RunTag origin{};
    bool is_chair = false;
    AudienceId audience = AudienceId::main_room;
    AudioLevel level = kSilentLevel;
    Instant stated_at = kLongAgo;
    Instant active_at = kLongAgo;  // it came on, or spoke
  };

  void relist(Instant now);
  bool choose(Instant now);
  void count_open();
  AudienceId audience_of(RunTag speaker) const;
  size_t count_louder(SpeechLevel voice, AudienceId audience) const;

  const Mesh& mesh_;
  RoleOf role_of_;
  AudienceOf audience_of_;
  boost::container::flat_set<Peer> members_;  // whose microphones are on
  boost::container::flat_map<RunTag, Microphone> microphones_;
  boost::container::flat_set<RunTag> fetched_;  // while it is crowded
  boost::container::flat_map<AudienceId, size_t> open_;
  bool is_crowded_ = false;
  Instant chosen_at_ = kLongAgo;
  uint64_t times_capped_ = 0;
  size_t missed_ = 0;
  bool is_list_stale_ = false;
  bool has_new_speaker_ = false;
};

}  // namespace tidemesh
