#pragma once

#include "meeting/floor.h"
#include "meeting/quiet_guests.h"

namespace tidemesh::meeting {

// A page is told of everybody in a meeting up to this size, and otherwise given an outline.
inline constexpr size_t kMostListedInFull = 128;

// The people who are in: those who have joined at a node, and all guests. It follows each change, so that
// only on_the_mesh() and everybody() take longer in a larger meeting.
class Roster {
 public:
  Roster(const Log& log, const Mesh& mesh, const GuestList& known, const QuietGuests& quiet,
         const bool& is_joined)
      : log_(log), mesh_(mesh), known_(known), quiet_(quiet), is_joined_(is_joined) {}

  void handle(const MeshEvent& event);
  // Call when the mesh has been given other guests.
  void follow_guests();

  // It counts guests whose names have yet to come.
  size_t head_count() const {
    return size_t{is_joined_} + joined_.size() + mesh_.guests().size() + quiet_.count();
  }
  size_t other_nodes() const { return mesh_.members().size(); }
  // Of other nodes, at which nobody has joined.
  size_t relay_count() const { return std::max(mesh_.members().size(), joined_.size()) - joined_.size(); }
  // Goes up when a guest who sends nothing comes or goes. The mesh has no event for that.
  uint64_t quiet_changes() const { return quiet_.changes(); }
  bool is_large() const { return head_count() + relay_count() > kMostListedInFull; }
  const Member* find(const PeerId& id) const;
  const Member* find_with_relays(const PeerId& id) const {
    return is_guest(id) ? find(id) : mesh_.participant(id);
  }
  bool is_guest(const PeerId& id) const { return !mesh_.find(id) && id != mesh_.self().id; }
  Duration extension_of(const Member& person) const {
    const GuestMember* guest = mesh_.guest(person.run, person.id);
    return guest != nullptr ? guest->extension : 0ms;
  }

  // Those with a camera or a microphone on, whether or not they may send.
  Present senders() const;
  // Of any kind but `present`.
  Present signallers(Signal::Kind kind) const;
  // Those who record. Until this node knows who is here, another's word for that stands in.
  std::vector<PeerId> recorders() const;
  std::vector<PeerId> streamers() const;
  bool set_reported_recorder(std::optional<PeerId> id) { return std::exchange(reported_recorder_, id) != id; }
  // All who have a camera place, or want one.
  Present camera_claimants() const;
  // Those of them whose nodes are suspected, and have had the time to refute that.
  std::span<const PeerId> missed_claimants() const { return missed_claimants_; }
  // Returns whether those have changed.
  bool follow_silence(Instant now);
  // Those with the lowest keys, in order: a fair sample that seldom changes.
  Present sample(size_t count) const;

  // Those who can send or signal.
  Present on_the_mesh() const;
  Present everybody() const;
  Present relays() const;
  // Those who ask to join and are not admitted.
  Present outside() const;

 private:
  const Member* find_on_the_mesh(const PeerId& id) const;

  const Log& log_;
  const Mesh& mesh_;
  const GuestList& known_;
  const QuietGuests& quiet_;
  const bool& is_joined_;
  std::set<PeerId> joined_;   // other members
  std::set<PeerId> sending_;  // of those
  std::vector<RunTag> sending_guests_;
  std::optional<PeerId> reported_recorder_;
  std::map<RunTag, Instant> suspected_since_;  // of the claimants
  std::vector<PeerId> missed_claimants_;
};

// Sorts them by key.
void remove_repeats(Present& people);

}  // namespace tidemesh::meeting
