#include "receive/guest_records.h"

namespace tidemesh {
namespace {

constexpr uint8_t kSigner = 1;

// Four bytes of these come round in three days.
using Ticks = std::chrono::duration<int64_t, std::ratio<64, 1'000'000>>;

Ticks ticks_of(Instant time) { return std::chrono::floor<Ticks>(time.time_since_epoch()); }

Bytes dated_record(ByteView symbol_record, const Lifetime& lifetime) {
  Bytes record;
  record.reserve(symbol_record.size() + sizeof lifetime);
  Writer out{record};
  out.bytes(symbol_record);
  out.u32(static_cast<uint32_t>(ticks_of(lifetime.sent_at).count()));
  out.varint(static_cast<uint64_t>(std::chrono::floor<Ticks>(lifetime.lasts).count()));
  return record;
}

}  // namespace

std::vector<Bytes> dated_records(const Assembly& frame, const Lifetime& lifetime) {
  std::vector<Bytes> records;
  for (size_t generation = 0; generation < frame.layout().generations; ++generation) {
    for (size_t place = 0; place < frame.layout().symbols_in(generation); ++place)
      records.push_back(dated_record(*frame.plain_symbol(generation, static_cast<uint8_t>(place)), lifetime));
  }
  return records;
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
  const std::optional<MediaRecord> record = read_media_record(in);
  const Symbol* symbol = record ? std::get_if<Symbol>(&*record) : nullptr;
  const Ticks about = ticks_of(hosts_now);
  const Ticks sent_at = about + Ticks{static_cast<int32_t>(in.u32() - static_cast<uint32_t>(about.count()))};
  const Ticks lasts{static_cast<uint32_t>(in.varint())};
  if (!symbol || !in.ok()) return std::nullopt;
  return DatedSymbol{*symbol, {Instant{sent_at}, lasts}};
}

}  // namespace tidemesh
