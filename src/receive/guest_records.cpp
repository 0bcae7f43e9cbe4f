#include "receive/guest_records.h"

namespace tidemesh {
namespace {

constexpr uint8_t kSigner = 1;
constexpr uint8_t kOrder = 2, kKeeps = 0x80;

// Four bytes of these come round in three days.
using Ticks = std::chrono::duration<int64_t, std::ratio<64, 1'000'000>>;

Ticks ticks_of(Instant time) { return std::chrono::floor<Ticks>(time.time_since_epoch()); }

FrameHeader cut_narrow(FrameHeader header) {
  header.cut = Cut::narrow;
  return header;
}

Bytes dated_record(ByteView symbol_record, const Lifetime& lifetime) {
  Bytes record;
  record.reserve(symbol_record.size() + sizeof lifetime);
  Writer out{record};
  out.bytes(symbol_record);
  out.u32(static_cast<uint32_t>(ticks_of(lifetime.sent_at).count()));
  out.varint(static_cast<uint64_t>(std::chrono::floor<Ticks>(lifetime.lasts).count()));
  return record;
}

std::optional<DatedSymbol> read_dated_symbol(Reader& in, Instant hosts_now) {
  const std::optional<MediaRecord> record = read_media_record(in);
  const Symbol* symbol = record ? std::get_if<Symbol>(&*record) : nullptr;
  const Ticks about = ticks_of(hosts_now);
  const Ticks sent_at = about + Ticks{static_cast<int32_t>(in.u32() - static_cast<uint32_t>(about.count()))};
  const Ticks lasts{static_cast<uint32_t>(in.varint())};
  if (!symbol || !in.ok()) return std::nullopt;
  return DatedSymbol{*symbol, {Instant{sent_at}, lasts}};
}

std::optional<RelayOrder> read_order(Reader& in, Instant hosts_now) {
  const uint8_t first = in.u8();
  const size_t copies = first & ~kKeeps;
  if (copies > kMostCopiesOfAnOrder) return std::nullopt;
  RelayOrder order;
  order.keeps = (first & kKeeps) != 0;
  while (order.copies.size() < copies) order.copies.push_back({in.u16(), in.u16(), in.u32()});
  const ByteView rest = in.rest();
  if (!read_dated_symbol(in, hosts_now)) return std::nullopt;
  Writer{order.record}.bytes(rest.first(rest.size() - in.rest().size()));
  return order;
}

}  // namespace

DatedFrame::DatedFrame(const Sealed& frame, const Lifetime& lifetime)
    : frame_(cut_narrow(frame.header), frame.bytes), lifetime_(lifetime), records_(layout().generations) {
  for (size_t generation = 0; generation < records_.size(); ++generation)
    record(generation, layout().symbols_in(generation) - 1);
}

std::vector<SharedBytes> DatedFrame::records() const {
  std::vector<SharedBytes> all;
  for (size_t generation = 0; generation < records_.size(); ++generation)
    std::copy_n(records_[generation].begin(), layout().symbols_in(generation), std::back_inserter(all));
  return all;
}

SharedBytes DatedFrame::record(size_t generation, size_t place) {
  std::vector<SharedBytes>& made = records_[generation];
  while (made.size() <= place)
    made.push_back(
        share(dated_record(*frame_.plain_symbol(generation, static_cast<uint8_t>(made.size())), lifetime_)));
  return made[place];
}

Bytes order_record(const RelayOrder& order, ByteView dated_symbol) {
  Bytes record{kOrder, static_cast<uint8_t>(order.copies.size() | (order.keeps ? kKeeps : 0))};
  record.reserve(sizeof order + dated_symbol.size());
  Writer out{record};
  for (const auto& [link, number, tag] : order.copies) {
    out.u16(link);
    out.u16(number);
    out.u32(tag);
  }
  out.bytes(dated_symbol);
  return record;
}

Bytes signer_record(const Signer& signer) {
  Bytes record{kSigner};
  Writer out{record};
  write_stream(out, signer.stream);
  out.bytes(signer.id.key);
  return record;
}

std::optional<GuestRecord> read_guest_record(Reader& in, Instant hosts_now) {
  if (in.empty()) return std::nullopt;
  if (in.rest().front() == kSigner) {
    in.u8();
    Signer signer{read_stream(in)};
    in.fill(signer.id.key);
    return in.ok() ? std::optional{signer} : std::nullopt;
  }
  if (in.rest().front() != kOrder) return read_dated_symbol(in, hosts_now);
  in.u8();
  return read_order(in, hosts_now);
}

}  // namespace tidemesh
