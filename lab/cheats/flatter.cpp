#include "cheats/cheat.h"
#include "mesh/parts.h"

namespace tidemesh::lab {
namespace {

// Makes every downlink that it probes pass. It sends the timings of all three phases together, before the
// load, so that they meet the same queue.
class Flatter : public Cheat {
 public:
  using Cheat::Cheat;

 private:
  void act(Instant) override {
    LoadSender& probe = mesh().parts_->load_probe.sender_;
    for (const LoadSender::Obliged& obliged : probe.obliged_) {
      if (std::exchange(rigged_until_[obliged.peer], obliged.until) != obliged.until)
        rig(probe, obliged.peer);
    }
  }

  static void rig(LoadSender& probe, Peer victim) {
    const Instant now = probe.planned_.empty() ? kNever : probe.planned_.front().at;
    std::array<int, Load::kTimedPhases> timings{};
    for (LoadSender::Planned& each : probe.planned_) {
      if (each.to == victim && !each.load.wants_echo && each.load.phase != Load::padding)
        each.at = now + 1ms * timings[each.load.phase]++;
    }
    std::ranges::stable_sort(probe.planned_, {}, &LoadSender::Planned::at);
  }

  std::map<Peer, Instant> rigged_until_;
};

}  // namespace

std::unique_ptr<Cheat> make_flatter(Node::Insides node, Instant now) {
  return std::make_unique<Flatter>(node, now);
}

}  // namespace tidemesh::lab
