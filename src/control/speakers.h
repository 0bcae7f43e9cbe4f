#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/container/flat_set.hpp>

#include "mesh/mesh.h"

namespace tidemesh {

// The open microphones, how loud each says that it is, and which of them are worth fetching. See
// journal/many-microphones.md.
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
  Speakers(const Mesh& mesh, RoleOf role_of) : mesh_(mesh), role_of_(std::move(role_of)) {}

  void handle(const MeshEvent& event);
  void handle(Instant now, const SpeechLevels& levels);
  void note_frame(Instant now, RunTag speaker);
  // Roles, guests or this node's own microphone have changed.
  void invalidate() { is_list_stale_ = true; }
  // Returns whether is_fetched() has changed for anybody.
  bool refresh(Instant now);

  // Those of members who have fallen silent take no place, but are still listened for.
  size_t open() const { return microphones_.size() - missed_; }
  bool is_crowded() const { return open() > kMostFetched; }
  bool is_open(RunTag speaker) const { return microphones_.contains(speaker); }
  bool is_chair(RunTag speaker) const { return is_open(speaker) && microphones_.at(speaker).is_chair; }
  bool is_fetched(RunTag speaker) const { return !is_crowded() || fetched_.contains(speaker); }
  // How many others, chairs aside, say that they are louder. The lower run wins a tie.
  size_t count_louder(SpeechLevel voice) const;
  // It rises five times a second while so many are loud that somebody who speaks may be held back.
  uint64_t times_capped() const { return times_capped_; }

 private:
  struct Microphone {
    RunTag origin{};
    bool is_chair = false;
    AudioLevel level = kSilentLevel;
    Instant stated_at = kLongAgo;
    Instant active_at = kLongAgo;  // it came on, or spoke
  };

  void relist(Instant now);
  bool choose(Instant now);

  const Mesh& mesh_;
  RoleOf role_of_;
  boost::container::flat_set<Peer> members_;  // whose microphones are on
  boost::container::flat_map<RunTag, Microphone> microphones_;
  boost::container::flat_set<RunTag> fetched_;  // while it is crowded
  Instant chosen_at_ = kLongAgo;
  uint64_t times_capped_ = 0;
  size_t missed_ = 0;
  bool is_list_stale_ = false;
  bool has_new_speaker_ = false;
};

}  // namespace tidemesh
