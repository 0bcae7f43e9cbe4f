#pragma once

#include <functional>
#include <future>

#include "base/result.h"
#include "captions/utterances.h"

namespace tidemesh::captions {

// Has utterances recognised, a few at a time, and gives their words in order.
class Engine {
 public:
  using Recognise = std::function<Result<std::string>(ByteView wav)>;
  struct Heard {
    PeerId speaker;
    Instant began;
    Result<std::string> words;
  };

  explicit Engine(Recognise recognise) : recognise_(std::move(recognise)) {}

  void add(Utterance utterance) { jobs_.push_back({std::move(utterance)}); }
  // Never waits. An utterance that has waited too long for its turn fails, so that captions catch up.
  std::optional<Heard> poll(Instant now);
  // All fail from now on.
  void give_up() { has_given_up_ = true; }
  bool is_idle() const { return jobs_.empty(); }

 private:
  struct Job {
    Utterance utterance;
    std::future<Result<std::string>> words{};
    bool is_skipped = false;
  };

  Recognise recognise_;
  std::deque<Job> jobs_;
  std::vector<Job> abandoned_;  // destroying one would wait for it
  bool has_given_up_ = false;
};

}  // namespace tidemesh::captions
