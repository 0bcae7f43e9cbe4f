#pragma once

#include "phone/keypad.h"
#include "phone/secure_rtp.h"

namespace tidemesh::phone {

// The sound and the key presses of one call: its SDP and its RTP.
class MediaLeg {
 public:
  struct Outputs {
    std::function<void(LineCodec)> change_codec;
    std::function<void(ByteView)> take_sound;
    std::function<void(char)> press;
    std::function<void(bool)> set_on_hold;
    std::function<void(Duration)> note_loss;      // of enough packets in a row to hide a key
    std::function<void(size_t)> note_short_loss;  // of so many, which are fewer
    std::function<void()> note_pause;             // the line lives, and sends something other than sound
  };

  explicit MediaLeg(Outputs outputs) : out_(std::move(outputs)), keypad_(out_.press) {}

  Result<> open(const sa& local, bool is_encrypted);
  // One that is refused changes nothing (RFC 3261, 14.1).
  Result<> take_sdp(std::string_view body, bool is_offer);
  int write_sdp(mbuf** body, bool is_offer) { return sdp_encode(body, session_.get(), is_offer); }
  // The other side has asked for an offer, which it may pass to anybody.
  void prepare_to_move();

  // One in each kPacketTime, in codec().
  void send(ByteView packet);
  LineCodec codec() const { return codec_; }
  Keypad& keypad() { return keypad_; }
  Instant heard_at() const { return heard_at_; }

 private:
  Result<> judge(std::string_view body) const;
  bool is_on_hold() const;
  // With none, the other side's first choice.
  bool use(std::optional<LineCodec> wanted);
  void receive(const sa* from, const rtp_header* header, mbuf* payload);

  Outputs out_;
  Keypad keypad_;
  Owned<struct rtp_sock> socket_;
  Owned<sdp_session> session_;
  sdp_media* media_ = nullptr;  // the session's
  std::string agreed_;          // the other side's last SDP that was taken
  sa peer_{};                   // its last address that was one
  std::optional<SecureRtp> secure_;
  LineCodec codec_ = LineCodec::pcmu;
  uint8_t payload_type_ = 0;
  uint32_t timestamp_ = rand_u32();
  bool is_first_ = true;
  Instant heard_at_ = kLongAgo;
  std::optional<rtp_header> latest_;
};

}  // namespace tidemesh::phone
