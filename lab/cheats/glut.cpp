#include "base/periodic.h"
#include "cheats/cheat.h"

namespace tidemesh::lab {
namespace {

// Subscribes at one member to the video and speech of everybody else, whether they send any or not.
class Glut : public Cheat {
 public:
  Glut(Node::Insides node, Instant now) : Cheat(node, now), renewal_(400ms, now), began_(now) {}

 private:
  void act(Instant now) override {
    if (!renewal_.due(now) || mesh().neighbours().empty()) return;
    if (!victim_) victim_ = mesh().neighbours().front();
    mesh().want_link(now, *victim_);
    // Many dependents send the victim to the sources, and few make each entry of its advert longer.
    const uint16_t dependents = now < began_ + 2s ? 20 : 1;
    for (const Peer peer : mesh().members()) {
      for (const Track track : {Track::video, Track::speech}) {
        const StreamId stream = stream_of(mesh().member(peer).run, track);
        send(*victim_, Subscribe{.stream = stream, .dependents = dependents, .layers = 0});
      }
    }
  }

  Periodic renewal_;
  Instant began_;
  std::optional<Peer> victim_;
};

}  // namespace

std::unique_ptr<Cheat> make_glut(Node::Insides node, Instant now) {
  return std::make_unique<Glut>(node, now);
}

}  // namespace tidemesh::lab
