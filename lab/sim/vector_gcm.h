#pragma once

#include "wire/gcm.h"

namespace tidemesh::lab {

// AES-256-GCM for simulated nodes, whose keys guard nothing: the same bytes as the libraries give, in a
// fraction of OpenSSL's time and without the global variable of Intel's. See journal/simulator.md.
// Null if this processor has no AES on 512-bit vectors, or the key is shorter.
std::unique_ptr<Gcm> make_vector_gcm(ByteView key);

}  // namespace tidemesh::lab
