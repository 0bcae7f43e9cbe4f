#include "phone/secure_rtp.h"

#include <utility>

namespace tidemesh::phone {

Result<> SecureRtp::open(struct rtp_sock* socket, sdp_media* media) {
  media_ = media;
  rand_bytes(own_key_.data(), own_key_.size());
  state_own_key("1", SRTP_AES_CM_128_HMAC_SHA1_80);
  return make(helper_, udp_register_helper, static_cast<udp_sock*>(::rtp_sock(socket)), 0,
              kHandler<&SecureRtp::encrypt>, kHandler<&SecureRtp::decrypt>, this);
}

Result<> SecureRtp::agree() {
  if (sdp_media_rattr_apply(media_, "crypto", kHandler<&SecureRtp::take_offer>, this) != nullptr) return {};
  return fail("it has no SRTP key for AES_CM_128");
}

void SecureRtp::state_own_key(std::string_view tag, srtp_suite suite) {
  std::string key(own_key_.size() / 3 * 4, ' ');
  size_t length = key.size();
  base64_encode(own_key_.data(), own_key_.size(), key.data(), &length);
  const std::string value = fmt::format("{} {} inline:{}", tag, srtp_suite_name(suite), key);
  sdp_media_set_lattr(media_, true, "crypto", "%s", value.c_str());
}

bool SecureRtp::take_offer(const char* /*name*/, const char* value) {
  pl tag{};
  pl name{};
  pl text{};
  if (re_regex(value, str_len(value), "[0-9]+ [^ ]+ inline:[^| ]+", &tag, &name, &text) != 0) return false;
  const srtp_suite suite =
      text_of(name).ends_with("32") ? SRTP_AES_CM_128_HMAC_SHA1_32 : SRTP_AES_CM_128_HMAC_SHA1_80;
  KeyMaterial key{};
  size_t length = key.size();
  if (text_of(name) != srtp_suite_name(suite) || text.l != key.size() / 3 * 4 ||
      base64_decode(text.p, text.l, key.data(), &length) != 0)
    return false;
  // A context counts its packets, so one whose key stays must be kept.
  const bool is_new = std::exchange(suite_, suite) != suite;
  if (is_new && !make(outgoing_, srtp_alloc, suite, own_key_.data(), own_key_.size(), 0)) return false;
  if ((std::exchange(other_key_, key) != key || is_new) &&
      !make(incoming_, srtp_alloc, suite, key.data(), key.size(), 0))
    return false;
  state_own_key(text_of(tag), suite);
  return true;
}

// These two return whether the packet is to be dropped.
bool SecureRtp::encrypt(int* /*error*/, sa* /*to*/, mbuf* packet) {
  return !outgoing_ || srtp_encrypt(outgoing_.get(), packet) != 0;
}

bool SecureRtp::decrypt(sa* /*from*/, mbuf* packet) {
  return !incoming_ || srtp_decrypt(incoming_.get(), packet) != 0;
}

}  // namespace tidemesh::phone
