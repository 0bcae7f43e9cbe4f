// A malicious member in a small call: see call.h.

#include "call.h"

namespace tidemesh::fuzz {
namespace {

constexpr Shape kRelayedCall{5, 2, 150ms, 20};
// So many cameras, and so little time to ask, that viewers take guardians and are sent mixes.
constexpr Shape kGuardedCall{8, 8, 50ms, 120};

}  // namespace

void run(ByteView input) {
  Reader in{input};
  play(in.u8() % 4 == 0 ? kGuardedCall : kRelayedCall, in);
}

std::vector<Bytes> seeds() {
  std::vector<Bytes> scripts = noise(8, 3000);
  for (size_t first = 0; first < scripts.size(); ++first) scripts[first][0] = static_cast<uint8_t>(first);
  return scripts;
}

}  // namespace tidemesh::fuzz
