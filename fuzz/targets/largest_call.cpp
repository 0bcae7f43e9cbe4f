// A malicious member (see call.h) in a call with more microphones and cameras than a node fetches, so that
// lists of streams are as long as they can be. Guests bring those streams at far less cost than nodes would.

#include "call.h"
#include "meeting/guest_list.h"
#include "node/watch_list.h"

namespace tidemesh::fuzz {

namespace {

constexpr size_t kNodes = WatchList::kMaxMicrophones / meeting::kMostGuestsOfOneHost + 1;

}  // namespace

void run(ByteView input) {
  Reader in{input};
  play({kNodes, 2, 150ms, 20, meeting::kMostGuestsOfOneHost, 20s}, in);
}

// It subscribes to everything at each node in turn, lets 40 ms pass after each, and goes on at random.
std::vector<Bytes> seeds() {
  Bytes script;
  for (int turn = 0; turn < 15; ++turn)
    script.insert(script.end(), {static_cast<uint8_t>(131 + turn % (kNodes - 1) * 8), 0, 1, 224});
  Writer{script}.bytes(noise(1, 300).front());
  return {script};
}

}  // namespace tidemesh::fuzz
