#include "sim/options.h"

#include <cstdlib>

namespace tidemesh::lab {

Duration shaken_batch() {
  const char* shake = std::getenv("TIDEMESH_SHAKE_US");
  return kUsualBatch + Duration{shake ? std::atoi(shake) : 0};
}

}  // namespace tidemesh::lab
