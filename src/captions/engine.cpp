#include "captions/engine.h"

namespace tidemesh::captions {
namespace {

// Each may load a model of its own, and the machine has a call to carry too.
constexpr size_t kAtOnce = 2;
constexpr Duration kTooLate = 30s;

}  // namespace

std::optional<Engine::Heard> Engine::poll(Instant now) {
  const auto is_running = [](const Job& job) {
    return job.words.valid() && job.words.wait_for(0s) != std::future_status::ready;
  };
  if (has_given_up_ && !jobs_.empty()) {
    const Utterance& said = abandoned_.emplace_back(std::move(jobs_.front())).utterance;
    jobs_.pop_front();
    return Heard{said.speaker, said.began, fail("it was stopped")};
  }
  size_t running = 0;
  for (Job& job : jobs_) {
    const bool waits = !job.words.valid();
    job.is_skipped = waits && now > job.utterance.began + kTooLate;
    if (job.is_skipped) job.utterance.samples = std::vector<float>{};
    if (waits && !job.is_skipped && running < kAtOnce)
      job.words = std::async(std::launch::async, recognise_, to_wav(job.utterance.samples));
    running += is_running(job) ? 1U : 0U;
  }
  if (jobs_.empty() || is_running(jobs_.front())) return std::nullopt;
  Job job = std::move(jobs_.front());
  jobs_.pop_front();
  return Heard{job.utterance.speaker, job.utterance.began,
               job.is_skipped ? fail("it cannot keep up; use a smaller model") : job.words.get()};
}

}  // namespace tidemesh::captions
