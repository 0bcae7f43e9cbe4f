// A malicious member (see call.h) in a call with more microphones and cameras than a node fetches, so that
// lists of streams are as long as they can be. Guests bring those streams at far less cost than nodes would.

#include "call.h"
#include "control/watch_list.h"
#include "meeting/guest_list.h"

namespace tidemesh::fuzz {

namespace {

// Six have more cameras than a node fetches. More microphones take ten times as long, so few inputs get
// those.
constexpr size_t kUsualNodes = 6;
constexpr size_t kMostNodes = WatchList::kMaxMicrophones / meeting::kMostGuestsOfOneHost + 1;
constexpr uint8_t kWithMostNodes = 0x55;

// It subscribes to everything at each node in turn, lets 40 ms pass after each, and goes on at random.
Bytes script_for(size_t nodes) {
  Bytes script{nodes == kMostNodes ? kWithMostNodes : uint8_t{}};
  for (size_t turn = 0; turn < 15; ++turn)
    script.insert(script.end(), {static_cast<uint8_t>(131 + turn % (nodes - 1) * 8), 0, 1, 224});
  Writer{script}.bytes(noise(1, 300).front());
  return script;
}

}  // namespace

void run(ByteView input) {
  Reader in{input};
  const size_t nodes = in.u8() == kWithMostNodes ? kMostNodes : kUsualNodes;
  play({nodes, 2, 150ms, 20, meeting::kMostGuestsOfOneHost, 20s}, in);
}

std::vector<Bytes> seeds() {
#ifdef TIDEMESH_MUTATIONS  // the brief form, among the tests
  return {script_for(kUsualNodes)};
#else
  return {script_for(kUsualNodes), script_for(kMostNodes)};
#endif
}

}  // namespace tidemesh::fuzz
