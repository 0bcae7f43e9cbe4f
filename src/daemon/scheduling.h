#pragma once

namespace tidemesh {

// Asks the kernel to run this thread in short slices, so that on waking it goes ahead of busy programs, such
// as a browser decoding 40 videos. It gets no larger share of the processor by this, and needs no rights.
// Linux before 6.12 ignores the request.
void ask_for_short_slices();

}  // namespace tidemesh
