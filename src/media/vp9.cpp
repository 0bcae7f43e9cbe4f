// VP9's uncompressed header (its specification, 6.2) and its RTP payload (RFC 9628).

#include "media/vp9.h"

#include <algorithm>

#include "media/rtp.h"

namespace tidemesh::media {
namespace {

// The frame marker, profile 0, a new frame and a key frame. Then two flags, and the sync code.
constexpr uint8_t kKeyFrameStart = 0x80;
constexpr uint8_t kStartMask = 0xfc;
constexpr std::array<uint8_t, 3> kSyncCode{0x49, 0x83, 0x42};

// The first byte of an RTP payload.
constexpr uint8_t kPredicted = 0x40;
constexpr uint8_t kBegins = 0x08;
constexpr uint8_t kEnds = 0x04;
constexpr uint8_t kHasStructure = 0x02;
// One spatial layer, whose size follows.
constexpr uint8_t kOneSize = 0x10;
constexpr size_t kMaxDescriptorBytes = 6;

std::vector<Bytes> pack(ByteView frame) {
  const std::optional<PictureSize> size = vp9_picture_size(frame);
  std::vector<Bytes> payloads;
  for (Reader reader{frame}; !reader.empty();) {
    const ByteView piece =
        reader.bytes(std::min(reader.rest().size(), kMaxRtpPayloadBytes - kMaxDescriptorBytes));
    const bool begins = payloads.empty();
    Writer writer{payloads.emplace_back()};
    writer.u8(static_cast<uint8_t>((size ? 0 : kPredicted) | (begins ? kBegins : 0) |
                                   (reader.empty() ? kEnds : 0) | (begins && size ? kHasStructure : 0)));
    if (begins && size) {
      writer.u8(kOneSize);
      for (const uint16_t side : {size->width, size->height}) {
        writer.u8(static_cast<uint8_t>(side >> 8));
        writer.u8(static_cast<uint8_t>(side));
      }
    }
    writer.bytes(piece);
  }
  return payloads;
}

}  // namespace

const Format kVp9{Codec::vp9, Track::video, "VP9", 90'000, 98, "VP9/90000", "", nullptr, pack, nullptr};

std::optional<PictureSize> vp9_picture_size(ByteView frame) {
  Reader reader{frame};
  const bool key = (reader.u8() & kStartMask) == kKeyFrameStart;
  const bool marked = std::ranges::equal(reader.bytes(kSyncCode.size()), kSyncCode);
  // Four bits of colour, each side less one, and four bits more.
  uint64_t bits = 0;
  for (const uint8_t byte : reader.bytes(5)) bits = bits << 8 | byte;
  const PictureSize size{static_cast<uint16_t>((bits >> 20) + 1), static_cast<uint16_t>((bits >> 4) + 1)};
  return key && marked && reader.ok() ? std::optional{size} : std::nullopt;
}

}  // namespace tidemesh::media
