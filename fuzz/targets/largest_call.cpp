// A malicious member (see call.h) in a call with more microphones and cameras than a node fetches, so that
// lists of streams are as long as they can be. Guests bring those streams at far less cost than nodes would.

#include "call.h"

namespace tidemesh::fuzz {

namespace {

// Six have more cameras than a node fetches.
constexpr size_t kNodes = 6;
constexpr size_t kGuestsOfEach = 64;

// It subscribes to everything at each node in turn, lets 40 ms pass after each, and goes on at random.
Bytes script_for(size_t nodes) {
  Bytes script;
  for (size_t turn = 0; turn < 15; ++turn)
    script.insert(script.end(), {static_cast<uint8_t>(131 + turn % (nodes - 1) * 8), 0, 1, 224});
  Writer{script}.bytes(noise(1, 300).front());
  return script;
}

}  // namespace

void run(ByteView input) {
  Reader in{input};
  play({kNodes, 2, 150ms, 20, kGuestsOfEach, 20s}, in);
}

std::vector<Bytes> seeds() { return {script_for(kNodes)}; }

}  // namespace tidemesh::fuzz
