#pragma once

#include <map>

#include "meeting/meeting.h"
#include "sim/simulation.h"

namespace tidemesh::lab {

// A simulated call in which peers act on the meeting at set times, and what each one holds is noted.
class ChairedCall {
 public:
  explicit ChairedCall(const Scenario& scenario);

  using Deed = std::function<void(Node& node, Instant reading)>;
  // Done in the peer's first turn from then on.
  void at(Duration time, PeerIndex peer, Deed deed);
  // `about` is looked up when the time comes. An action that is refused is counted. A message is tried again
  // for `patience` while its node is catching up.
  void act(Duration time, PeerIndex peer, meeting::Action action,
           std::optional<PeerIndex> about = std::nullopt, Duration patience = 3s);
  // From then on it goes on as if no new order had been given, as a node that was tampered with would.
  void deafen(Duration time, PeerIndex peer);
  void run();

  struct Peer {
    PeerId id;
    std::map<meeting::EntryId, Duration> got_at;  // orders, signals and chat
    std::vector<meeting::EntryId> written;        // by its actions
    std::set<meeting::EntryId> shown_as_sent;
    size_t refused = 0;
    // As it last was.
    std::array<uint64_t, meeting::kSections> hashes{};
    std::set<meeting::EntryId> chat;
    uint64_t version = 0;
    std::multimap<Duration, Deed> deeds;
  };

  PeerIndex organiser() const { return record.cast.doors.front(); }
  // Those that are no door, with a camera or without.
  std::vector<PeerIndex> guests(bool with_camera) const;
  // How many frames of that track `viewer` played in that time. Only on one thread.
  size_t frames(PeerIndex source, PeerIndex viewer, Track track, Duration from, Duration to) const;

  Record record;
  SimOptions options;
  std::vector<Peer> peers;
  // On one thread only: called when a peer first shows a message as sent, with how many others have saved it.
  std::function<void(size_t copies)> on_sent;

 private:
  void take_turn(Duration now, PeerIndex index, Node& node, Instant reading);
  void note_receipts(PeerIndex index, const meeting::Meeting& meeting);

  std::vector<std::set<meeting::EntryId>> saved_;  // by peer: the chat that has ever been on its disk
  std::map<std::tuple<PeerId, PeerIndex, Track>, std::vector<Duration>> played_;
};

}  // namespace tidemesh::lab
