#pragma once

#include "phone/key_presses.h"
#include "phone/libre.h"
#include "phone/line_codec.h"

namespace tidemesh::phone {

// Reads the keys of one call from RTP events, SIP INFO and tones.
class Keypad {
 public:
  explicit Keypad(std::function<void(char)> press);
  Keypad(const Keypad&) = delete;
  Keypad& operator=(const Keypad&) = delete;

  void take_event(Instant now, uint32_t timestamp, ByteView payload);
  void take_info(Instant now, char key) { report(now, KeyPresses::Way::info, key); }
  void take_sound(Instant now, LineCodec codec, ByteView packet);
  // The call may have moved to an exchange that sends no events.
  void note_new_offer() { has_had_events_ = false; }

 private:
  struct Event {
    uint32_t timestamp;
    uint8_t code;
    uint16_t duration;
    bool has_ended;
  };

  void report(Instant now, KeyPresses::Way way, char key);
  void take_samples(Instant now, std::span<const int16_t> samples);
  void note_tone(char key) { found_tone_ = key; }

  std::function<void(char)> press_;
  KeyPresses presses_;
  std::vector<Event> events_;  // the last few
  bool has_had_events_ = false;
  Owned<dtmf_dec> tones_;
  std::optional<sound::Decoder> opus_;
  std::optional<char> found_tone_;
  std::optional<char> sounding_;
  double tone_power_ = 0;
};

}  // namespace tidemesh::phone
