#pragma once

#include <functional>

#include "phone/earpiece.h"
#include "phone/mouthpiece.h"
#include "phone/pin_check.h"
#include "wire/keys.h"

namespace tidemesh::phone {

// "Tel. *789": no more of a number than a chair needs to tell callers apart.
std::string masked_name(std::string_view number);

// Joins calls to a node. A value with no clock or socket, which knows nothing of SIP.
class Switchboard {
 public:
  // A node takes 64 guests. The other lines are for those who are keying in the PIN.
  static constexpr size_t kMostCalls = 96;

  // None of these may call back.
  struct Outputs {
    std::function<void(const api::Request&)> tell_node;
    std::function<void(CallId, ByteView)> send_sound;
    std::function<void(CallId)> hang_up;
    std::function<void(const std::string&)> report;  // to whoever runs the bridge
  };

  Switchboard(Prompts prompts, const Seed& entropy, Outputs outputs, Instant now);

  // For the lines.

  bool has_room() const { return calls_.size() < kMostCalls; }
  // `number` is only what the caller claims.
  void begin_call(Instant now, CallId id, std::string number, LineCodec codec);
  void change_codec(CallId id, LineCodec codec);
  void add_sound(CallId id, ByteView packet);
  void press(Instant now, CallId id, char key);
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
    bool is_known_to_node = false;
    bool is_barred = false;
  };

  void follow_meeting(const Status& status);
  void take_pin(Result<std::string> pin);
  void judge_pins(Instant now);
  void make_guest(CallId id, Call& call);
  void tell_node_of(Call& call);
  void send_speech(Instant now, CallId id, Call& call);
  void send_sound();

  Prompts prompts_;
  SecretSource secrets_;
  Outputs out_;
  std::map<CallId, Call> calls_;
  std::map<LineCodec, MeetingSound> sounds_;
  PinCheck pins_;
  std::string pin_news_;
  // One who was removed comes back as the same person, and so stays out until a chair admits them.
  std::map<std::string, Seed> barred_;
  std::string meeting_;
  bool has_node_ = false;
  Instant packet_at_;
};

}  // namespace tidemesh::phone
