#include "phone/dialogue.h"

#include "wire/phone_pin.h"

namespace tidemesh::phone {
namespace {

constexpr int kMostTries = 3;
constexpr Duration kLineSettles = 700ms;  // a mobile network swallows the first moments of a call
constexpr Duration kTimeForATry = 60s;
constexpr Duration kUnnoticedWait = 2s;
constexpr Duration kReminderGap = 20s;
// Long enough for a node to restart, and short enough that nobody pays for a meeting that is over.
constexpr Duration kLongestInterruption = 3min;
constexpr Duration kStarLasts = 5s;
constexpr Duration kTimeToChoose = 20s;
constexpr Duration kCountedWithin = 10s;

Prompt news_of_vote(const api::GuestState& state) {
  if (state.question == 0) return Prompt::no_vote;
  return state.choices == 0 ? Prompt::vote_has_no_keys : Prompt::vote_open;
}

}  // namespace

Dialogue::Dialogue(Instant now) : give_up_at_(now + kTimeForATry) {
  wait(now, Prompt::ask_pin, kLineSettles);
}

void Dialogue::press(Instant now, char key) {
  if (std::string_view{"0123456789*#"}.find(key) == std::string_view::npos) return;
  if (stage_ == Stage::keying) return key_in(now, key);
  const bool follows_star = now < std::exchange(star_at_, key == '*' ? now : kLongAgo) + kStarLasts;
  const bool is_choosing = now < std::exchange(choosing_until_, kLongAgo);
  if (follows_star && is_in()) command(now, key);
  if (is_choosing && key != '*' && is_in()) choose(now, key - '0');
}

// A star begins again. A hash is not needed, but people are used to ending with one.
void Dialogue::key_in(Instant now, char key) {
  if (key == '#' && digits_.empty()) return;
  say_instead(std::nullopt);
  wait(now, Prompt::ask_pin, key == '*' ? 0s : kReminderGap);
  if (key == '*') return digits_.clear();
  if (key != '#') digits_ += key;
  if (key != '#' && digits_.size() < kPinDigits) return;
  stage_ = Stage::checking;
  wait(now, Prompt::please_hold, kUnnoticedWait);
  give_up_at_ = now + kLongestInterruption;
}

void Dialogue::judge(Instant now, bool is_right) {
  digits_.clear();
  if (is_right) {
    stage_ = Stage::joined;
    return;
  }
  if (++wrong_tries_ == kMostTries) return end(Prompt::no_entry);
  stage_ = Stage::keying;
  say_instead(Prompt::wrong_pin);
  wait(now, Prompt::ask_pin, kReminderGap);
  give_up_at_ = now + kTimeForATry;
}

void Dialogue::command(Instant now, char key) {
  if (key == '6' && state_.muted) {
    say_instead(Prompt::muted);
  } else if (key == '6') {
    microphone_ = !microphone_;
    say_instead(microphone_ ? Prompt::microphone_on : Prompt::microphone_off);
  } else if (key == '9') {
    hand_to_send_ = is_hand_wanted_ = !state_.hand;
    say_instead(std::nullopt);  // they are told once the meeting has it
  } else if (key == '7') {
    say_instead(state_.choices != 0 ? Prompt::vote_choose : news_of_vote(state_));
    choosing_on_ = state_.question;
    if (state_.choices != 0) choosing_until_ = now + kTimeToChoose;
  } else {
    say_instead(Prompt::keys);
    if (state_.question != 0) say(news_of_vote(state_));
  }
}

void Dialogue::choose(Instant now, int choice) {
  if (choosing_on_ != state_.question || choice < 1 || choice > state_.choices)
    return say_instead(Prompt::no_such_choice);
  say_instead(std::nullopt);  // they are told once the meeting has it
  uncounted_ = vote_to_send_ =
      api::GuestVote{.question = choosing_on_, .choice = static_cast<uint8_t>(choice)};
  counted_by_ = now + kCountedWithin;
}

void Dialogue::follow_vote(Instant now) {
  if (!uncounted_) return;
  if (state_.question == uncounted_->question && state_.counted == uncounted_->choice) {
    say(Prompt::voted);
    say(digit_prompt(state_.counted));
  } else if (now >= counted_by_) {
    say(Prompt::vote_failed);
  } else {
    return;
  }
  uncounted_.reset();
}

void Dialogue::follow(Instant now, const api::GuestState& state) {
  if (stage_ != Stage::joined) return;
  if (std::exchange(state_, state).standing != state.standing) change_standing(now);
  if (is_in()) follow_orders();
}

void Dialogue::change_standing(Instant now) {
  give_up_at_ = kNever;
  switch (state_.standing) {
    case api::GuestStanding::admitted:
      wait(now, std::nullopt, {});
      return enter();
    case api::GuestStanding::waiting:
      return wait(now, Prompt::waiting, kLineSettles);
    case api::GuestStanding::locked_out:
      return wait(now, Prompt::locked, kLineSettles);
    case api::GuestStanding::no_room:
      return wait(now, Prompt::full, kUnnoticedWait);
    case api::GuestStanding::removed:
      return end(Prompt::removed);
    case api::GuestStanding::catching_up:
      give_up_at_ = now + kLongestInterruption;
      return wait(now, Prompt::interrupted, kUnnoticedWait);
  }
}

void Dialogue::enter() {
  if (inside_) {
    say_instead(Prompt::back);
    // A hand does not outlast its node.
    inside_->hand = false;
    if (is_hand_wanted_ && !state_.hand) hand_to_send_ = true;
    return;
  }
  inside_.emplace();
  say_instead(Prompt::admitted);
  if (!state_.muted) say(Prompt::microphone_on);
  follow_orders();
  if (!state_.muted) say(Prompt::keys);
}

void Dialogue::follow_orders() {
  const api::GuestState before = *std::exchange(inside_, state_);
  if (state_.recorded && !before.recorded) say(Prompt::recorded);
  if (state_.question != before.question && state_.question != 0) say(news_of_vote(state_));
  // No chair can turn a caller's microphone on.
  microphone_ = microphone_ && !state_.muted;
  if (state_.muted != before.muted) say(state_.muted ? Prompt::muted : Prompt::unmuted);
  if (state_.hand == before.hand) return;
  is_hand_wanted_ = state_.hand;
  say(state_.hand ? Prompt::hand_up : Prompt::hand_down);
}

void Dialogue::handle_timeout(Instant now) {
  if (stage_ == Stage::ending) return;
  follow_vote(now);
  if (now >= give_up_at_) return end(stage_ == Stage::keying ? Prompt::no_entry : Prompt::unavailable);
  if (!reminder_ || now < remind_at_) return;
  remind_at_ = now + kReminderGap;
  if (stage_ == Stage::keying) digits_.clear();
  say(*reminder_);
}

void Dialogue::end(Prompt why) {
  stage_ = Stage::ending;
  say_instead(why);
}

std::optional<Prompt> Dialogue::take_prompt() {
  if (unsaid_.empty()) return std::nullopt;
  const Prompt next = unsaid_.front();
  unsaid_.pop_front();
  return next;
}

void Dialogue::say(Prompt prompt) {
  std::erase(unsaid_, prompt);
  unsaid_.push_back(prompt);
}

// Nothing takes the place of the notice of a recording.
void Dialogue::say_instead(std::optional<Prompt> prompt) {
  interrupts_ = true;
  std::erase_if(unsaid_, [this](Prompt each) { return each != Prompt::recorded || stage_ == Stage::ending; });
  if (prompt) unsaid_.push_front(*prompt);
}

void Dialogue::wait(Instant now, std::optional<Prompt> reminder, Duration first_after) {
  reminder_ = reminder;
  remind_at_ = now + first_after;
}

}  // namespace tidemesh::phone
