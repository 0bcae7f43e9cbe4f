#pragma once

#include "receive/assembly.h"

// Coding across sources. A mix is a random combination of every symbol of the newest small frames of many
// streams, and makes up for one loss in any of them. This is the arithmetic that both of its ends share.
namespace tidemesh {

// Each symbol goes in behind a label, the part of its frame's header that a mix has no room to spell out.
// So a frame of which nothing else came is recovered with its header.
inline constexpr size_t kLabelBytes = 4;
using Label = std::array<uint8_t, kLabelBytes>;

Label label_of(const FrameHeader& header);
// None if it is not that of a frame of so many symbols.
std::optional<FrameHeader> header_from(ByteView label, StreamId stream, FrameNumber number, size_t symbols);

// The weights of the symbols of the part at `place` in a mix. None is zero.
Coefficients weights_in_mix(uint16_t seed, size_t place, size_t symbols);

// Adds a combination of a frame's symbols, labels included, to `sum`, which grows if it has to.
void add_to_mix(Bytes& sum, const FrameHeader& header, ByteView weights, ByteView combination);
// The same, for a complete frame. In this field, adding twice takes it out again.
void add_to_mix(Bytes& sum, const FrameHeader& header, const Generation& frame, const Coefficients& weights);

// Whether `seats` give each part the stream that its sender meant. A seat can change hands while a mix is on
// its way.
bool has_same_streams(const Mix& mix, std::span<const StreamId> seats);

// Makes a complete frame, of at most kMaxMixedSymbols, the next part of a mix.
void add_part(Mix& mix, Bytes& sum, uint8_t seat, const Assembly& frame);

}  // namespace tidemesh
