#include "platform/authorities.h"

namespace tidemesh {

std::vector<Bytes> further_authorities() { return {}; }

}  // namespace tidemesh
