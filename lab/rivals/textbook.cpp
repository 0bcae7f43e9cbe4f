// Network coding as the textbooks have it: every receiver draws a few parents at random, and they push it
// random combinations without knowing what it holds. journal/baseline.md gives the runs behind each setting.

#include <algorithm>

#include "rivals/push_delivery.h"
#include "rivals/rivals.h"

namespace tidemesh::lab {
namespace {

constexpr double kRelayShare = 0.125;  // of all streams, for each member
constexpr double kLeastRelays = 12;    // of one stream, where the meeting has so many

class RandomParents {
 public:
  explicit RandomParents(const Mesh& mesh) : mesh_(mesh) {}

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
        std::max(kRelayShare, kLeastRelays / static_cast<double>(mesh_.members().size() + 1));
    const uint64_t pair = uint64_t{static_cast<uint32_t>(member.run)} << 32 | static_cast<uint32_t>(stream);
    return !member.camera && member.reach != Reach::symmetric && to_unit(scramble(pair)) < share;
  }

  const Mesh& mesh_;
};

}  // namespace

std::unique_ptr<Delivery> make_textbook(const DeliveryContext& context, Instant now) {
  Rules rules{.choose_parent = RandomParents{context.mesh},
              .parents = 3,
              .deepest_parent = 2,
              .replaces_slow = true,
              .budget = 0.85,
              .spares = 1,
              .recodes = true};
  return std::make_unique<PushDelivery>(context, std::move(rules), now);
}

}  // namespace tidemesh::lab
