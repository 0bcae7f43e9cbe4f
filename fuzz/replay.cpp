// The brief form that the tests run, with any compiler and the same every time: the seeds, each input that
// once found a fault (the files named as arguments), and blind mutations of them all.

#include <fstream>
#include <iterator>

#include "target.h"

using namespace tidemesh;

namespace {

void mutate(Bytes& input, Random& random) {
  for (uint64_t edits = 1 + random.below(4); edits > 0; --edits) {
    const auto at = input.begin() + static_cast<ptrdiff_t>(random.below(input.size() + 1));
    const auto byte = static_cast<uint8_t>(random.chance(0.3) ? 0xff : random());
    if (at == input.end() || random.chance(0.2)) {
      input.insert(at, byte);
    } else if (random.chance(0.1)) {
      input.erase(at, random.chance(0.5) ? at + 1 : input.end());
    } else {
      *at = byte;
    }
  }
}

}  // namespace

int main(int argc, char** argv) {
  std::vector<Bytes> inputs = fuzz::seeds();
  for (int i = 1; i < argc; ++i) {
    std::ifstream file{argv[i], std::ios::binary};
    TM_CHECK(file);
    inputs.emplace_back(std::istreambuf_iterator<char>{file}, std::istreambuf_iterator<char>{});
  }
  for (const Bytes& input : inputs) fuzz::run(input);
  Random random{1};
  for (int i = 0; i < TIDEMESH_MUTATIONS; ++i) {
    Bytes input = inputs[random.below(inputs.size())];
    mutate(input, random);
    fuzz::run(input);
  }
}
