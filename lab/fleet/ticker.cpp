#include "fleet/ticker.h"

#include <sched.h>
#include <sys/prctl.h>

#include "platform/clock.h"

namespace tidemesh::lab {
namespace {

// Even a job that overruns lets go for this long, or threads that are not real-time might never run.
constexpr Duration kShortestRest = 20us;

void sleep_until(Duration steady_time) {
  const timespec until = to_timespec(steady_time);
  clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &until, nullptr);
}

}  // namespace

LendingMutex::LendingMutex() {
  pthread_mutexattr_t kind;
  pthread_mutexattr_init(&kind);
  pthread_mutexattr_setprotocol(&kind, PTHREAD_PRIO_INHERIT);
  if (pthread_mutex_init(&mutex_, &kind) != 0) pthread_mutex_init(&mutex_, nullptr);  // some sandboxes refuse
  pthread_mutexattr_destroy(&kind);
}

Ticker::Ticker(const std::string& name, Duration period, std::function<void()> job)
    : thread_([this, name, period, job = std::move(job)](const std::stop_token& stop) {
        prctl(PR_SET_NAME, name.c_str());
        const sched_param lowest_real_time{1};
        sched_setscheduler(0, SCHED_FIFO, &lowest_real_time);  // if it has the right
        while (!stop.stop_requested()) {
          const Duration next = next_multiple(steady_now(), period);
          {
            const auto held = hold();
            job();
          }
          sleep_until(std::max(next, steady_now() + kShortestRest));
        }
      }) {}

size_t usable_cores() {
  cpu_set_t cores;
  return sched_getaffinity(0, sizeof cores, &cores) == 0 ? CPU_COUNT(&cores)
                                                         : std::thread::hardware_concurrency();
}

size_t threads_for(size_t peers, size_t peers_per_thread) {
  return std::max<size_t>(std::min((peers + peers_per_thread - 1) / peers_per_thread, usable_cores() / 2), 1);
}

}  // namespace tidemesh::lab
