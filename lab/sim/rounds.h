#pragma once

#include <cstddef>
#include <functional>

namespace tidemesh::lab {

// Works in rounds on `threads` threads, the caller's among them. `prepare` runs alone before each round, and
// returns false when there are to be no more. Then `work` runs once for each task, in any order and on any
// thread.
//
// A round ends when its tasks are done, not when all threads have checked in, so a thread that the kernel has
// put aside while it held no task delays nobody. A task stays with one thread, and so in one cache, unless
// that thread falls behind.
void run_rounds(unsigned threads, size_t tasks, const std::function<bool()>& prepare,
                const std::function<void(size_t)>& work);

}  // namespace tidemesh::lab
