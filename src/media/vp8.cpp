// VP8's frame header (RFC 6386) and its RTP payload (RFC 7741).

#include "media/vp8.h"

#include <algorithm>

#include "media/rtp.h"

namespace tidemesh::media {
namespace {

constexpr size_t kTagBytes = 3;
constexpr uint8_t kInterFrame = 0x01;  // in the tag
constexpr std::array<uint8_t, 3> kStartCode{0x9d, 0x01, 0x2a};

// The first byte of an RTP payload.
constexpr uint8_t kExtended = 0x80;
constexpr uint8_t kStartsPartition = 0x10;
constexpr uint8_t kPartitionIndex = 0x07;

// VP8's arithmetic decoder, for the header only, where every bit has even odds.
class HeaderBits {
 public:
  explicit HeaderBits(ByteView partition) : reader_(partition), value_(reader_.u8() << 8) {
    value_ |= reader_.u8();
  }

  bool flag() {
    const unsigned split = 1 + (range_ - 1) / 2;
    const bool set = value_ >= split << 8;
    value_ -= set ? split << 8 : 0;
    range_ = set ? range_ - split : split;
    for (; range_ < 128; range_ <<= 1) {
      value_ <<= 1;
      if (++shifts_ % 8 == 0) value_ |= reader_.u8();
    }
    return set;
  }

  bool any_set(int count) {
    bool any = false;
    for (; count > 0; --count) any |= flag();
    return any;
  }
  void skip(int count) { any_set(count); }
  void skip_optional(int fields, int bits_each) {
    for (; fields > 0; --fields) skip(flag() ? bits_each : 0);
  }

 private:
  Reader reader_;
  unsigned value_;
  unsigned range_ = 255;
  unsigned shifts_ = 0;
};

// Whether an inter frame leaves anything behind in the decoder. The header is the only witness, since
// neither IVF nor ffmpeg's RTP says which layer a frame is in.
bool changes_decoder(ByteView first_partition) {
  HeaderBits bits{first_partition};
  if (bits.flag() && bits.any_set(2)) return true;  // new segments
  bits.skip(10);                                    // the loop filter
  // Its adjustments do last, but an encoder that makes frames to be dropped repeats them in every one.
  if (bits.flag() && bits.flag()) bits.skip_optional(8, 7);
  bits.skip(9);                      // partitions, and the quantiser
  bits.skip_optional(5, 5);          // its adjustments
  if (bits.any_set(6)) return true;  // replaces, or copies to, the golden or the alternate picture
  bits.skip(2);                      // their sign biases
  return bits.any_set(2);            // keeps its probabilities, or replaces the last picture
}

Result<Role> inspect(ByteView frame) {
  if (vp8_picture_size(frame)) return Role::key;
  if (frame.size() > kTagBytes && (frame[0] & kInterFrame)) {
    const size_t partition_bytes = (frame[0] | frame[1] << 8 | frame[2] << 16) >> 5;
    if (partition_bytes > 0 && partition_bytes <= frame.size() - kTagBytes) {
      return changes_decoder(frame.subspan(kTagBytes, partition_bytes)) ? Role::reference : Role::disposable;
    }
  }
  return fail("a frame is not VP8; with ffmpeg, encode it with -c:v libvpx");
}

void skip_extension(Reader& reader) {
  const uint8_t present = reader.u8();
  if ((present & 0x80) && (reader.u8() & 0x80)) reader.u8();  // a picture id of one or two bytes
  if (present & 0x40) reader.u8();                            // the base layer's index
  if (present & 0x30) reader.u8();                            // the layer, and the key frame's index
}

Result<> unpack(ByteView payload, Bytes& frame) {
  Reader reader{payload};
  const uint8_t flags = reader.u8();
  if (flags & kExtended) skip_extension(reader);
  const bool starts_frame = (flags & (kStartsPartition | kPartitionIndex)) == kStartsPartition;
  if (reader.empty() || starts_frame != frame.empty()) {
    return fail("a packet is not VP8; with ffmpeg, encode it with -c:v libvpx");
  }
  Writer{frame}.bytes(reader.rest());
  return {};
}

std::vector<Bytes> pack(ByteView frame) {
  std::vector<Bytes> payloads;
  for (Reader reader{frame}; !reader.empty();) {
    Bytes payload{payloads.empty() ? kStartsPartition : uint8_t{0}};
    Writer{payload}.bytes(reader.bytes(std::min(reader.rest().size(), kMaxRtpPayloadBytes - 1)));
    payloads.push_back(std::move(payload));
  }
  return payloads;
}

}  // namespace

const Format kVp8{Codec::vp8, Track::video, "VP8", 90'000, 96, "VP8/90000", "", unpack, pack, inspect};

std::optional<PictureSize> vp8_picture_size(ByteView frame) {
  Reader reader{frame};
  const bool key = !(reader.u8() & kInterFrame);
  reader.bytes(kTagBytes - 1);
  const bool marked = std::ranges::equal(reader.bytes(kStartCode.size()), kStartCode);
  const auto dimension = [&] { return static_cast<uint16_t>(reader.u16() & 0x3fff); };  // less its scaling
  const PictureSize size{dimension(), dimension()};
  return key && marked && reader.ok() ? std::optional{size} : std::nullopt;
}

}  // namespace tidemesh::media
