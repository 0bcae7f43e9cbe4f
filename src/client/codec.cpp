#include "client/codec.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/algorithms.h"
#include "client/json.h"

namespace tidemesh::api {
namespace {

constexpr size_t kLengthBytes = sizeof(uint32_t);

template <typename M, typename Message>
concept Is = std::derived_from<std::remove_const_t<M>, Message>;

// Each message's layout is written once, as a list of fields that an Encoder or a Decoder walks.
template <typename Coder, typename M>
void fields(Coder& code, M& m) {
  // clang-format off
  if constexpr (std::is_empty_v<M>)            code();
  else if constexpr (Is<M, FrameInfo>)         code(m.key, m.layer, m.codec, m.refers_back, m.capture_lead);
  else if constexpr (Is<M, RateRange>)         code(m.min, m.max);
  else if constexpr (Is<M, Hello>)             code(m.version);
  else if constexpr (Is<M, SetCamera>)         code(m.range);
  else if constexpr (Is<M, SetMicrophone>)     code(m.on);
  else if constexpr (Is<M, Publish>)           code(m.track, m.info, m.handed_at, m.data);
  else if constexpr (Is<M, Watch>)             code(m.all_others, m.cameras);
  else if constexpr (Is<M, WatchTiles>)        code(m.all_others, m.tiles);
  else if constexpr (Is<M, WatchTiles::Tile>)  code(m.source, m.small);
  else if constexpr (Is<M, SetThumbnail>)      code(m.rate);
  else if constexpr (Is<M, SetSpeechLevel>)    code(m.level);
  else if constexpr (Is<M, RequestKeyFrame>)   code(m.source);
  else if constexpr (Is<M, Playback>)          code(m.delay_ms, m.dropped, m.lag_ms, m.streams);
  else if constexpr (Is<M, Playback::Stream>)  code(m.source, m.is_speech, m.state, m.played, m.missed);
  else if constexpr (Is<M, SetCap>)            code(m.cap);
  else if constexpr (Is<M, SetName>)           code(m.name);
  else if constexpr (Is<M, SetGuest>)          code(m.number, m.key, m.microphone, m.name);
  else if constexpr (Is<M, GuestSpeech>)       code(m.number, m.level, m.handed_at, m.data);
  else if constexpr (Is<M, GuestHand>)         code(m.number, m.up);
  else if constexpr (Is<M, GuestVote>)         code(m.number, m.question, m.choice);
  else if constexpr (Is<M, DropGuest>)         code(m.number);
  else if constexpr (Is<M, SetGuestLink>)      code(m.text);
  else if constexpr (Is<M, GuestGap>)          code(m.number, m.frames);
  else if constexpr (Is<M, Tally>)             code(m.number, m.is_whole);
  else if constexpr (Is<M, GetUnknownSpeech>)  code(m.end);
  else if constexpr (Is<M, UnknownSpeech>)     code(m.end, m.spans);
  else if constexpr (Is<M, UnknownSpan>)       code(m.source, m.from, m.to, m.is_alone, m.is_awaited);
  else if constexpr (Is<M, LoseGuest>)         code(m.number, m.heard_at);
  else if constexpr (Is<M, GuestPast>)         code(m.number, m.mutes, m.lowering, m.uncounted,
                                                    m.latest_question, m.captioner, m.few_copies);
  else if constexpr (Is<M, SpeakTo>)           code(m.audience);
  else if constexpr (Is<M, GuestSpeakTo>)      code(m.number, m.audience);
  else if constexpr (Is<M, GuestRoom>)         code(m.number, m.room, m.audience);
  else if constexpr (Is<M, RoomSpeech>)        code(m.frame.audience, m.frame);
  else if constexpr (Is<M, Removed>)           code(m.ids);
  else if constexpr (Is<M, GuestState>)        code(m.number, m.id, m.standing,
                                                    m.muted, m.held, m.hand, m.recorded,
                                                    m.question, m.choices, m.counted);
  else if constexpr (Is<M, Welcome>)           code(m.version, m.id, m.deadline, m.video, m.speech);
  else if constexpr (Is<M, Refused>)           code(m.request, m.reason);
  else if constexpr (Is<M, Published>)         code(m.stream, m.number);
  else if constexpr (Is<M, PlayFrame>)         code(m.source, m.stream, m.number, m.info,
                                                    m.sent_at, m.play_by, m.data);
  else if constexpr (Is<M, MissedFrames>)      code(m.source, m.stream, m.first, m.last);
  else if constexpr (Is<M, TargetRate>)        code(m.rate);
  else if constexpr (Is<M, FrameRateLimit>)    code(m.per_second);
  else if constexpr (Is<M, FrameSizeLimit>)    code(m.bytes);
  else if constexpr (Is<M, ThumbnailOnly>)     code(m.on);
  else if constexpr (Is<M, InvitationText>)    code(m.text);
  else if constexpr (Is<M, ClockReading>)      code(m.now);
  else if constexpr (Is<M, Attendance>)        code(m.csv);
  else if constexpr (Is<M, GetFile>)           code(m.transfer, m.offset, m.file);
  else if constexpr (Is<M, PutFile>)           code(m.transfer, m.size);
  else if constexpr (Is<M, FileData>)          code(m.transfer, m.offset, m.data);
  else if constexpr (Is<M, EndTransfer>)       code(m.transfer);
  else if constexpr (Is<M, Transfer>)          code(m.transfer, m.stage, m.bytes, m.text);
  else if constexpr (requires { m.json; })     code(m.json);
  else static_assert(sizeof(M) == 0, "list this message's fields");
  // clang-format on
}

template <typename T>
concept Plain = std::is_integral_v<T> || std::is_enum_v<T>;

class Encoder {
 public:
  explicit Encoder(Bytes& out) : writer_(out) {}
  void operator()(const auto&... values) { (put(values), ...); }

 private:
  template <typename T>
  void put(const T& value) {
    if constexpr (Plain<T>)
      writer_.bytes({reinterpret_cast<const uint8_t*>(&value), sizeof value});
    else
      fields(*this, value);
  }
  template <typename T>
  void put(const std::optional<T>& value) {
    (*this)(value.has_value(), value.value_or(T{}));
  }
  void put(Duration duration) { put(duration.count()); }
  void put(Instant instant) { put(instant.time_since_epoch()); }
  void put(Rate rate) { put(static_cast<uint32_t>(std::llround(std::clamp(rate.kbps(), 0.0, 1e9)))); }
  void put(const PeerId& id) { writer_.bytes(id.key); }
  void put(const Seed& key) { writer_.bytes(key); }
  void put(StreamId stream) { write_stream(writer_, stream); }

  // These run to the end of their message.
  void put(ByteView bytes) { writer_.bytes(bytes); }
  void put(const Bytes& bytes) { writer_.bytes(bytes); }
  void put(const std::string& text) {
    writer_.bytes({reinterpret_cast<const uint8_t*>(text.data()), text.size()});
  }
  void put(const Members& members) { put(members_to_json(members.all)); }
  void put(const Status& status) { put(status_to_json(status)); }
  template <typename T>
  void put(const std::vector<T>& items) {
    for (const T& item : items) put(item);
  }

  Writer writer_;
};

class Decoder {
 public:
  explicit Decoder(ByteView body) : reader_(body) {}
  void operator()(auto&... values) { (get(values), ...); }
  bool ended_well() const { return reader_.ok() && reader_.empty(); }

 private:
  template <typename T>
  void get(T& value) {
    if constexpr (Plain<T>)
      reader_.fill({reinterpret_cast<uint8_t*>(&value), sizeof value});
    else
      fields(*this, value);
  }
  template <typename T>
  void get(std::optional<T>& value) {
    bool present = false;
    (*this)(present, value.emplace());
    if (!present) value.reset();
  }
  void get(bool& flag) { flag = byte_up_to(true); }
  void get(Track& track) { track = byte_up_to(Track::thumbnail); }
  void get(Codec& codec) { codec = byte_up_to(kLastCodec); }
  void get(Duration& duration) {
    duration = std::clamp(Duration{static_cast<int64_t>(reader_.u64())}, kLongAgo.time_since_epoch(),
                          kNever.time_since_epoch());
  }
  void get(Instant& instant) {
    Duration since_boot;
    get(since_boot);
    instant = Instant{since_boot};
  }
  void get(Rate& rate) { rate = Rate::from_kbps(reader_.u32()); }
  void get(PeerId& id) { reader_.fill(id.key); }
  void get(Seed& key) { reader_.fill(key); }
  void get(StreamId& stream) { stream = read_stream(reader_); }

  void get(ByteView& bytes) { bytes = rest(); }
  void get(Bytes& bytes) {
    const ByteView view = rest();
    bytes.assign(view.begin(), view.end());
  }
  void get(std::string& text) { text = rest_as_text(); }
  void get(Members& members) { take(members_from_json(rest_as_text()), members.all); }
  void get(Status& status) { take(status_from_json(rest_as_text()), status); }
  template <typename T>
  void get(std::vector<T>& items) {
    while (!reader_.empty()) get(items.emplace_back());
  }

  template <typename T>
  T byte_up_to(T highest) {
    const uint8_t byte = reader_.u8();
    if (byte > static_cast<uint8_t>(highest)) reader_.reject();
    return static_cast<T>(byte);
  }
  template <typename T>
  void take(std::optional<T> parsed, T& out) {
    if (parsed)
      out = std::move(*parsed);
    else
      reader_.reject();
  }
  ByteView rest() { return reader_.bytes(reader_.rest().size()); }
  std::string_view rest_as_text() {
    const ByteView view = rest();
    return {reinterpret_cast<const char*>(view.data()), view.size()};
  }

  Reader reader_;
};

void encode_message(size_t index, const auto& message, Bytes& out) {
  const size_t start = out.size();
  Encoder{out}(uint32_t{0}, static_cast<uint8_t>(index + 1), message);
  const auto length = static_cast<uint32_t>(out.size() - start - kLengthBytes);
  std::memcpy(out.data() + start, &length, kLengthBytes);
}

template <typename Variant, size_t kIndex = 0>
Result<Variant> decode_message(uint8_t type, ByteView body) {
  if constexpr (kIndex == std::variant_size_v<Variant>) {
    return fail("there is no message of type {}; see docs/api.md", type);
  } else {
    if (type != kIndex + 1) return decode_message<Variant, kIndex + 1>(type, body);
    Variant message{std::in_place_index<kIndex>};
    Decoder decoder{body};
    decoder(std::get<kIndex>(message));
    if (!decoder.ended_well()) return fail("a message of type {} is malformed; see docs/api.md", type);
    return message;
  }
}

Result<> check(const auto&) { return {}; }

Result<> check(const SetCamera& request) {
  if (request.range && (request.range->min <= Rate{} || request.range->min > request.range->max)) {
    return fail("a camera's lowest rate must be above 0 and no more than its highest");
  }
  return {};
}

Result<> check(const Publish& request) {
  if (request.data.empty() || request.data.size() > kMaxFrameBytes) {
    return fail("a frame must have 1 to {} bytes, not {}", kMaxFrameBytes, request.data.size());
  }
  if (request.info.layer > 3) return fail("a frame's layer must be 0 to 3");
  if (request.info.capture_lead < 0s || request.info.capture_lead > 1s) {
    return fail("a frame's capture lead must be 0 to 1 s");
  }
  return {};
}

Result<> check(const Watch& request) {
  if (request.cameras.size() > kMaxWatchedCameras) return fail("list at most {} cameras", kMaxWatchedCameras);
  return {};
}

Result<> check(const WatchTiles& request) { return check(watch_of(request)); }

Result<> check(const SetSpeechLevel& request) {
  if (request.level > kSilentLevel) return fail("a level must be 0 to {} dB below full scale", kSilentLevel);
  return {};
}

Result<> check(const GuestSpeech& request) {
  constexpr size_t kMostBytes = 1275;  // the largest frame of Opus
  if (request.data.size() > kMostBytes) return fail("a guest's speech may have at most {} bytes", kMostBytes);
  return check(SetSpeechLevel{request.level});
}

Result<> check(const SetThumbnail& request) {
  if (request.rate > kMaxThumbnailRate)
    return fail("a thumbnail may have at most {} kbit/s", kMaxThumbnailRate.kbps());
  return {};
}

Result<> check(const Playback& request) {
  if (request.streams.size() > Playback::kMostStreams)
    return fail("list at most {} streams", Playback::kMostStreams);
  return {};
}

Result<> check(const SetCap& request) {
  if (request.cap && *request.cap < kMinCap) return fail("a cap must be at least {} kbit/s", kMinCap.kbps());
  return {};
}

Result<> check(const SetName& request) {
  if (request.name.size() > kMaxNameBytes) return fail("a name may have at most {} bytes", kMaxNameBytes);
  return {};
}

WatchTiles tiles_of(const Watch& watch) {
  WatchTiles request{watch.all_others};
  for (const PeerId& source : watch.cameras) request.tiles.push_back({source, contains(watch.small, source)});
  return request;
}

}  // namespace

Watch watch_of(const WatchTiles& request) {
  Watch watch{.all_others = request.all_others, .takes_thumbnails = true};
  for (const auto& [source, small] : request.tiles) {
    watch.cameras.push_back(source);
    if (small) watch.small.push_back(source);
  }
  return watch;
}

void encode(const Request& request, Bytes& out) {
  if (const auto* watch = get_if<Watch>(&request); watch && watch->takes_thumbnails)
    return encode(Request{tiles_of(*watch)}, out);
  std::visit([&](const auto& message) { encode_message(request.index(), message, out); }, request);
}

void encode(const Notice& notice, Bytes& out) {
  std::visit([&](const auto& message) { encode_message(notice.index(), message, out); }, notice);
}

void encode_frame(const PlayFrame& frame, Bytes& out) { encode_message(Notice{Frame{}}.index(), frame, out); }

Result<Request> decode_request(ByteView message) {
  Result<Request> request = decode_message<Request>(message[0], message.subspan(1));
  if (!request) return request;
  const Result<> checked = std::visit([](const auto& m) { return check(m); }, *request);
  if (!checked) return tl::unexpected{checked.error()};
  return request;
}

Result<Notice> decode_notice(ByteView message) {
  return decode_message<Notice>(message[0], message.subspan(1));
}

MutableBytes Splitter::prepare(size_t count) {
  if (begin_ > 0) std::memmove(buffer_.data(), buffer_.data() + begin_, end_ - begin_);
  end_ -= std::exchange(begin_, 0);
  if (buffer_.size() < end_ + count) buffer_.resize(end_ + count);
  return MutableBytes{buffer_}.subspan(end_, count);
}

void Splitter::append(ByteView bytes) {
  std::ranges::copy(bytes, prepare(bytes.size()).begin());
  commit(bytes.size());
}

std::optional<ByteView> Splitter::next() {
  Reader reader{ByteView{buffer_}.subspan(begin_, end_ - begin_)};
  const size_t length = reader.u32();
  if (!reader.ok()) return std::nullopt;
  broken_ = length == 0 || length > max_message_bytes_;
  if (broken_ || reader.rest().size() < length) return std::nullopt;
  begin_ += kLengthBytes + length;
  return reader.bytes(length);
}

}  // namespace tidemesh::api
