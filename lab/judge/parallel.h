#pragma once

#include <atomic>
#include <thread>
#include <vector>

namespace tidemesh::lab {

// Calls work(item, worker) once for each item below `items`, with `worker` below `workers`.
template <typename Work>
void for_each_in_parallel(size_t items, unsigned workers, const Work& work) {
  std::atomic<size_t> next = 0;
  std::vector<std::jthread> threads;
  for (unsigned worker = 0; worker < workers; ++worker) {
    threads.emplace_back([&, worker] {
      for (size_t item = next++; item < items; item = next++) work(item, worker);
    });
  }
}

}  // namespace tidemesh::lab
