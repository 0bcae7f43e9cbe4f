// What libFuzzer calls. The last argument is the corpus folder, which the seeds are added to.

#include <filesystem>
#include <fstream>

#include "target.h"

using namespace tidemesh;

extern "C" int LLVMFuzzerInitialize(int* argc, char*** argv) {
  const std::filesystem::path corpus = (*argv)[*argc - 1];
  if (!std::filesystem::is_directory(corpus)) return 0;
  size_t number = 0;
  for (const Bytes& seed : fuzz::seeds()) {
    std::ofstream{corpus / ("seed-" + std::to_string(number++)), std::ios::binary} << fuzz::as_text(seed);
  }
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  fuzz::run({data, size});
  return 0;
}
