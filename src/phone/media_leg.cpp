#include "phone/media_leg.h"

#include "platform/clock.h"

namespace tidemesh::phone {
namespace {

struct Format {
  LineCodec codec;
  const char* id;
  const char* name;
  uint32_t clock_rate;
  uint8_t channels;
};
// In the order of LineCodec.
constexpr Format kFormats[] = {{LineCodec::pcmu, "0", "PCMU", 8'000, 1},
                               {LineCodec::pcma, "8", "PCMA", 8'000, 1},
                               {LineCodec::opus, "111", "opus", 48'000, 2}};

constexpr uint16_t kFirstRtpPort = 16'384;
constexpr uint16_t kLastRtpPort = 32'766;
constexpr size_t kRoomForSrtp = 16;
constexpr uint16_t kMostReordering = 100;
constexpr uint16_t kPacketsOfAKey = 4;
// About a minute of one line, if the system allows it, so that no key is lost while this program is held up.
constexpr int kSocketBytes = 1 << 20;

const Format& format_of(LineCodec codec) { return kFormats[static_cast<size_t>(codec)]; }

std::optional<LineCodec> codec_of(const sdp_format& format) {
  for (const Format& known : kFormats) {
    // A type with a fixed number need not be named.
    const bool is_it = format.name != nullptr ? str_casecmp(format.name, known.name) == 0
                                              : str_cmp(format.id, known.id) == 0;
    if (format.sup && is_it) return known.codec;
  }
  return std::nullopt;
}

// With no codec wanted, the other side's first choice.
const sdp_format* find_format(const sdp_media* media, std::optional<LineCodec> wanted) {
  for (const le* each = list_head(sdp_media_format_lst(media, false)); each != nullptr; each = each->next) {
    const auto* format = static_cast<const sdp_format*>(each->data);
    const std::optional<LineCodec> codec = codec_of(*format);
    if (codec && (!wanted || wanted == codec)) return format;
  }
  return nullptr;
}

Result<> describe(Owned<sdp_session>& session, sdp_media*& media, const sa& local, bool is_encrypted) {
  return make(session, sdp_session_alloc, &local).and_then([&] {
    int error = sdp_media_add(&media, session.get(), sdp_media_audio, sa_port(&local),
                              is_encrypted ? sdp_proto_rtpsavp : sdp_proto_rtpavp);
    const auto add = [&](const char* id, const char* name, uint32_t rate, uint8_t channels,
                         const char* details) {
      error |= sdp_format_add(nullptr, media, false, id, name, rate, channels, nullptr, nullptr, nullptr,
                              false, details);
    };
    for (const Format& each : kFormats) add(each.id, each.name, each.clock_rate, each.channels, nullptr);
    add("101", telev_rtpfmt, 8'000, 1, "0-15");
    add("110", telev_rtpfmt, 48'000, 1, "0-15");
    return outcome_of(error | sdp_media_set_lattr(media, true, sdp_attr_ptime, "%d", int{kPacketTime / 1ms}));
  });
}

// The library wants the last line ended too.
bool decode_sdp(sdp_session* session, std::string_view body, bool is_offer) {
  std::string lines = std::string{body} + "\r\n";
  mbuf buffer{reinterpret_cast<uint8_t*>(lines.data()), lines.size(), 0, lines.size()};
  return sdp_decode(session, &buffer, is_offer) == 0;
}

}  // namespace

Result<> MediaLeg::open(const sa& local, bool is_encrypted) {
  return make(socket_, rtp_listen, IPPROTO_UDP, &local, kFirstRtpPort, kLastRtpPort, false,
              kHandler<&MediaLeg::receive>, nullptr, this)
      .and_then([&] {
        udp_sockbuf_set(static_cast<udp_sock*>(rtp_sock(socket_.get())), kSocketBytes);
        return describe(session_, media_, *rtp_local(socket_.get()), is_encrypted);
      })
      .and_then([&] { return is_encrypted ? secure_.emplace().open(socket_.get(), media_) : Result<>{}; });
}

// The library forgets the other side before it reads its SDP, so that is tried on a copy of the session.
Result<> MediaLeg::judge(std::string_view body) const {
  Owned<sdp_session> session;
  sdp_media* media = nullptr;
  if (!describe(session, media, *rtp_local(socket_.get()), secure_.has_value()) ||
      !decode_sdp(session.get(), agreed_, true) || !decode_sdp(session.get(), body, true))
    return fail("its SDP cannot be read");
  if (sdp_media_rport(media) == 0) {
    return secure_ ? fail("its sound is not encrypted; turn SRTP on at the provider, or use --transport udp")
                   : fail("it offers no plain RTP; for SRTP use --transport tls");
  }
  if (find_format(media, std::nullopt) == nullptr) return fail("it offers neither G.711 nor Opus");
  if (secure_ && !SecureRtp::choose(media)) return fail("it has no SRTP key for AES_CM_128 without an MKI");
  return {};
}

Result<> MediaLeg::take_sdp(std::string_view body, bool is_offer) {
  if (Result<> judged = judge(body); !judged) return judged;
  if (!decode_sdp(session_.get(), body, is_offer) || !use(std::nullopt)) {
    decode_sdp(session_.get(), agreed_, true);
    return fail("its answer does not fit the offer");
  }
  agreed_ = body;
  const sa* address = sdp_media_raddr(media_);
  const bool has_moved = sa_isset(address, SA_ALL) && !sa_cmp(address, &peer_, SA_ALL);
  if (has_moved) peer_ = *address;
  if (has_moved || sdp_media_rformat(media_, telev_rtpfmt) == nullptr) keypad_.note_new_offer();
  out_.set_on_hold(is_on_hold());
  const std::optional<SecureRtp::Crypto> crypto = SecureRtp::choose(media_);
  if (!secure_ || !crypto) return {};
  if (is_offer && (has_moved || secure_->is_new(*crypto))) secure_->renew_key();
  return secure_->agree(*crypto);
}

void MediaLeg::prepare_to_move() {
  if (secure_) secure_->renew_key();
}

// Older exchanges say so with the address 0.0.0.0 (RFC 3264, 8.4).
bool MediaLeg::is_on_hold() const {
  return (sdp_media_dir(media_) & SDP_SENDONLY) == 0 || !sa_isset(sdp_media_raddr(media_), SA_ALL);
}

bool MediaLeg::use(std::optional<LineCodec> wanted) {
  const sdp_format* format = find_format(media_, wanted);
  const std::optional<LineCodec> codec = format != nullptr ? codec_of(*format) : std::nullopt;
  if (!codec) return false;
  payload_type_ = static_cast<uint8_t>(format->pt);
  if (std::exchange(codec_, *codec) != *codec) out_.change_codec(*codec);
  return true;
}

void MediaLeg::send(ByteView packet) {
  timestamp_ += static_cast<uint32_t>(format_of(codec_).clock_rate * kPacketTime / 1s);
  const sa* to = sdp_media_raddr(media_);
  if (is_on_hold()) return;
  const Owned<mbuf> buffer{mbuf_alloc(RTP_HEADER_SIZE + packet.size() + kRoomForSrtp)};
  if (mbuf_fill(buffer.get(), 0, RTP_HEADER_SIZE) != 0) return;
  mbuf_write_mem(buffer.get(), packet.data(), packet.size());
  buffer->pos = RTP_HEADER_SIZE;
  rtp_send(socket_.get(), to, false, std::exchange(is_first_, false), payload_type_, timestamp_,
           buffer.get());
}

void MediaLeg::receive(const sa* from, const rtp_header* header, mbuf* payload) {
  if (!secure_ && !sa_cmp(from, sdp_media_raddr(media_), SA_ADDR)) return;
  const Instant before = std::exchange(heard_at_, api_now());
  const bool follows = latest_ && latest_->ssrc == header->ssrc;
  const bool is_overtaken = follows && static_cast<uint16_t>(latest_->seq - header->seq) < kMostReordering;
  const int step = follows && !is_overtaken ? static_cast<uint16_t>(header->seq - latest_->seq) : 0;
  // An exchange may also jump to other numbers, with no time between them.
  if (step > kPacketsOfAKey) out_.note_loss(std::min<Duration>((step - 1) * kPacketTime, heard_at_ - before));
  if (step > 1 && step <= kPacketsOfAKey) out_.note_short_loss(static_cast<size_t>(step - 1));
  if (!is_overtaken) latest_ = *header;
  const sdp_format* format = sdp_media_lformat(media_, header->pt);
  // Comfort noise, or a key.
  if (!is_overtaken && (format == nullptr || !codec_of(*format))) out_.note_pause();
  if (format == nullptr) return;
  if (str_casecmp(format->name, telev_rtpfmt) == 0)
    return keypad_.take_event(heard_at_, header->ts, rest_of(payload));

  // The meeting is spared the music of an exchange that has put it on hold.
  const bool is_held = is_on_hold() || sdp_media_dir(media_) != SDP_SENDRECV;
  const std::optional<LineCodec> codec = codec_of(*format);
  if (is_overtaken || is_held || !codec || (codec != codec_ && !use(codec))) return;
  out_.take_sound(rest_of(payload));
  keypad_.take_sound(heard_at_, codec_, rest_of(payload));
}

}  // namespace tidemesh::phone
