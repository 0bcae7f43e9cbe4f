#pragma once

#include <boost/container/flat_map.hpp>
#include <vector>

#include "base/frame.h"
#include "control/speakers.h"

namespace tidemesh {

// Turns what the user wants, and who has a camera or a microphone on, into a list of streams.
class WatchList {
 public:
  using MaySend = std::function<bool(const Member&, Track)>;
  WatchList(const Mesh& mesh, const Speakers& speakers, MaySend may_send)
      : mesh_(mesh), speakers_(speakers), may_send_(std::move(may_send)) {}

  // The list is for this node's guest with that run, who can watch the node but not itself.
  void set_guest(RunTag run) { guest_ = run; }
  // Whether that track is meant for whom the list is for. Otherwise all are.
  void set_audience(MaySend is_meant) { is_meant_ = std::move(is_meant); }
  void set(Watch watch);
  void handle(const MeshEvent& event);
  // True the first time for that stream.
  bool note_played(Instant now, StreamId stream);
  // Who may speak or be seen has changed, or which microphones are fetched.
  void invalidate() { stale_ = true; }

  // If anything has changed, brings streams() up to date and returns those that have dropped out of it.
  std::optional<std::vector<StreamId>> refresh();
  // Speech first, then cameras in the user's order, each in the size that the user wants.
  const std::vector<StreamId>& streams() const { return streams_; }
  // Those that are wanted beyond the most cameras that a node fetches.
  const std::vector<StreamId>& left_out() const { return left_out_; }
  // The other members that have a camera or a microphone on.
  size_t senders() const { return sources_.size(); }
  bool takes_thumbnails() const { return watch_.takes_thumbnails; }

 private:
  // `streams` are in the order in which they became known.
  void keep_likeliest(std::vector<StreamId>& streams, size_t most) const;

  const Mesh& mesh_;
  const Speakers& speakers_;
  MaySend may_send_;
  MaySend is_meant_ = [](const Member&, Track) { return true; };
  std::optional<RunTag> guest_;
  Watch watch_;
  std::vector<Peer> sources_;  // in the order in which they became known
  std::vector<StreamId> streams_;
  std::vector<StreamId> left_out_;
  boost::container::flat_map<StreamId, Instant> played_at_;  // of those in streams_
  bool stale_ = false;
};

}  // namespace tidemesh
