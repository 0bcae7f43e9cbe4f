#pragma once

#include "receive/stream_frames.h"

// The keeping of frames that have yet to pass their check. Until then a header is only a claim, so each claim
// to a number is assembled by itself, and none can push out another's.
namespace tidemesh::unchecked {

// Whether a sender may begin a frame of this header. In a stream that is full, whoever has begun the most
// loses all of those, unless that is the sender itself. This may erase any slot that is not done.
bool make_room(StreamFrames& frames, Sender sender, const FrameHeader& header);

// The assembly for a symbol, begun if need be. The first to come leads, and so does one that the distributor
// itself adds to. Null if the sender is not to be believed about this frame.
Assembly* assembly_for(StreamFrames& frames, FrameSlot& slot, Sender sender, const FrameHeader& header);

// The frame in a complete assembly, if every bit that would be passed on is its source's, and it was sent
// when its stamp was taken to say, on the source's clock.
std::optional<PlainFrame> open(FrameSeal& seal, const Assembly& assembly, Instant stamped, Bytes& scratch);

// One of the slot's assemblies has failed its check. It is kept until the true frame shows whose fault that
// was.
void set_aside(FrameSlot& slot, const Assembly& failed);
// One of them has passed, and is all that the slot keeps. Returns who sent symbols that disagree with it.
std::vector<Sender> settle(StreamFrames& frames, FrameSlot& slot, Assembly& passed);
// An honest source's numbers rise with time. Drops the claims that do not, if this one is true, and returns
// who carried them. That is no proof against those, since a source can sign what times it likes.
std::vector<Sender> refute(StreamFrames& frames, const FrameHeader& truth);

}  // namespace tidemesh::unchecked
