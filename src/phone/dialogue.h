#pragma once

#include <deque>
#include <set>

#include "client/messages.h"
#include "phone/prompts.h"

namespace tidemesh::phone {

// One caller's way from the PIN into the meeting and out again: what their keys mean, and what they are told.
class Dialogue {
 public:
  enum class Stage : uint8_t {
    keying,    // the PIN
    checking,  // it waits for judge()
    joined,    // the node is to have them as a guest, in the meeting or at its door
    ending,    // hang up once all is said
  };

  explicit Dialogue(Instant now);

  // `waited` is how long the key may have lain unread.
  void press(Instant now, char key, Duration waited = {});
  void judge(Instant now, bool is_right);
  // The node's latest word on this caller. With none, the node is gone.
  void follow(Instant now, const api::GuestState& state);
  // It comes ahead of the state that it belongs to.
  void follow(const api::GuestPast& past);
  // So does this. A move mutes them, so they speak only once they have been told of it.
  void follow(const api::GuestRoom& room);
  // The node reaches no other. Its own guests still hear each other, so the caller stays in.
  void set_cut_off(Instant now, bool is_cut_off);
  // The bridge itself has not run for a while.
  void note_interruption();
  // Until they themselves unmute, as they are told.
  void mute();
  // A vote has been closed, and the node lacks their last choice.
  void note_lost_vote() { say(Prompt::vote_failed); }
  // The caller hears nothing meanwhile.
  void set_on_hold(bool on_hold) { is_on_hold_ = on_hold; }
  void handle_timeout(Instant now);
  void end(Prompt why);

  Stage stage() const { return stage_; }
  const std::string& digits() const { return digits_; }
  const api::GuestState& state() const { return state_; }
  const api::GuestRoom& room() const { return room_; }
  bool is_in() const { return stage_ == Stage::joined && state_.standing == api::GuestStanding::admitted; }
  bool is_interrupted() const { return inside_ && state_.standing == api::GuestStanding::catching_up; }
  bool is_on_hold() const { return is_on_hold_; }
  bool microphone() const { return microphone_; }
  // The one test of whether what they say may go to the meeting.
  bool is_on_air() const { return is_in() && microphone_ && !awaits_notice_; }
  // Up or down, if the node is to be told.
  std::optional<bool> take_hand() { return std::exchange(hand_to_send_, std::nullopt); }
  // It has no guest's number yet.
  std::optional<api::GuestVote> take_vote() { return std::exchange(vote_to_send_, std::nullopt); }
  // The question on which they have been told of a failure, and never of a vote that was taken.
  std::optional<uint64_t> take_failed_question() { return std::exchange(failed_on_, std::nullopt); }
  // If the node has lost their vote on that question, this casts it again, and they hear the outcome.
  bool looks_after_vote_on(uint64_t question) const;

  std::optional<Prompt> take_prompt();
  // Of the one that was taken last: it was heard to its end, or else is to be said again.
  void note_said(Prompt prompt);
  void put_back(Prompt prompt);
  // Whether what is being said should be cut short.
  bool take_interruption() { return std::exchange(interrupts_, false); }

 private:
  void say(Prompt prompt);
  void say_instead(std::optional<Prompt> prompt);
  void say_first(std::initializer_list<Prompt> prompts);
  bool is_true(Prompt prompt) const;
  Prompt news_of_microphone() const;
  Prompt news_of_room() const;
  void wait(Instant now, std::optional<Prompt> reminder, Duration first_after);
  void key_in(Instant now, char key);
  void command(Instant now, char key, Duration waited);
  void choose(Instant now, int choice);
  void cast(Instant now, api::GuestVote vote);
  void follow_vote(Instant now);
  void change_standing(Instant now);
  void enter(Instant now);
  void follow_orders(Instant now);

  Stage stage_ = Stage::keying;
  std::string digits_;
  int wrong_tries_ = 0;
  Instant star_at_ = kLongAgo;

  api::GuestState state_;
  std::optional<api::GuestState> inside_;  // the last while they were in
  std::optional<api::GuestPast> past_;
  api::GuestRoom room_;
  bool is_cut_off_ = false;
  Instant cut_off_at_ = kLongAgo;
  bool is_on_hold_ = false;
  bool awaits_notice_ = false;  // of a recording that began while they could not be told
  bool microphone_ = true;
  bool is_hand_wanted_ = false;
  std::optional<bool> hand_to_send_;

  bool is_question_untold_ = false;  // a close has brought an older one back
  uint64_t choosing_on_ = 0;         // the question that was open at their *7
  Instant question_changed_at_ = kLongAgo;
  Instant question_ended_at_ = kLongAgo;
  Instant choosing_until_ = kLongAgo;
  std::optional<api::GuestVote> vote_to_send_;
  std::optional<api::GuestVote> uncounted_;
  bool is_told_pending_ = false;         // of that one
  std::optional<api::GuestVote> taken_;  // by a node that may lose it with its disk
  Instant counted_by_ = kNever;
  std::set<uint64_t> voted_on_;
  std::optional<uint64_t> failed_on_;

  std::deque<Prompt> unsaid_;
  bool interrupts_ = false;
  std::optional<Prompt> reminder_;
  Instant remind_at_ = kNever;
  Instant give_up_at_;
};

}  // namespace tidemesh::phone
