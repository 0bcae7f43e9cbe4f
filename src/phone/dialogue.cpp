#include "phone/dialogue.h"

#include "base/algorithms.h"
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
// A key is on its way for a moment, and the bridge does not notice a stall that is shorter than this.
constexpr Duration kKeyMayBeLateBy = 2s;
constexpr Duration kCountedWithin = 10s;

Prompt news_of_vote(const api::GuestState& state) {
  if (state.question == 0) return Prompt::no_vote;
  return state.choices == 0 ? Prompt::vote_has_no_keys : Prompt::vote_open;
}

}  // namespace

Dialogue::Dialogue(Instant now) : give_up_at_(now + kTimeForATry) {
  wait(now, Prompt::ask_pin, kLineSettles);
}

void Dialogue::press(Instant now, char key, Duration waited) {
  if (std::string_view{"0123456789*#"}.find(key) == std::string_view::npos) return;
  if (stage_ == Stage::keying) return key_in(now, key);
  const bool follows_star = now < std::exchange(star_at_, key == '*' ? now : kLongAgo) + kStarLasts;
  const bool is_choosing = now < std::exchange(choosing_until_, kLongAgo);
  if (stage_ == Stage::ending) return;
  // Muting needs no node.
  if (!is_in() && (follows_star ? key != '6' : is_choosing && key != '*'))
    return say_first({Prompt::not_now});
  if (follows_star) command(now, key, waited);
  if (is_choosing && key != '*') choose(now, key - '0');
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

void Dialogue::command(Instant now, char key, Duration waited) {
  if (key == '6') {
    if (!inside_ || !inside_->muted) microphone_ = !microphone_;
    // Whoever waits is told how it stands when they come in.
    say_instead(microphone_ && !is_in() ? Prompt::please_hold : news_of_microphone());
  } else if (key == '9') {
    hand_to_send_ = is_hand_wanted_ = !state_.hand;
    say_instead(std::nullopt);  // they are told once the meeting has it
  } else if (key == '7') {
    say_instead(state_.choices != 0 ? Prompt::vote_choose : news_of_vote(state_));
    const bool may_mean_another =
        now - waited < std::max(question_changed_at_, question_ended_at_ + kKeyMayBeLateBy);
    if (may_mean_another && state_.choices != 0) {
      is_question_untold_ = true;
      say(Prompt::vote_changed);
    }
    choosing_on_ = is_question_untold_ ? 0 : state_.question;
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
  cast(now, {.question = choosing_on_, .choice = static_cast<uint8_t>(choice)});
}

void Dialogue::cast(Instant now, api::GuestVote vote) {
  taken_.reset();
  uncounted_ = vote_to_send_ = vote;
  counted_by_ = now + kCountedWithin;
  is_told_pending_ = false;
}

bool Dialogue::looks_after_vote_on(uint64_t question) const {
  const std::optional<api::GuestVote>& last = uncounted_ ? uncounted_ : taken_;
  return stage_ == Stage::joined && last && last->question == question &&
         (!is_in() || state_.question == question);
}

void Dialogue::follow_vote(Instant now) {
  if (taken_ && is_in() && state_.question == taken_->question && state_.counted != taken_->choice)
    cast(now, *taken_);
  if (!uncounted_) return;
  if (state_.question == uncounted_->question && state_.counted == uncounted_->choice) {
    taken_ = uncounted_;
    voted_on_.insert(taken_->question);
    say(Prompt::voted);
    say(digit_prompt(state_.counted));
    if (past_ && past_->few_copies == state_.question) say(Prompt::vote_has_few_copies);
  } else if (now >= counted_by_ && state_.counted == 0 && past_ &&
             past_->few_copies == uncounted_->question) {
    if (!std::exchange(is_told_pending_, true)) say(Prompt::vote_pending);
    return;
  } else if (now >= counted_by_) {
    say(Prompt::vote_failed);
    if (!voted_on_.contains(uncounted_->question)) {
      failed_on_ = uncounted_->question;
      vote_to_send_.reset();
    }
  } else {
    return;
  }
  uncounted_.reset();
}

void Dialogue::follow(Instant now, const api::GuestState& state) {
  if (stage_ != Stage::joined) return;
  if (std::exchange(state_, state).standing != state.standing) change_standing(now);
  if (is_in()) follow_orders(now);
}

// No chair can turn a caller's microphone on, and none of this depends on having seen the order in force.
void Dialogue::follow(const api::GuestPast& past) {
  if (stage_ != Stage::joined) return;
  const bool was_captioned = past_ && past_->captioner != 0;
  const api::GuestPast before = std::exchange(past_, past).value_or(past);
  if (past.mutes != before.mutes) mute();
  if (past.captioner != 0 && !was_captioned) say(Prompt::captioned);
  if (past.lowering != before.lowering && !is_in() && std::exchange(is_hand_wanted_, false))
    say(Prompt::hand_down);
  if (past.uncounted == 0) past_->uncounted = before.uncounted;
  if (past_->uncounted == before.uncounted) return;
  if (uncounted_ && uncounted_->question == past.uncounted) uncounted_.reset();
  say(Prompt::vote_uncounted);
}

void Dialogue::follow(const api::GuestRoom& room) {
  if (stage_ != Stage::joined || std::exchange(room_, room).audience == room.audience) return;
  say_first({news_of_room()});
  mute();
}

Prompt Dialogue::news_of_room() const {
  if (is_closed(room_.audience)) return Prompt::in_group;
  return room_.audience == AudienceId::main_room ? Prompt::in_main_room : Prompt::interpreting;
}

void Dialogue::mute() {
  if (stage_ != Stage::joined || !std::exchange(microphone_, false)) return;
  say(Prompt::microphone_off);
  say(Prompt::unmuted);
}

void Dialogue::set_cut_off(Instant now, bool is_cut_off) {
  if (std::exchange(is_cut_off_, is_cut_off) == is_cut_off) return;
  cut_off_at_ = now;
  if (!is_in()) return;
  wait(now, is_cut_off ? std::optional{Prompt::cut_off} : std::nullopt, {});
  if (!is_cut_off) say_first({Prompt::back, news_of_microphone()});
}

void Dialogue::note_interruption() {
  if (is_in()) say_first({Prompt::was_interrupted, news_of_microphone()});
}

Prompt Dialogue::news_of_microphone() const {
  if (is_in() ? state_.muted : inside_ && inside_->muted) return Prompt::muted;
  if (!microphone_) return Prompt::microphone_off;
  return is_cut_off_ ? Prompt::cut_off : Prompt::microphone_on;
}

void Dialogue::change_standing(Instant now) {
  give_up_at_ = kNever;
  switch (state_.standing) {
    case api::GuestStanding::admitted:
      wait(now, is_cut_off_ ? std::optional{Prompt::cut_off} : std::nullopt, {});
      return enter(now);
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

void Dialogue::enter(Instant now) {
  const bool is_first = !inside_;
  if (is_first) inside_.emplace();
  if (state_.recorded && !std::exchange(inside_->recorded, true)) {
    awaits_notice_ = true;
    say_first({is_first ? Prompt::admitted : Prompt::back, Prompt::recorded, news_of_microphone()});
  } else {
    say_first({is_first ? Prompt::admitted : Prompt::back, news_of_microphone()});
  }
  // A hand does not outlast its node, and nor does a wish that was on its way there.
  inside_->hand = false;
  if (!is_first && is_hand_wanted_ != state_.hand) hand_to_send_ = is_hand_wanted_;
  follow_orders(now);
  if (is_first && !state_.muted) say(Prompt::keys);
}

void Dialogue::follow_orders(Instant now) {
  const api::GuestState before = *std::exchange(inside_, state_);
  if (state_.recorded && !before.recorded) {
    awaits_notice_ |= is_on_hold_;
    std::erase(unsaid_, Prompt::recorded);
    unsaid_.push_front(Prompt::recorded);
  }
  awaits_notice_ &= state_.recorded;
  if (state_.question != before.question) {
    question_changed_at_ = now;
    if (before.question != 0) question_ended_at_ = now;
    is_question_untold_ =
        before.question != 0 && state_.question != 0 && past_ && state_.question != past_->latest_question;
    if (is_question_untold_) say(Prompt::vote_changed);
    say(state_.question != 0 ? news_of_vote(state_) : Prompt::vote_closed);
  }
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
  // Those who go on among themselves are not talked over for good.
  const bool is_known = reminder_ == Prompt::cut_off && now >= cut_off_at_ + kReminderGap;
  remind_at_ = now + (is_known ? kLongestInterruption : kReminderGap);
  if (stage_ == Stage::keying) digits_.clear();
  say(*reminder_);
}

void Dialogue::end(Prompt why) {
  stage_ = Stage::ending;
  say_instead(why);
}

std::optional<Prompt> Dialogue::take_prompt() {
  std::erase_if(unsaid_, [this](Prompt each) { return !is_true(each); });
  if (unsaid_.empty()) return std::nullopt;
  // Nobody hears them before that.
  const Prompt next =
      awaits_notice_ && unsaid_.front() == Prompt::microphone_on ? Prompt::recorded : unsaid_.front();
  std::erase(unsaid_, next);
  return next;
}

// It may have waited behind others, or through a hold.
bool Dialogue::is_true(Prompt prompt) const {
  switch (prompt) {
    case Prompt::please_hold:
    case Prompt::waiting:
    case Prompt::locked:
    case Prompt::full:
    case Prompt::interrupted:
      return !is_in();
    case Prompt::admitted:
    case Prompt::back:
      return is_in();
    case Prompt::cut_off:
      return is_cut_off_;
    case Prompt::microphone_on:
      return is_in() && microphone_ && !is_cut_off_;
    case Prompt::microphone_off:
      return !microphone_ && !state_.muted;
    case Prompt::muted:
      return inside_ && inside_->muted;
    case Prompt::unmuted:
      return !microphone_ && !state_.muted;
    case Prompt::recorded:
      return inside_ && inside_->recorded;
    case Prompt::captioned:
      return past_ && past_->captioner != 0;
    case Prompt::in_group:
    case Prompt::in_main_room:
    case Prompt::interpreting:
      return prompt == news_of_room();
    case Prompt::vote_changed:
      return is_question_untold_;
    case Prompt::vote_closed:
      return inside_ && inside_->question == 0;
    case Prompt::vote_open:
      return inside_ && inside_->question != 0;
    default:
      return true;
  }
}

void Dialogue::note_said(Prompt prompt) {
  awaits_notice_ &= prompt != Prompt::recorded;
  if (prompt != Prompt::vote_changed) return;
  is_question_untold_ = false;
  question_changed_at_ = question_ended_at_ = kLongAgo;
}

void Dialogue::put_back(Prompt prompt) {
  if (!contains(unsaid_, prompt) && (!interrupts_ || must_be_heard(prompt))) unsaid_.push_front(prompt);
}

void Dialogue::say_first(std::initializer_list<Prompt> prompts) {
  interrupts_ = true;
  std::erase_if(unsaid_, [&](Prompt each) { return contains(prompts, each); });
  unsaid_.insert(unsaid_.begin(), prompts);
}

void Dialogue::say(Prompt prompt) {
  std::erase(unsaid_, prompt);
  unsaid_.push_back(prompt);
}

void Dialogue::say_instead(std::optional<Prompt> prompt) {
  interrupts_ = true;
  std::erase_if(unsaid_, [this](Prompt each) { return !must_be_heard(each) || stage_ == Stage::ending; });
  if (prompt) unsaid_.push_front(*prompt);
}

void Dialogue::wait(Instant now, std::optional<Prompt> reminder, Duration first_after) {
  reminder_ = reminder;
  remind_at_ = now + first_after;
}

}  // namespace tidemesh::phone
