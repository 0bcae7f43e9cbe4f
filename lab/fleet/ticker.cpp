#include "fleet/ticker.h"

#include <sched.h>
#include <sys/prctl.h>

#include "client/clock.h"

namespace tidemesh::lab {
namespace {

// Even a job that overruns lets go for this long, or hold() might never get its turn.
constexpr Duration kShortestRest = 20us;

}  // namespace

Ticker::Ticker(const std::string& name, Duration period, std::function<void()> job)
    : thread_([this, name, period, job = std::move(job)](const std::stop_token& stop) {
        prctl(PR_SET_NAME, name.c_str());
        const sched_param lowest_real_time{1};
        sched_setscheduler(0, SCHED_FIFO, &lowest_real_time);  // if it has the right
        while (!stop.stop_requested()) {
          const Instant next = host_now() + period;
          {
            const auto held = hold();
            job();
          }
          std::this_thread::sleep_for(std::max(next - host_now(), kShortestRest));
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
