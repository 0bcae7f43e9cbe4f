#pragma once

#include <functional>

#include "client/breaks.h"
#include "phone/caller_book.h"
#include "phone/earpiece.h"
#include "phone/kept_votes.h"
#include "phone/mouthpiece.h"
#include "phone/pin_check.h"
#include "wire/invitation.h"

namespace tidemesh::phone {

// "Tel. *789": no more of a number than a chair needs to tell callers apart.
std::string masked_name(std::string_view number);

// Joins calls to a node. A value with no clock or socket, which knows nothing of SIP.
class Switchboard {
 public:
  // A node takes 64 callers. The other lines are for those who are keying in the PIN.
  static constexpr size_t kMostCalls = 96;

  // None of these may call back.
  struct Outputs {
    std::function<void(const api::Request&)> tell_node;
    std::function<void(CallId, ByteView)> send_sound;
    std::function<void(CallId)> hang_up;
    std::function<void(const std::string&)> report;  // to whoever runs the bridge
    std::function<void(const std::string&)> show_pin;
  };

  Switchboard(Prompts prompts, CallerBook book, const Seed& entropy, Outputs outputs, Instant now);

  CallerBook& book() { return book_; }

  // For the lines.

  bool has_room() const { return calls_.size() < kMostCalls; }
  // `number` is only what the caller claims.
  void begin_call(Instant now, CallId id, std::string number, LineCodec codec);
  void change_codec(CallId id, LineCodec codec);
  void add_sound(CallId id, ByteView packet);
  void press(Instant now, CallId id, char key);
  void set_on_hold(CallId id, bool on_hold);
  void note_pause(CallId id);
  void note_short_loss(CallId id, size_t packets) { calls_.at(id).mouthpiece.note_lost(packets); }
  // Enough packets in a row have failed to come to hide a key.
  void note_loss(Instant now, CallId id, Duration length);
  // It is about to end with no goodbye.
  void lose_call(CallId id, Instant heard_at);
  // It is about to end with one.
  void note_goodbye(Instant now, CallId id);
  void end_call(CallId id);

  // For the connection to the node.

  void note_connected();
  void note_disconnected(Instant now);
  void handle(Instant now, const api::Notice& notice);

  void handle_timeout(Instant now);
  Instant next_wake() const { return packet_at_; }

 private:
  struct Call {
    std::string number;
    LineCodec codec;
    Dialogue dialogue;
    Earpiece earpiece;
    Mouthpiece mouthpiece;
    std::optional<api::SetGuest> guest{};  // once it has given the PIN
    std::string link{};                    // whose PIN that was
    std::vector<PeerId> earlier{};         // who else it may be: those who have called from its number
    PeerId person{};
    bool is_known_to_node = false;
    std::optional<api::GuestState>
        state{};  // the node's latest, which does not hold while the node is silent
    std::optional<Instant> last_heard_at{};
    uint32_t unsent_frames = 0;    // for which the microphone was on and the node was away
    bool has_line_spoken = false;  // in the last packet's time
    Instant tallied_at = kLongAgo;
  };

  void follow_meeting(const Status& status);
  void follow_guest(Instant now, const api::GuestState& state);
  void follow_removals(const api::Removed& removed);
  void follow_breaks(Instant now);
  void take_refusal(Instant now, const api::Refused& refused);
  void take_answer(const api::Done& done);
  void take_link(const std::string& text);
  bool is_barred(const Call& call) const;
  void judge_pins(Instant now);
  void make_guest(CallId id, Call& call);
  void tell_node_of(Call& call);
  void hand_in_votes(Instant now);
  bool may_have_waited(Instant read_at) const;
  void tell_of_loss(CallId id, Duration length);
  void send_speech(Instant now, CallId id, Call& call);
  void send_tally(Instant now, CallId id, Call& call);
  void send_sound();

  Prompts prompts_;
  SecretSource secrets_;
  Outputs out_;
  std::map<CallId, Call> calls_;
  std::map<std::pair<AudienceId, LineCodec>, MeetingSound> sounds_;  // by room
  PinCheck pins_;
  KeptVotes votes_;
  Invitation link_;  // that of the PIN
  std::string link_news_;
  CallerBook book_;
  std::set<PeerId> removed_;
  Breaks breaks_;
  Instant held_up_at_ = kLongAgo;
  Instant woke_at_ = kLongAgo;
  std::string meeting_;
  bool has_node_ = false;
  Instant packet_at_;
};

}  // namespace tidemesh::phone
