#pragma once

#include "base/time.h"

namespace tidemesh {

// Asks the system to run this thread promptly when it wakes, ahead of busy programs such as a browser
// decoding 40 videos. It needs no rights.
void ask_for_prompt_turns();

// How long this thread has had a core, in all.
Duration thread_processor_time();

}  // namespace tidemesh
