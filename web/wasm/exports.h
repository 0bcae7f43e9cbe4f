#pragma once

#include <limits>

#include "base/bytes.h"
#include "base/time.h"

// Goes before a function that scripts may call by that name. It takes and returns only numbers.
#ifdef __wasm__
#define TM_EXPORT(name) extern "C" [[clang::export_name(#name)]]
#else  // the linter reads these files as it does the others
#define TM_EXPORT(name) extern "C"
#endif

// Bytes cross in two buffers: see web/src/wasm.ts.
namespace tidemesh::wasm {

// What the script has given for this call.
ByteView input();
// What the script may take after this call.
Bytes& output();

// Times cross in milliseconds.
inline Instant instant(double ms) { return Instant{from_ms(ms)}; }
inline double in_ms(Instant at) {
  return at == kNever ? std::numeric_limits<double>::infinity() : to_ms(at.time_since_epoch());
}

}  // namespace tidemesh::wasm
