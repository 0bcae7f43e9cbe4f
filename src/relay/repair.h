#pragma once

#include "receive/stream_frames.h"
#include "relay/delivery.h"
#include "route/stream_route.h"

namespace tidemesh {

// When a subscriber asks for what it lacks, and whom. It is patient where there is time, because an eager
// request doubles the load on the very relay that is slow, and it expects frames that it has not heard of,
// because a third of all frames are a single packet.
class Repair {
 public:
  using Routes = FlatMap<StreamId, StreamRoute>;

  explicit Repair(const DeliveryContext& context);

  // For each symbol of any stream that comes unasked: by how much it is older than its stream's usually are.
  void note_symbol(Duration beyond_usual);

  // Brings up to date what the upstream is told of when this node asks.
  void note_ages(StreamRoute& route, const StreamFrames& frames) const;

  // Decides how long to wait before asking. Call ten times a second, while the stream has an upstream.
  void plan_requests(const StreamRoute& route, StreamFrames& frames, const Routes& routes) const;

  // Call when a frame is first heard of, and when a symbol has raised its rank.
  void schedule(const StreamRoute& route, StreamFrames& frames, FrameSlot& slot) const;
  // A frame is done, which shows that those before it exist, and when the next is likely.
  void expect_around(const StreamRoute& route, StreamFrames& frames, FrameNumber number, Instant sent_at,
                     Duration since_previous) const;

  void handle_timeout(Instant now, const StreamRoute& route, StreamFrames& frames);

 private:
  bool is_thrifty(const Routes& routes) const;
  Duration wait_for_queue() const;
  Duration last_age(const StreamRoute& route) const;
  Duration hopeless_age(const StreamRoute& route) const;
  void expect(const StreamRoute& route, StreamFrames& frames, FrameNumber number, Instant sent_at) const;
  void ask(Instant now, const StreamRoute& route, const StreamFrames& frames, FrameSlot& slot);
  void send(Instant now, Peer to, const Ask& ask);
  std::optional<Peer> second_opinion(const StreamRoute& route, const Routes& routes) const;

  const DeliveryContext& context_;
  Duration behind_{};  // the median of the latest of those
};

}  // namespace tidemesh
