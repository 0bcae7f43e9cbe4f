#pragma once

#include "base/rate.h"

// A field line joins a guest whose line is too long or too thin for the meeting's own frames. Its host is the
// bridge. docs/protocol.md gives the bytes, and journal/field-line.md the sums behind these figures.
// web/src/field/terms.ts has them too.
namespace tidemesh::field {

// Data channels, beside those of guest/messages.h.
enum Channel : uint16_t { control_channel = 8, voice_channel, post_channel };
// What a page says on the first of them.
enum Control : uint8_t { ask, make_room };

// A still of one byte says whether the sharer's frames reach the bridge.
enum Motion : uint8_t { moving, stalled };

// The longest that Opus has. Headers take 109 bytes of each packet, and a signature and dates 90 more.
inline constexpr Duration kFrameLength = 120ms;
// Of the mix. Answers have 7 kbit/s, to make up for their signatures.
inline constexpr Rate kVoiceRate = Rate::from_kbps(10);
// All that a bridge sends. The rest of 40 kbit/s is for the standby, and the browser's checks of its paths.
inline constexpr Rate kLineRate = Rate::from_kbps(32);
// While the page dials another node. It is little more than speech takes.
inline constexpr Rate kRateBesideADial = Rate::from_kbps(25);
inline constexpr Duration kDialTakes = 6s;

}  // namespace tidemesh::field
