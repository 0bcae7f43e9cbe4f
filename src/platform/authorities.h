#pragma once

#include "base/bytes.h"

namespace tidemesh {

// The certificates, in DER, that the system trusts and keeps where OpenSSL does not look.
std::vector<Bytes> further_authorities();

}  // namespace tidemesh
