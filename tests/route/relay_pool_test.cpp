#include "route/relay_pool.h"

#include "route/rig.h"

namespace tidemesh::test {
namespace {

struct TwoRefusals : Rig {
  // Of a relay, by two subscribers to this stream.
  bool prove_it_false(size_t source, Track track) {
    route(source, track).subscribers = {{.peer = peer(1)}, {.peer = peer(2)}};
    RelayPool pool{*context};
    for (const size_t host : {1, 2}) {
      EXPECT_FALSE(pool.proved_false(peer(3)));
      pool.handle_refusal(peer(host), {run(3)});
    }
    return pool.proved_false(peer(3));
  }
};

TEST_F(TwoRefusals, FromThoseWhoTakeTheOwnCameraProveARelayFalse) {
  EXPECT_TRUE(prove_it_false(0, Track::video));
}

TEST_F(TwoRefusals, FromThoseWhoTakeOnlyTheOwnSpeechDoSoToo) {
  EXPECT_TRUE(prove_it_false(0, Track::speech));
}

TEST_F(TwoRefusals, FromAGatewaysViewersMayBeAboutALieThatItPassedOn) {
  EXPECT_FALSE(prove_it_false(4, Track::video));
}

}  // namespace
}  // namespace tidemesh::test
