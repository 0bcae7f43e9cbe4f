#pragma once

#include "phone/line_codec.h"
#include "phone/secure_rtp.h"

namespace tidemesh::phone {

// The sound and the key presses of one call: its SDP and its RTP.
class MediaLeg {
 public:
  struct Outputs {
    std::function<void(LineCodec)> change_codec;
    std::function<void(ByteView)> take_sound;
    std::function<void(char)> press;
  };

  explicit MediaLeg(Outputs outputs) : out_(std::move(outputs)) {}

  Result<> open(const sa& local, bool is_encrypted);
  Result<> take_sdp(mbuf* body, bool is_offer);
  int write_sdp(mbuf** body, bool is_offer) { return sdp_encode(body, session_.get(), is_offer); }

  // One in each kPacketTime, in codec().
  void send(ByteView packet);
  LineCodec codec() const { return codec_; }
  // Whether any packet has come since the last call.
  bool take_sign_of_life() { return std::exchange(is_alive_, false); }

 private:
  // With none, the other side's first choice.
  bool use(std::optional<LineCodec> wanted);
  void receive(const sa* from, const rtp_header* header, mbuf* payload);
  void take_key_event(uint32_t began_at, ByteView payload);
  void take_tone(char key) { out_.press(key); }  // NOLINT(readability-make-member-function-const)

  Outputs out_;
  Owned<struct rtp_sock> socket_;
  Owned<sdp_session> session_;
  sdp_media* media_ = nullptr;  // the session's
  std::optional<SecureRtp> secure_;
  Owned<dtmf_dec> tones_;
  LineCodec codec_ = LineCodec::pcmu;
  uint8_t payload_type_ = 0;
  bool has_key_events_ = false;
  uint32_t timestamp_ = rand_u32();
  bool is_first_ = true;
  bool is_alive_ = false;
  std::optional<rtp_header> latest_;
  std::vector<std::pair<uint32_t, uint8_t>> key_events_;  // the last few
};

}  // namespace tidemesh::phone
