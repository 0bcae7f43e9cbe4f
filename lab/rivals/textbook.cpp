// Network coding as the textbooks have it: every receiver draws a few parents at random, and they push it
// random combinations without knowing what it holds. journal/baseline.md gives the runs behind each setting.

#include <algorithm>

#include "rivals/push_delivery.h"
#include "rivals/rivals.h"

namespace tidemesh::lab {
namespace {

constexpr double kLeastRelays = 12;  // of one stream, where the meeting has so many

class RandomParents {
 public:
  RandomParents(const Mesh& mesh, const Tuning& tuning)
      : mesh_(mesh), relay_share_(tuning.get("textbook.relay_share", 0.125)) {}

  // A relay tries the source until that is full. Otherwise the odds follow upload, so that all are equally
  // busy.
  std::optional<Peer> operator()(Stream& stream, Random& random) const {
    if (!stream.tried_source && relays(mesh_.self(), stream.id) && mesh_.could_link(*stream.source))
      return stream.source;
    std::optional<Peer> chosen;
    double total_kbps = 0;
    for (const Peer peer : mesh_.members()) {
      const Member& member = mesh_.member(peer);
      if ((peer != stream.source && !relays(member, stream.id)) || !mesh_.could_link(peer)) continue;
      // Two shares from one relay would both be made of the same early symbol.
      if (peer != stream.source && std::ranges::count(stream.parents, peer, &Parent::peer) > 0) continue;
      total_kbps += member.strength.kbps();
      if (random.chance(member.strength.kbps() / total_kbps)) chosen = peer;
    }
    return chosen;
  }

 private:
  // Each member relays only a random few streams, to many children each, which makes the mesh shallower.
  // Sources keep their upload for their own.
  bool relays(const Member& member, StreamId stream) const {
    const double share =
        std::max(relay_share_, kLeastRelays / static_cast<double>(mesh_.members().size() + 1));
    const uint64_t pair = uint64_t{static_cast<uint32_t>(member.run)} << 32 | static_cast<uint32_t>(stream);
    return !member.camera && member.reach != Reach::symmetric && to_unit(scramble(pair)) < share;
  }

  const Mesh& mesh_;
  double relay_share_;
};

}  // namespace

std::unique_ptr<Delivery> make_textbook(const DeliveryContext& context, Instant now) {
  const Tuning& tuning = context.tuning;
  const double ask_after_ms = tuning.get("textbook.ask_after_ms", 0);
  Rules rules{.choose_parent = RandomParents{context.mesh, tuning},
              .parents = static_cast<size_t>(tuning.get("textbook.parents", 3)),
              .deepest_parent = static_cast<size_t>(tuning.get("textbook.deepest_parent", 2)),
              .replaces_slow = tuning.get("textbook.replaces_slow", 1) > 0,
              .budget = tuning.get("textbook.budget", 0.85),
              .spares = tuning.get("textbook.spares", 1),
              .recodes = true,
              .waits_for_rank = tuning.get("textbook.waits_for_rank", 0) > 0};
  if (ask_after_ms > 0) rules.ask_after = from_ms(ask_after_ms);
  return std::make_unique<PushDelivery>(context, std::move(rules), now);
}

}  // namespace tidemesh::lab
