#include "coding/stripe.h"

#include <algorithm>
#include <cmath>
#include <utility>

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
// A fifth of a second of speech and both pictures. An older one is late.
constexpr size_t kMessagesKept = 20;
// A message is short once later ones are coming, and none of its own symbols has for this long.
constexpr Duration kShortAfter = 4ms;
// More in a row are an outage, after which they are late.
constexpr int kMostLostWhole = 4;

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
  if (sent_.size() == kMessagesKept) sent_.pop_front();
  Sent& sent = sent_.emplace_back(Sent{next_message_++, {message.begin(), message.end()}, {}});
  const Layout layout{message.size()};
  std::vector<Bytes> symbols;
  for (size_t place = 0; place < layout.generations; ++place) {
    const size_t size = layout.symbols_in(place);
    sent.next_seeds.push_back(size + repair_for(size, std::clamp(loss, 0.0, kMostLoss)));
    write_symbols(sent, place, 0, sent.next_seeds.back(), symbols);
  }
  return symbols;
}

std::vector<Bytes> Sender::make_up(const Shortfall& shortfall) {
  std::vector<Bytes> symbols;
  const auto sent = std::ranges::find(sent_, shortfall.message, &Sent::number);
  if (sent == sent_.end() || shortfall.generation >= sent->next_seeds.size()) return symbols;
  const size_t size = Layout{sent->bytes.size()}.symbols_in(shortfall.generation);
  const size_t lacking = shortfall.symbols == 0 ? size : std::min<size_t>(shortfall.symbols, size);
  if (const size_t seed = std::exchange(sent->next_seeds[shortfall.generation], 0))
    write_symbols(*sent, shortfall.generation, seed, lacking + 1, symbols);
  return symbols;
}

void Sender::write_symbols(const Sent& message, size_t place, size_t first_seed, size_t count,
                           std::vector<Bytes>& out) {
  const Layout layout{message.bytes.size()};
  const size_t size = layout.symbols_in(place);
  const ByteView rest = ByteView{message.bytes}.subspan(layout.first_symbol_of(place) * layout.symbol_bytes);
  const Generation generation{size, layout.symbol_bytes,
                              rest.first(std::min(rest.size(), size * layout.symbol_bytes))};
  for (size_t seed = first_seed; seed < first_seed + count; ++seed) {
    Bytes& symbol = out.emplace_back();
    Writer header{symbol};
    header.u16(next_symbol_++);
    header.u16(message.number);
    header.varint(message.bytes.size());
    header.u8(static_cast<uint8_t>(place));
    header.u8(static_cast<uint8_t>(seed));
    symbol.resize(symbol.size() + layout.symbol_bytes);
    generation.encode(coefficients_from_seed(static_cast<uint16_t>(seed), size),
                      MutableBytes{symbol}.last(layout.symbol_bytes));
  }
}

std::optional<Bytes> Receiver::add(Instant now, ByteView symbol) {
  piece_.reset();
  shortfalls_.clear();
  time_to_whole_ = {};
  Reader in{symbol};
  const uint16_t serial = in.u16(), number = in.u16();
  const uint64_t bytes = in.varint();
  const uint8_t place = in.u8(), seed = in.u8();
  if (!in.ok() || bytes == 0 || bytes > kMaxMessageBytes) return std::nullopt;
  const Layout layout{static_cast<size_t>(bytes)};
  if (place >= layout.generations || in.rest().size() != layout.symbol_bytes) return std::nullopt;
  count(now, serial);
  find_shortfalls(now, number);

  Message& message = find(now, number, static_cast<size_t>(bytes));
  if (message.bytes != bytes || message.generations.empty()) return std::nullopt;
  message.heard_at = now;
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

void Receiver::find_shortfalls(Instant now, uint16_t number) {
  const int ahead = static_cast<int16_t>(number - newest_.value_or(number));
  for (int back = 1; back < ahead && ahead <= kMostLostWhole + 1; ++back)
    shortfalls_.push_back({static_cast<uint16_t>(number - back)});
  if (ahead >= 0) newest_ = number;
  for (Message& message : messages_) {
    if (message.is_asked_for || message.number == *newest_ || now < message.heard_at + kShortAfter) continue;
    message.is_asked_for = true;
    for (size_t place = 0; place < message.generations.size(); ++place) {
      const std::optional<Generation>& held = message.generations[place];
      const size_t lacking = Layout{message.bytes}.symbols_in(place) - (held ? held->rank() : 0);
      if (lacking > 0)
        shortfalls_.push_back({message.number, static_cast<uint8_t>(place), static_cast<uint8_t>(lacking)});
    }
  }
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
