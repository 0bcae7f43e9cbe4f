// A SIP message as the telephone bridge reads it, down to its SDP and its keys. It opens ports on loopback,
// and sends nothing.

#include "phone/media_leg.h"
#include "phone/sip_message.h"
#include "target.h"

namespace tidemesh::fuzz {
namespace {

using namespace phone;

void negotiate(std::string_view sdp, bool is_encrypted) {
  MediaLeg leg{{[](LineCodec) {}, [](ByteView) {}, [](char) {}, [](bool) {}, [](Duration) {}}};
  sa local{};
  TM_CHECK(sa_set_str(&local, "127.0.0.1", 0) == 0 && leg.open(local, is_encrypted));
  for (const bool is_offer : {true, false}) {
    Owned<mbuf> own;
    if (leg.take_sdp(sdp, is_offer))
      TM_CHECK(make(own, std::bind_front(&MediaLeg::write_sdp, &leg), !is_offer));
  }
}

std::string request(std::string_view method, std::string_view type, std::string_view body) {
  return fmt::format(
      "{0} sip:1@127.0.0.1 SIP/2.0\r\nVia: SIP/2.0/UDP 127.0.0.1;branch=z9hG4bK1;rport\r\n"
      "From: \"A\" <sip:%2B15550100;a=b@127.0.0.1>;tag=a\r\nTo: <tel:+1>\r\nCall-ID: 1\r\nCSeq: 1 {0}\r\n"
      "Require: timer, 100rel\r\nContent-Type: {1}\r\nContent-Length: {2}\r\n\r\n{3}",
      method, type, body.size(), body);
}

}  // namespace

void run(ByteView input) {
  static const int started = (dbg_init(DBG_EMERG, DBG_NONE), libre_init());
  const Owned<mbuf> buffer{mbuf_alloc(input.size())};
  TM_CHECK(started == 0);
  if (input.empty() || mbuf_write_mem(buffer.get(), input.data(), input.size()) != 0) return;
  buffer->pos = 0;
  Owned<sip_msg> message;
  if (!make(message, sip_msg_decode, buffer.get())) return;
  TM_CHECK(number_in(message->from.uri).size() <= input.size());
  std::ignore = unmet_requirement(*message);
  std::ignore = key_in_info(body_of(*message));
  if (const std::optional<std::string_view> sdp = sdp_in(*message); sdp && !sdp->empty()) {
    for (const bool is_encrypted : {false, true}) negotiate(*sdp, is_encrypted);
  }
}

std::vector<Bytes> seeds() {
  const std::string session = "v=0\r\no=- 1 1 IN IP4 127.0.0.1\r\ns=-\r\nc=IN IP4 127.0.0.1\r\nt=0 0\r\n";
  const std::string plain = session +
                            "m=audio 9 RTP/AVP 0 8 96 101\r\na=rtpmap:96 opus/48000/2\r\n"
                            "a=rtpmap:101 telephone-event/8000\r\na=fmtp:101 0-15\r\na=sendonly\r\n";
  const std::string encrypted =
      session + "m=audio 9 RTP/SAVP 8\r\na=crypto:1 AES_CM_128_HMAC_SHA1_80 inline:" + std::string(40, 'A') +
      "|2^31\r\n";
  return {as_bytes(request("INVITE", "application/sdp", plain)),
          as_bytes(request("INVITE", "application/sdp", encrypted)),
          as_bytes(request("INVITE", "multipart/mixed;boundary=b",
                           "--b\r\nContent-Type: application/sdp\r\n\r\n" + plain + "--b--\r\n")),
          as_bytes(request("INFO", "application/dtmf-relay", "Signal=5\r\nDuration=100\r\n"))};
}

}  // namespace tidemesh::fuzz
