#include "cheats/cheat.h"

namespace tidemesh::lab {
namespace {

// Answers everything as before, and passes on no media.
class Swallow : public Cheat {
 public:
  using Cheat::Cheat;

 private:
  bool pass(Instant, Peer, const MediaRecord& record, MutableBytes) override {
    return holds_alternative<Ask>(record);
  }
};

}  // namespace

std::unique_ptr<Cheat> make_swallow(Node::Insides node, Instant now) {
  return std::make_unique<Swallow>(node, now);
}

}  // namespace tidemesh::lab
