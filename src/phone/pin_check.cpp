#include "phone/pin_check.h"

#include <algorithm>

namespace tidemesh::phone {

void PinCheck::withdraw(CallId call) {
  std::erase_if(guesses_, [&](const Guess& guess) { return guess.call == call; });
}

bool PinCheck::take_question(Instant now) {
  constexpr Duration kIdleGap = 5s;  // only so that a new PIN is printed
  if (is_asking_ || (now < ask_at_ && (guesses_.empty() || guesses_.back().step != Step::queued)))
    return false;
  ask_at_ = now + kIdleGap;
  advance(Step::queued, Step::asked);
  return is_asking_ = true;
}

void PinCheck::answer(std::optional<std::string> pin) {
  pin_ = std::move(pin);
  is_asking_ = false;
  advance(Step::asked, Step::answered);
}

void PinCheck::forget_question() {
  is_asking_ = false;
  ask_at_ = kLongAgo;
  for (Guess& guess : guesses_) guess.step = Step::queued;
}

std::optional<PinCheck::Verdict> PinCheck::poll(Instant now) {
  if (guesses_.empty() || guesses_.front().step != Step::answered || now < free_at_) return std::nullopt;
  const Verdict verdict{guesses_.front().call, guesses_.front().digits == pin_};
  guesses_.pop_front();
  if (!verdict.is_right) free_at_ = std::max(free_at_, now - (kFreeGuesses - 1) * kGuessGap) + kGuessGap;
  return verdict;
}

void PinCheck::advance(Step from, Step to) {
  for (Guess& guess : guesses_) {
    if (guess.step == from) guess.step = to;
  }
}

}  // namespace tidemesh::phone
