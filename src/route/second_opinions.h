#pragma once

#include <deque>

#include "route/context.h"

namespace tidemesh {

// Only its upstream says that a quiet stream has paused or is not to be had, or that the frames which it
// skips never reached it, and that may be a lie. So this node asks others whether they are getting the
// stream, and leaves an upstream that keeps back what two of them get, or what the source says that it sends.
class SecondOpinions {
 public:
  explicit SecondOpinions(RouteContext& context) : context_(context) {}

  void handle_quiet(Instant now, Peer from, const Quiet& quiet);
  void handle_flowing(Instant now, Peer from, const Flowing& flowing);
  // Call every few tens of milliseconds.
  void review(Instant now);
  void forget(Peer peer) { std::erase(asked_, peer); }

 private:
  static constexpr double kTooLateToJudge = 0.3;  // a healthy call's bursts stay below this

  enum class Lack : uint8_t { none, some, all };
  Lack lack_of(Instant now, const StreamRoute& stream) const;
  // An upstream that sends nothing is then left all the same, but is not held to have cheated.
  bool all_are_late() const { return context_.governor().shared_lateness() > kTooLateToJudge; }
  bool misses_anyway() const;
  ptrdiff_t withholders() const {
    return std::ranges::count(context_.peer_health().marks(), PeerMark::withholder, &PeerHealth::Entry::mark);
  }
  // It stands for all the streams of one source, and of its guests.
  StreamId accuser_of(const StreamRoute& stream) const {
    return stream_of(context_.mesh.member(*stream.source).run, Track::video);
  }
  bool has_excuse(const StreamRoute& stream) const;
  bool is_excused(Instant now, const StreamRoute& stream) const;
  bool is_flowing(Instant now, const StreamRoute& stream, FrameNumber from) const;
  void accuse(Instant now, const StreamRoute& stream);
  void relent_if_no_better_off(Instant now, StreamRoute& stream);
  void leave(Instant now, StreamRoute& stream, Lack lack);
  void ask(Instant now, std::vector<Quiet::Entry> streams);

  RouteContext& context_;
  std::deque<Peer> asked_;  // the latest
  Instant reviewed_at_ = kLongAgo;
  Instant asked_at_ = kLongAgo;
  size_t turn_ = 0;
};

}  // namespace tidemesh
