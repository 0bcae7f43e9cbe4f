#include "phone/secure_rtp.h"

#include <algorithm>
#include <utility>

namespace tidemesh::phone {
namespace {

constexpr size_t kMostSources = 64;
constexpr int kHalfARound = 1 << 15;
constexpr size_t kLongestTrail = 4096;  // two weeks of speech

std::optional<SecureRtp::Crypto> read_crypto(std::string_view value) {
  pl tag{};
  pl name{};
  pl text{};
  pl rest{};
  if (re_regex(value.data(), value.size(), "[0-9]+[ \t]+[^ \t]+[ \t]+inline:[^|; \t]+[^]*", &tag, nullptr,
               &name, nullptr, &text, &rest) != 0)
    return std::nullopt;
  // Each of these changes the packets: a key's index, keys that are derived anew, or less protection.
  for (const std::string_view unsupported : {":", "KDR=", "UNENCRYPTED_SRTP", "UNAUTHENTICATED_SRTP"}) {
    if (text_of(rest).find(unsupported) != std::string_view::npos) return std::nullopt;
  }
  SecureRtp::Crypto crypto{
      std::string{text_of(tag)},
      text_of(name).ends_with("32") ? SRTP_AES_CM_128_HMAC_SHA1_32 : SRTP_AES_CM_128_HMAC_SHA1_80,
      {}};
  size_t length = crypto.key.size();
  if (text_of(name) != srtp_suite_name(crypto.suite) || text.l != crypto.key.size() / 3 * 4 ||
      base64_decode(text.p, text.l, crypto.key.data(), &length) != 0)
    return std::nullopt;
  return crypto;
}

}  // namespace

std::optional<SecureRtp::Crypto> SecureRtp::choose(const sdp_media* media) {
  const auto is_usable = [](const char* /*name*/, const char* value, void* /*object*/) {
    return value != nullptr && read_crypto(value).has_value();
  };
  const char* chosen = sdp_media_rattr_apply(media, "crypto", is_usable, nullptr);
  return chosen != nullptr ? read_crypto(chosen) : std::nullopt;
}

Result<> SecureRtp::open(struct rtp_sock* socket, sdp_media* media) {
  media_ = media;
  renew_key();
  return make(helper_, udp_register_helper, static_cast<udp_sock*>(::rtp_sock(socket)), 0,
              kHandler<&SecureRtp::encrypt>, kHandler<&SecureRtp::decrypt>, this);
}

void SecureRtp::renew_key() {
  rand_bytes(own_key_.data(), own_key_.size());
  is_own_key_new_ = true;
  state_own_key();
}

bool SecureRtp::is_new(const Crypto& other) const {
  return !other_ || other_->key != other.key || other_->suite != other.suite;
}

// A context counts its packets, so one whose key stays must be kept.
Result<> SecureRtp::agree(const Crypto& other) {
  const bool begins = std::exchange(is_own_key_new_, false) || !other_ || other_->suite != other.suite;
  if (is_new(other)) sources_.clear();
  other_ = other;
  state_own_key();
  return begins ? make(outgoing_, srtp_alloc, other.suite, own_key_.data(), own_key_.size(), 0) : Result<>{};
}

void SecureRtp::state_own_key() {
  std::string key(own_key_.size() / 3 * 4, ' ');
  size_t length = key.size();
  base64_encode(own_key_.data(), own_key_.size(), key.data(), &length);
  const Crypto other = other_.value_or(Crypto{"1", SRTP_AES_CM_128_HMAC_SHA1_80, {}});
  const std::string value = fmt::format("{} {} inline:{}", other.tag, srtp_suite_name(other.suite), key);
  sdp_media_set_lattr(media_, true, "crypto", "%s", value.c_str());
}

// These two return whether the packet is to be dropped.
bool SecureRtp::encrypt(int* /*error*/, sa* /*to*/, mbuf* packet) {
  return !outgoing_ || srtp_encrypt(outgoing_.get(), packet) != 0;
}

// One of the library's contexts takes eight sources, and notes each before it checks the tag. So a source has
// its own, which is kept only once it has proved itself.
bool SecureRtp::decrypt(sa* /*from*/, mbuf* packet) {
  rtp_header header{};
  mbuf copy = *packet;
  if (!other_ || rtp_hdr_decode(&header, &copy) != 0) return true;
  if (const auto known = std::ranges::find(sources_, header.ssrc, &Source::ssrc); known != sources_.end()) {
    if (!take(*known, header.seq, packet)) return true;
    sources_.splice(sources_.begin(), sources_, known);
    return false;
  }
  Source source{header.ssrc};
  if (!begin_context(source) || !take(source, header.seq, packet)) return true;
  if (sources_.size() == kMostSources) sources_.pop_back();
  sources_.push_front(std::move(source));
  return false;
}

// The library also counts a wrap of the numbers before it checks the tag, and has no way to take that back.
// So after a forged wrap a fresh context is led along the source's trail.
bool SecureRtp::take(Source& source, uint16_t number, mbuf* packet) const {
  auto& trail = source.trail;
  const ByteView rest = rest_of(packet);
  Bytes sealed{rest.begin(), rest.end()};
  if (srtp_decrypt(source.context.get(), packet) != 0) {
    if (!trail.empty() && trail.back().first - number >= kHalfARound && trail.size() < kLongestTrail)
      begin_context(source);
    return false;
  }
  const auto past = [&](size_t back) {
    return static_cast<uint16_t>(number - (trail.end() - static_cast<ptrdiff_t>(back))->first);
  };
  if (trail.size() == kLongestTrail || (!trail.empty() && past(1) > kHalfARound)) return true;
  if (trail.size() >= 2 && past(1) < past(2) && past(2) < kHalfARound / 2) trail.pop_back();
  trail.emplace_back(number, std::move(sealed));
  return true;
}

bool SecureRtp::begin_context(Source& source) const {
  Owned<srtp> context;
  if (!make(context, srtp_alloc, other_->suite, other_->key.data(), other_->key.size(), 0)) return false;
  for (const auto& [number, sealed] : source.trail) {
    const Owned<mbuf> packet{mbuf_alloc(sealed.size())};
    if (!packet || mbuf_write_mem(packet.get(), sealed.data(), sealed.size()) != 0) return false;
    packet->pos = 0;
    srtp_decrypt(context.get(), packet.get());
  }
  source.context = std::move(context);
  return true;
}

}  // namespace tidemesh::phone
