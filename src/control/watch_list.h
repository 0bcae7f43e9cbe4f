#pragma once

#include <boost/container/flat_map.hpp>
#include <vector>

#include "base/frame.h"
#include "mesh/mesh.h"

namespace tidemesh {

// Turns what the user wants, and who has a camera or a microphone on, into a list of streams.
class WatchList {
 public:
  using MaySend = std::function<bool(const Member&, Track)>;
  // Everybody in the largest call may speak. Made-up microphones must not make a node work without end.
  static constexpr size_t kMaxMicrophones = 640;
  // Each costs a subscription, even while it sends nothing. So the silent are fetched only up to this many in
  // all.
  static constexpr size_t kUsualMicrophones = 256;
  explicit WatchList(
      const Mesh& mesh, MaySend may_send = [](const Member&, Track) { return true; },
      size_t most_microphones = kMaxMicrophones)
      : mesh_(mesh), may_send_(std::move(may_send)), most_microphones_(most_microphones) {}

  // The list is for this node's guest with that run, who can watch the node but not itself.
  void set_guest(RunTag run) { guest_ = run; }
  void set(Watch watch);
  void handle(const MeshEvent& event);
  // True the first time for that stream.
  bool note_played(Instant now, StreamId stream);
  // Who may speak or be seen has changed.
  void invalidate() { stale_ = true; }

  // If anything has changed, brings streams() up to date and returns those that have dropped out of it.
  std::optional<std::vector<StreamId>> refresh();
  // Speech first, then cameras in the user's order, each in the size that the user wants.
  const std::vector<StreamId>& streams() const { return streams_; }
  // Those that are wanted beyond the most microphones and cameras that a node fetches.
  const std::vector<StreamId>& left_out() const { return left_out_; }
  // So many microphones are on that those who have nothing to say should announce it.
  bool is_crowded() const { return crowded_; }
  // The other members that have a camera or a microphone on.
  size_t senders() const { return sources_.size(); }
  bool takes_thumbnails() const { return watch_.takes_thumbnails; }

 private:
  // `streams` are in the order in which they became known.
  void keep_likeliest(std::vector<StreamId>& streams, size_t most) const;

  const Mesh& mesh_;
  MaySend may_send_;
  size_t most_microphones_;
  std::optional<RunTag> guest_;
  Watch watch_;
  std::vector<Peer> sources_;  // in the order in which they became known
  std::vector<StreamId> streams_;
  std::vector<StreamId> left_out_;
  boost::container::flat_map<StreamId, Instant> played_at_;  // of those in streams_
  bool stale_ = false;
  bool crowded_ = false;
};

}  // namespace tidemesh
