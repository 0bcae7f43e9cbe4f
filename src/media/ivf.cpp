#include "media/ivf.h"

#include <algorithm>

#include "media/vp9.h"

namespace tidemesh::media {
namespace {

constexpr size_t kHeaderBytes = 32;
constexpr std::array<uint8_t, 4> kSignature{'D', 'K', 'I', 'F'};
constexpr std::array<uint8_t, 4> kVp8Code{'V', 'P', '8', '0'};
constexpr std::array<uint8_t, 4> kVp9Code{'V', 'P', '9', '0'};
constexpr double kLatestSeconds = 1e10;  // so that any time fits a Duration

void write_header(Writer& writer, bool is_vp9, ByteView key_frame) {
  const PictureSize size = (is_vp9 ? vp9_picture_size : vp8_picture_size)(key_frame).value_or(PictureSize{});
  writer.bytes(kSignature);
  writer.u16(0);  // version
  writer.u16(kHeaderBytes);
  writer.bytes(is_vp9 ? kVp9Code : kVp8Code);
  writer.u16(size.width);
  writer.u16(size.height);
  writer.u32(1000);  // times are in units of 1/1000 s
  writer.u32(1);
  writer.u64(0);  // the number of frames is not known
}

}  // namespace

void IvfReader::append(ByteView bytes) { Writer{unread_}.bytes(bytes); }

Result<> IvfReader::read_header() {
  Reader reader{unread_};
  const bool signed_ivf = std::ranges::equal(reader.bytes(4), kSignature);
  reader.u16();  // version
  if (!signed_ivf || reader.u16() != kHeaderBytes)
    return fail("it is not IVF; with ffmpeg, write it with -f ivf");
  if (!std::ranges::equal(reader.bytes(4), kVp8Code)) {
    return fail("IVF is supported with VP8 only; with ffmpeg, encode it with -c:v libvpx");
  }
  reader.u32();  // the picture's size, which key frames repeat
  const double denominator = reader.u32();
  const double numerator = reader.u32();
  if (denominator == 0) return fail("its header is damaged: it has no time base");
  seconds_per_tick_ = numerator / denominator;
  unread_.erase(unread_.begin(), unread_.begin() + kHeaderBytes);
  return {};
}

Result<std::optional<FeedFrame>> IvfReader::next() {
  if (!seconds_per_tick_) {
    if (unread_.size() < kHeaderBytes) return std::nullopt;
    if (const Result<> header = read_header(); !header) return tl::unexpected{header.error()};
  }
  Reader reader{unread_};
  const size_t size = reader.u32();
  if (size > kMaxFrameBytes)
    return fail("a frame has {} bytes, and the most is {}; lower the bit rate", size, kMaxFrameBytes);
  const double seconds = static_cast<double>(static_cast<int64_t>(reader.u64())) * *seconds_per_tick_;
  const ByteView data = reader.bytes(size);
  if (!reader.ok()) return std::nullopt;

  const Result<Role> role = kVp8.inspect(data);
  if (!role) return tl::unexpected{role.error()};
  FeedFrame frame{{data.begin(), data.end()}, *role, from_seconds(std::clamp(seconds, 0.0, kLatestSeconds))};
  unread_.erase(unread_.begin(), unread_.end() - std::ssize(reader.rest()));
  return frame;
}

Result<> IvfReader::finish() const {
  if (!seconds_per_tick_) return fail("it ended before an IVF header; check the program that writes it");
  if (!unread_.empty()) return fail("it ended in the middle of a frame");
  return {};
}

Result<Bytes> IvfWriter::write(const Format& format, ByteView frame, Instant captured) {
  if (format.codec != Codec::vp8 && format.codec != Codec::vp9) {
    return fail("this camera sends {}, and IVF holds only VP8 or VP9; use --video PORT instead", format.name);
  }
  if (format_ && format_ != &format)
    return fail("the source changed from {} to {}; start watching again", format_->name, format.name);
  Bytes bytes;
  Writer writer{bytes};
  if (!origin_) {
    write_header(writer, format.codec == Codec::vp9, frame);
    format_ = &format;
    origin_ = captured;
  }
  last_ms_ = std::max(last_ms_ + 1, (captured - *origin_) / 1ms);
  writer.u32(static_cast<uint32_t>(frame.size()));
  writer.u64(last_ms_);
  writer.bytes(frame);
  return bytes;
}

}  // namespace tidemesh::media
