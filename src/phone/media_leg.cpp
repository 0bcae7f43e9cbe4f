#include "phone/media_leg.h"

#include "base/algorithms.h"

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

}  // namespace

Result<> MediaLeg::open(const sa& local, bool is_encrypted) {
  const auto describe = [&] {
    int error = sdp_media_add(&media_, session_.get(), sdp_media_audio, sa_port(rtp_local(socket_.get())),
                              is_encrypted ? sdp_proto_rtpsavp : sdp_proto_rtpavp);
    const auto add = [&](const char* id, const char* name, uint32_t rate, uint8_t channels,
                         const char* details) {
      error |= sdp_format_add(nullptr, media_, false, id, name, rate, channels, nullptr, nullptr, nullptr,
                              false, details);
    };
    for (const Format& each : kFormats) add(each.id, each.name, each.clock_rate, each.channels, nullptr);
    add("101", telev_rtpfmt, 8'000, 1, "0-15");
    add("110", telev_rtpfmt, 48'000, 1, "0-15");
    return outcome_of(error |
                      sdp_media_set_lattr(media_, true, sdp_attr_ptime, "%d", int{kPacketTime / 1ms}));
  };
  return make(socket_, rtp_listen, IPPROTO_UDP, &local, kFirstRtpPort, kLastRtpPort, false,
              kHandler<&MediaLeg::receive>, nullptr, this)
      .and_then([&] { return make(session_, sdp_session_alloc, &local); })
      .and_then(describe)
      .and_then([&] {
        return make(tones_, dtmf_dec_alloc, unsigned{kNarrowband}, 1u, kHandler<&MediaLeg::take_tone>, this);
      })
      .and_then([&] { return is_encrypted ? secure_.emplace().open(socket_.get(), media_) : Result<>{}; });
}

Result<> MediaLeg::take_sdp(mbuf* body, bool is_offer) {
  if (sdp_decode(session_.get(), body, is_offer) != 0) return fail("its SDP cannot be read");
  if (sdp_media_rport(media_) == 0) {
    return secure_ ? fail("its sound is not encrypted; turn SRTP on at the provider, or use --transport udp")
                   : fail("it offers no plain RTP; for SRTP use --transport tls");
  }
  has_key_events_ = sdp_media_rformat(media_, telev_rtpfmt) != nullptr;
  if (!use(std::nullopt)) return fail("it offers neither G.711 nor Opus");
  return secure_ ? secure_->agree() : Result<>{};
}

bool MediaLeg::use(std::optional<LineCodec> wanted) {
  for (const le* each = list_head(sdp_media_format_lst(media_, false)); each != nullptr; each = each->next) {
    const sdp_format& format = *static_cast<const sdp_format*>(each->data);
    const std::optional<LineCodec> codec = codec_of(format);
    if (!codec || (wanted && wanted != codec)) continue;
    payload_type_ = static_cast<uint8_t>(format.pt);
    if (std::exchange(codec_, *codec) != *codec) out_.change_codec(*codec);
    return true;
  }
  return false;
}

void MediaLeg::send(ByteView packet) {
  timestamp_ += static_cast<uint32_t>(format_of(codec_).clock_rate * kPacketTime / 1s);
  const sa* to = sdp_media_raddr(media_);
  if ((sdp_media_dir(media_) & SDP_SENDONLY) == 0 || !sa_isset(to, SA_ALL)) return;
  const Owned<mbuf> buffer{mbuf_alloc(RTP_HEADER_SIZE + packet.size() + kRoomForSrtp)};
  if (mbuf_fill(buffer.get(), 0, RTP_HEADER_SIZE) != 0) return;
  mbuf_write_mem(buffer.get(), packet.data(), packet.size());
  buffer->pos = RTP_HEADER_SIZE;
  rtp_send(socket_.get(), to, false, std::exchange(is_first_, false), payload_type_, timestamp_,
           buffer.get());
}

void MediaLeg::receive(const sa* from, const rtp_header* header, mbuf* payload) {
  if (!secure_ && !sa_cmp(from, sdp_media_raddr(media_), SA_ADDR)) return;
  is_alive_ = true;
  const sdp_format* format = sdp_media_lformat(media_, header->pt);
  if (format == nullptr) return;
  if (str_casecmp(format->name, telev_rtpfmt) == 0) return take_key_event(header->ts, rest_of(payload));

  const bool is_overtaken = latest_ && latest_->ssrc == header->ssrc &&
                            static_cast<uint16_t>(latest_->seq - header->seq) < kMostReordering;
  // The meeting is spared the music of an exchange that has put it on hold.
  const bool is_on_hold = sdp_media_dir(media_) != SDP_SENDRECV;
  const std::optional<LineCodec> codec = codec_of(*format);
  if (is_overtaken || is_on_hold || !codec || (codec != codec_ && !use(codec))) return;
  latest_ = *header;
  out_.take_sound(rest_of(payload));
  if (has_key_events_ || codec_ == LineCodec::opus) return;
  const std::vector<int16_t> samples = expand_g711(codec_, rest_of(payload));
  dtmf_dec_probe(tones_.get(), samples.data(), samples.size());
}

// All packets of one press carry the time of its beginning. The library's reader goes by their end marks
// instead, and so takes two like digits for one if those are lost.
void MediaLeg::take_key_event(uint32_t began_at, ByteView payload) {
  constexpr size_t kEventBytes = 4;
  constexpr size_t kEventsKept = 4;
  if (payload.size() < kEventBytes || contains(key_events_, std::pair{began_at, payload[0]})) return;
  if (key_events_.size() == kEventsKept) key_events_.erase(key_events_.begin());
  key_events_.emplace_back(began_at, payload[0]);
  out_.press(static_cast<char>(telev_code2digit(payload[0])));
}

}  // namespace tidemesh::phone
