#include "media/screen.h"

#include <algorithm>

namespace tidemesh::media {
namespace {

constexpr uint32_t kSignature = 'T' | 'M' << 8 | 'S' << 16 | '1' << 24;
constexpr int kMaxSidePx = 4096;

}  // namespace

bool is_screen(const PlayFrame& frame) {
  return frame.info.codec == Codec::opaque && track_of(frame.stream) == Track::video &&
         Reader{frame.data}.u32() == kSignature;
}

std::optional<ScreenFrame> read_screen_frame(ByteView data) {
  Reader from{data};
  if (from.u32() != kSignature) return std::nullopt;
  ScreenFrame frame{.share = from.u16(), .width = from.u16(), .height = from.u16()};
  if (std::min(frame.width, frame.height) < 1 || std::max(frame.width, frame.height) > kMaxSidePx)
    return std::nullopt;
  int uncovered = frame.columns() * frame.rows();
  frame.versions = from.bytes(static_cast<size_t>(uncovered));
  while (!from.empty()) {
    const ScreenPatch patch{from.u8() == 1, from.u8(), from.u8(),
                            from.u8(),      from.u8(), from.bytes(from.u16())};
    uncovered -= patch.columns * patch.rows;
    const bool inside =
        patch.column + patch.columns <= frame.columns() && patch.row + patch.rows <= frame.rows();
    if (!inside || patch.columns * patch.rows == 0 || uncovered < 0) return std::nullopt;
    frame.patches.push_back(patch);
  }
  return from.ok() ? std::optional{std::move(frame)} : std::nullopt;
}

Bytes write_screen_frame(const ScreenFrame& frame) {
  Bytes data;
  Writer to{data};
  to.u32(kSignature);
  for (const int each : {int{frame.share}, frame.width, frame.height}) to.u16(static_cast<uint16_t>(each));
  to.bytes(frame.versions);
  for (const ScreenPatch& patch : frame.patches) {
    for (const int each : {int{patch.sharp}, patch.column, patch.row, patch.columns, patch.rows})
      to.u8(static_cast<uint8_t>(each));
    to.u16(static_cast<uint16_t>(patch.file.size()));
    to.bytes(patch.file);
  }
  return data;
}

}  // namespace tidemesh::media
