#pragma once

#include <deque>
#include <optional>
#include <string>

#include "base/time.h"

namespace tidemesh::phone {

using CallId = uint32_t;

// Judges the PINs of all calls in one queue. Wrong ones use up an allowance, and right ones wait behind them,
// so neither many lines, nor hanging up early, nor a forged number lets anybody guess faster.
class PinCheck {
 public:
  struct Verdict {
    CallId call;
    bool is_right;
  };

  // Enough for the slips of a crowd that calls at once.
  static constexpr int kFreeGuesses = 20;
  static constexpr Duration kGuessGap = 1s;

  void add(CallId call, std::string digits) { guesses_.push_back({call, std::move(digits)}); }
  void withdraw(CallId call);

  // A guess is judged only by a PIN that the node has confirmed since, so an old one ends with its link.
  bool take_question(Instant now);
  // Nothing if the node could not say.
  void answer(std::optional<std::string> pin);
  void forget_question();
  void forget_pin() { pin_.reset(); }
  const std::optional<std::string>& pin() const { return pin_; }

  std::optional<Verdict> poll(Instant now);

 private:
  enum class Step : uint8_t { queued, asked, answered };
  struct Guess {
    CallId call;
    std::string digits;
    Step step = Step::queued;
  };

  void advance(Step from, Step to);

  std::deque<Guess> guesses_;
  std::optional<std::string> pin_;
  bool is_asking_ = false;
  Instant ask_at_ = kLongAgo;
  Instant free_at_ = kLongAgo;
};

}  // namespace tidemesh::phone
