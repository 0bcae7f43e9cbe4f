#pragma once

#include "coding/generation.h"

// Coding over one line, between a browser and its host. Records of any streams are packed into numbered
// bundles, of one datagram each. A mix is a combination of several of the latest bundles, and makes up for
// the loss of any one of them. docs/protocol.md gives the bytes.
namespace tidemesh::bundle {

using Number = uint16_t;
// Bit i is set if a mix holds the bundle that is i before its newest.
using Parts = uint16_t;
inline constexpr size_t kMixSpan = 16;

// The first byte of a bundle. That of a mix is its seed.
inline constexpr uint8_t kPlain = 0;
inline constexpr uint8_t kFirstSeed = kMaxGenerationSymbols;

// Of a bundle's body: a mix of full ones fills a data channel's datagram. A record that does not fit goes on
// in the next bundle, so a body has the end of one record, whole ones, and the start of another. It begins
// with the lengths of the first two parts.
inline constexpr size_t kFullBytes = 1158;
inline constexpr size_t kRoomBytes = kFullBytes - 2 * sizeof(uint16_t);
inline constexpr size_t kMaxRecordBytes = 1300;

// These are the rows of a Cauchy matrix, so any mixes of the same bundles make up for as many losses.
inline uint8_t weight_of(Number number, const Coefficients& row) { return row[number % row.size()]; }
inline Coefficients row_of(uint8_t seed) { return coefficients_from_seed(seed, kMaxGenerationSymbols); }

}  // namespace tidemesh::bundle
