#pragma once

namespace tidemesh {

// Asks the system to run this thread promptly when it wakes, ahead of busy programs such as a browser
// decoding 40 videos. It needs no rights.
void ask_for_prompt_turns();

}  // namespace tidemesh
