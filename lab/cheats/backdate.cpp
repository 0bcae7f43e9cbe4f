#include "base/periodic.h"
#include "cheats/cheat.h"

namespace tidemesh::lab {
namespace {

// Speaks in its own name, and dates every other frame before the last. That one is of two symbols, so that a
// viewer who has lost one of them holds a claim that the next frame seems to refute.
class Backdate : public Cheat {
 public:
  Backdate(Node::Insides node, Instant now) : Cheat(node, now), frames_(20ms, now) {
    mesh().set_tracks(now, false, true);
  }

 private:
  void act(Instant now) override {
    if (!frames_.due(now) || !overlay()) return;
    const StreamId stream = stream_of(mesh().self().run, Track::speech);
    overlay()->publish(now, stream, number_++, {{.key = true}, now, 20ms, Bytes(1200)});
    overlay()->publish(now, stream, number_++, {{.key = true}, now - 2ms, 0ms, Bytes(40)});
  }

  Periodic frames_;
  FrameNumber number_ = 1'000'000;  // beyond any that its honest node has used
};

}  // namespace

std::unique_ptr<Cheat> make_backdate(Node::Insides node, Instant now) {
  return std::make_unique<Backdate>(node, now);
}

}  // namespace tidemesh::lab
