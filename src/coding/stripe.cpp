#include "coding/stripe.h"

#include <algorithm>
#include <cmath>

namespace tidemesh::stripe {
namespace {

// Of the 2% that a viewer may miss. At 2% loss, up to three symbols then take one for repair.
constexpr double kMostFailures = 0.003;
// A thumbnail costs little, and has so few frames that one is over 2% of two seconds' worth.
constexpr double kMostSmallFailures = 0.0005;
// More is a queue that overflows, which repair would only fill further.
constexpr double kMostLoss = 0.08;
// Half a second of speech and both pictures.
constexpr size_t kMostMessages = 64;
constexpr size_t kMostHeldBytes = 2 * Receiver::kMaxMessageBytes;
// About four seconds of a camera.
constexpr double kSymbolsRemembered = 1000;
// One that comes later has been sent again, or held back by a window, and a repair symbol would have served.
constexpr Duration kLongestOvertaking = 20ms;

double chance_of_losing_more(size_t than, size_t of, double loss) {
  double exactly = std::pow(1 - loss, static_cast<double>(of)), more = 1;
  for (size_t lost = 0; lost <= than; ++lost) {
    more -= exactly;
    exactly *= loss / (1 - loss) * static_cast<double>(of - lost) / static_cast<double>(lost + 1);
  }
  return more;
}

// Never more than the symbols themselves, or two, which bounds what all paths carry together.
size_t repair_for(size_t symbols, double loss) {
  if (symbols == 1 && loss * loss > kMostSmallFailures) return 2;
  size_t repair = 0;
  while (repair < symbols && chance_of_losing_more(repair, symbols + repair, loss) > kMostFailures) ++repair;
  return repair;
}

}  // namespace

std::vector<Bytes> Sender::cut(ByteView message, double loss) {
  const Layout layout{message.size()};
  std::vector<Bytes> symbols;
  for (size_t place = 0; place < layout.generations; ++place) {
    const size_t size = layout.symbols_in(place);
    const ByteView rest = message.subspan(layout.first_symbol_of(place) * layout.symbol_bytes);
    const Generation generation{size, layout.symbol_bytes,
                                rest.first(std::min(rest.size(), size * layout.symbol_bytes))};
    const size_t count = size + repair_for(size, std::clamp(loss, 0.0, kMostLoss));
    for (size_t seed = 0; seed < count; ++seed) {
      Bytes& symbol = symbols.emplace_back();
      Writer out{symbol};
      out.u16(next_symbol_++);
      out.u16(next_message_);
      out.varint(message.size());
      out.u8(static_cast<uint8_t>(place));
      out.u8(static_cast<uint8_t>(seed));
      symbol.resize(symbol.size() + layout.symbol_bytes);
      generation.encode(coefficients_from_seed(static_cast<uint16_t>(seed), size),
                        MutableBytes{symbol}.last(layout.symbol_bytes));
    }
  }
  ++next_message_;
  return symbols;
}

std::optional<Bytes> Receiver::add(Instant now, ByteView symbol) {
  piece_.reset();
  time_to_whole_ = {};
  Reader in{symbol};
  const uint16_t serial = in.u16(), number = in.u16();
  const uint64_t bytes = in.varint();
  const uint8_t place = in.u8(), seed = in.u8();
  if (!in.ok() || bytes == 0 || bytes > kMaxMessageBytes) return std::nullopt;
  const Layout layout{static_cast<size_t>(bytes)};
  if (place >= layout.generations || in.rest().size() != layout.symbol_bytes) return std::nullopt;
  count(now, serial);

  Message& message = find(now, number, static_cast<size_t>(bytes));
  if (message.bytes != bytes || message.generations.empty()) return std::nullopt;
  std::optional<Generation>& generation = message.generations[place];
  if (!generation) generation.emplace(layout.symbols_in(place), layout.symbol_bytes);
  generation->absorb(coefficients_from_seed(seed, generation->size()), in.rest());
  if (!std::ranges::all_of(message.generations, [](const auto& each) { return each && each->complete(); })) {
    const size_t at = layout.first_symbol_of(place) + seed, offset = at * layout.symbol_bytes;
    if (seed < generation->size() && offset < message.bytes)
      piece_ = {number, message.bytes, at, offset,
                in.rest().first(std::min(layout.symbol_bytes, message.bytes - offset))};
    return std::nullopt;
  }
  Bytes whole;
  for (const std::optional<Generation>& each : message.generations) Writer{whole}.bytes(each->data());
  whole.resize(message.bytes);
  message.generations.clear();
  time_to_whole_ = now - message.begun_at;
  return whole;
}

// A symbol that is still on its way no longer counts as missed, so its coming must take nothing off.
void Receiver::forget_loss() {
  expected_ = kWeightOfGuess;
  missed_ = kUsualLoss * expected_;
  overtaken_at_.fill(kLongAgo);
}

// Paths overtake each other, so one that was counted as missed may yet come.
void Receiver::count(Instant now, uint16_t symbol) {
  const int gap = static_cast<int16_t>(symbol - next_symbol_);
  if (gap < 0 && gap > -kSymbolsRemembered) {
    if (gap >= -kLongestGap && now < overtaken_at_[symbol % kLongestGap] + kLongestOvertaking) --missed_;
    return;
  }
  const int skipped = std::abs(gap) > kLongestGap ? 0 : gap;
  for (int i = 0; i < skipped; ++i) overtaken_at_[(next_symbol_ + i) % kLongestGap] = now;
  next_symbol_ = symbol + 1;
  const double kept = 1 - 1 / kSymbolsRemembered;
  missed_ = missed_ * kept + skipped;
  expected_ = expected_ * kept + skipped + 1;
}

Receiver::Message& Receiver::find(Instant now, uint16_t number, size_t bytes) {
  const auto found = std::find_if(messages_.rbegin(), messages_.rend(),
                                  [&](const Message& each) { return each.number == number; });
  if (found != messages_.rend()) return *found;
  size_t held = bytes;
  for (const Message& each : messages_) held += each.bytes;
  for (; messages_.size() >= kMostMessages || held > kMostHeldBytes; messages_.pop_front())
    held -= messages_.front().bytes;
  return messages_.emplace_back(
      Message{number, bytes, now, std::vector<std::optional<Generation>>(Layout{bytes}.generations)});
}

}  // namespace tidemesh::stripe
