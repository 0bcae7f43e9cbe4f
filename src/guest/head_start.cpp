#include "guest/head_start.h"

#include <algorithm>

namespace tidemesh::guest {
namespace {

constexpr size_t kBytesBeforeSeal = 6;  // of a Publish: its kind, track and number
// Both sizes of a picture, and the next, which another lane may bring first.
constexpr size_t kMostFrames = 3;
// One that comes to nothing keeps its place. That bounds what a guest can have passed on beyond its target.
constexpr Duration kHeldFor = 5s;

}  // namespace

std::vector<HeadStart::Early> HeadStart::add(Instant now, RunTag run, const stripe::Piece& piece,
                                             const Vet& vet) {
  Coming* frame = find(now, piece);
  if (!frame || (frame->pieces >> piece.place & 1)) return {};
  frame->pieces |= 1u << piece.place;
  std::ranges::copy(piece.bytes, MutableBytes{frame->bytes}.subspan(piece.offset).begin());
  const std::optional<Request> first = piece.place == 0 ? decode_request(piece.bytes) : std::nullopt;
  const Publish* begun = first ? get_if<Publish>(&*first) : nullptr;
  if (const std::optional<PlainFrame> claim = begun ? vet(*begun) : std::nullopt) {
    frame->header = header_of(stream_of(run, begun->track), begun->number, *claim,
                              piece.message_bytes - kBytesBeforeSeal);
    frame->sent_at = claim->sent_at;
  }
  return frame->header ? take_symbols(*frame) : std::vector<Early>{};
}

bool HeadStart::confirm(const Publish& whole) {
  const auto found = std::ranges::find_if(frames_, [&](const Coming& each) {
    return each.header && track_of(each.header->stream) == whole.track && each.header->number == whole.number;
  });
  if (found == frames_.end() || found->header->sealed_bytes != whole.sealed.size()) return false;
  const size_t piece_bytes = Layout{found->bytes.size()}.symbol_bytes;
  for (size_t at = kBytesBeforeSeal; at < found->bytes.size(); ++at) {
    if (found->bytes[at] != whole.sealed[at - kBytesBeforeSeal] && (found->pieces >> at / piece_bytes & 1))
      return false;
  }
  frames_.erase(found);
  return true;
}

HeadStart::Coming* HeadStart::find(Instant now, const stripe::Piece& piece) {
  const Layout layout{piece.message_bytes};
  if (layout.symbols < kLargeFrameSymbols || layout.generations > 1) return nullptr;
  while (!frames_.empty() && now > frames_.front().begun_at + kHeldFor) frames_.pop_front();
  const auto found = std::ranges::find(frames_, piece.message, &Coming::message);
  if (found != frames_.end()) return found->bytes.size() == piece.message_bytes ? &*found : nullptr;
  if (frames_.size() == kMostFrames) return nullptr;
  return &frames_.emplace_back(Coming{piece.message, now, Bytes(piece.message_bytes)});
}

// The frame is cut wider than its message was, so a symbol needs two or three pieces.
std::vector<HeadStart::Early> HeadStart::take_symbols(Coming& frame) {
  const size_t piece_bytes = Layout{frame.bytes.size()}.symbol_bytes;
  const Layout layout = frame.header->layout();
  std::vector<Early> symbols;
  for (uint8_t place = 0; place + 1u < layout.symbols; ++place) {
    const size_t from = kBytesBeforeSeal + place * layout.symbol_bytes;
    const uint32_t needed =
        (2u << (from + layout.symbol_bytes - 1) / piece_bytes) - (1u << from / piece_bytes);
    if ((frame.given >> place & 1) || (frame.pieces & needed) != needed) continue;
    frame.given |= 1u << place;
    symbols.push_back({frame.sent_at,
                       {.frame = *frame.header,
                        .seed = place,
                        .coefficients = coefficients_from_seed(place, layout.symbols),
                        .payload = ByteView{frame.bytes}.subspan(from, layout.symbol_bytes)}});
  }
  return symbols;
}

}  // namespace tidemesh::guest
