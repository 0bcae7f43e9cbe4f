#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/container/flat_set.hpp>
#include <deque>
#include <map>

#include "mesh/announcement.h"

namespace tidemesh {

inline constexpr size_t kMaxMembers = 8192;

// The short form of what is known about a run. Of two, the greater is the newer, so suspicion beats the
// announcement that it is about, and only its owner can beat that, by announcing again.
struct Rumour {
  RunTag run{};
  Version version = 0;
  bool suspected = false;

  auto operator<=>(const Rumour&) const = default;
  uint64_t hash() const;
};

// Directories are compared in parts, by the top bits of the run.
inline constexpr size_t kDirectoryParts = 64;
inline constexpr uint32_t kRunsInPart = (1u << 31) / kDirectoryParts;
constexpr size_t part_of(RunTag run) { return static_cast<uint32_t>(run) / kRunsInPart % kDirectoryParts; }

// Every other member's newest announcement, and the last ones of those who have gone. It checks no
// signatures.
class Directory {
 public:
  struct Entry {
    Announcement announcement;
    Instant suspected_at = kNever;
    bool struck_off = false;        // it was taken for made up
    bool stale = false;             // this node has slept for long since it heard this
    Instant refuted_at = kLongAgo;  // the last suspicion of it
    bool given_up = false;          // and listed again, but it has yet to refute that
    bool is_living() const {
      return announcement.stage == Announcement::Stage::present && suspected_at == kNever;
    }
    bool is_worth_telling() const { return is_living() && !stale; }
    Rumour rumour() const { return {announcement.member.run, announcement.version, suspected_at != kNever}; }
  };

  // Flat, since it is searched for most datagrams.
  using ByRun = boost::container::flat_map<RunTag, Peer>;

  // Takes in an announcement if it is newer than what is held, and says whether it was.
  bool learn(Instant now, Announcement announcement);
  // For a run that has just shown itself to be alive, which ends any other run of its identity.
  // Nothing if it has left, or there is no room.
  std::optional<Peer> admit(Instant now, Announcement announcement);
  // False if that is nothing new.
  bool suspect(Instant now, RunTag run, Version version);
  void remove(Instant now, Peer peer);
  void strike_off(Instant now, Peer peer);
  // Forgets a node that has only claimed that run. Returns whether there was one.
  bool drop_unearned(Instant now, RunTag run);
  // Records a run that is not listed as having gone.
  void keep_last_address(const Announcement& gone);
  void bury(Instant now, Entry entry);
  // All that is listed may be of an earlier call, so it gives way to any other run of its identity, and is
  // not passed on until somebody else has spoken of it.
  void doubt_all();
  // Another node takes that run for living.
  void confirm(const Rumour& rumour);
  void forget_old_departures(Instant now);

  bool is_listed(Peer peer) const { return index(peer) < listed_.size() && listed_[index(peer)]; }
  const Entry& entry(Peer peer) const { return entries_[index(peer)]; }
  const Member& member(Peer peer) const { return entry(peer).announcement.member; }
  Reach reach(Peer peer) const { return reaches_[index(peer)]; }
  size_t cameras() const { return cameras_; }
  std::span<const Peer> members() const { return members_; }
  const ByRun& by_run() const { return by_run_; }
  // Appends one for each member in that part that is present, and neither suspected nor stale.
  void list_living(size_t part, std::vector<Rumour>& rumours) const;
  // The sum of their hashes.
  uint64_t sum_of(size_t part) const { return sums_[part]; }
  // The members that are suspected, or have yet to arrive.
  const boost::container::flat_set<Peer>& not_living() const { return not_living_; }
  const std::map<RunTag, Entry>& departed() const { return departed_; }
  // Some who fell silent too long ago to be among the departed. They may be beyond a cut that has not healed.
  struct LastSeen {
    PeerId id;
    Address address;
    bool open;
  };
  const std::vector<LastSeen>& long_silent() const { return long_silent_; }
  // All who have been listed, and have gone with no goodbye that this node has heard.
  const std::map<PeerId, RunTag>& given_up() const { return given_up_; }
  std::optional<Peer> find(RunTag run) const;
  std::optional<Peer> find(const PeerId& id) const;
  // Among the listed and the departed.
  const Entry* recall(RunTag run) const;

  // Changes, first for the mesh's own parts and then, once they have had them, for the layers above.
  std::optional<MeshEvent> poll_change();
  std::optional<MeshEvent> poll_event();

 private:
  std::optional<Peer> list(Instant now, Entry entry);
  void drop_false_claim(Instant now, const Announcement& owners);
  void store(Peer peer, Entry entry);
  void set_living(Peer peer, Rumour rumour);

  std::deque<Entry> entries_;   // by handle; a deque, so that references outlive its growth
  std::vector<Rumour> living_;  // by handle, without a run if it is not
  std::vector<Reach> reaches_;  // by handle; compact, as it is read for every datagram
  size_t cameras_ = 0;          // among the listed
  std::array<uint64_t, kDirectoryParts> sums_{};
  boost::container::flat_set<Peer> not_living_;
  std::vector<bool> listed_;
  std::vector<bool> event_waiting_;
  std::vector<Peer> members_;
  std::deque<Peer> free_;
  ByRun by_run_;
  std::map<PeerId, Peer> by_id_;
  std::map<RunTag, Entry> departed_;  // suspected_at is when each went
  std::vector<LastSeen> long_silent_;
  std::map<PeerId, RunTag> given_up_;
  std::deque<MeshEvent> changes_;
  std::deque<MeshEvent> events_;  // at most two for each handle
};

// False if the two NATs are known to rule out a direct link.
bool reaches_allow_link(Reach a, Reach b);

}  // namespace tidemesh
