#include "keys/key_records.h"

#include "base/overloaded.h"
#include "keys/key_ring.h"

namespace tidemesh {
namespace {

static_assert(std::variant_size_v<KeyRecord> == kKindsOfKeyRecord);

GivenKeys read_keys(Reader& in) {
  GivenKeys given;
  const size_t count = in.u8();
  if (count == 0 || count > KeyRing::kMostOfOneSource) in.reject();
  while (in.ok() && given.keys.size() < count) {
    given.keys.push_back(MediaKey::read(in));
    if (given.keys.back().run != given.keys.front().run) in.reject();
  }
  return given;
}

KeyReceipt read_receipt(Reader& in) {
  KeyReceipt receipt{RunTag{in.u32()}, read_key_number(in)};
  const size_t count = in.u8();
  if (count > meeting::BarrierNames::kMostListed + 1) in.reject();
  while (in.ok() && receipt.lacking.size() < count) receipt.lacking.push_back(in.u64());
  return receipt;
}

}  // namespace

Bytes encode(const KeyRecord& record) {
  Bytes bytes{static_cast<uint8_t>(kFirstKeyRecord + record.index())};
  Writer out{bytes};
  std::visit(Overloaded{[&](const GivenKeys& given) {
                          out.u8(static_cast<uint8_t>(given.keys.size()));
                          for (const MediaKey& key : given.keys) key.write(out);
                        },
                        [&](const KeyReceipt& receipt) {
                          out.u32(static_cast<uint32_t>(receipt.run));
                          out.varint(receipt.number);
                          out.u8(static_cast<uint8_t>(receipt.lacking.size()));
                          for (const meeting::EntryId name : receipt.lacking) out.u64(name);
                        },
                        [&](const auto& named) {
                          out.u32(static_cast<uint32_t>(named.run));
                          out.varint(named.number);
                        }},
             record);
  return bytes;
}

std::optional<KeyRecord> read_key_record(Reader& in) {
  KeyRecord record;
  switch (in.u8() - kFirstKeyRecord) {
    case 0:
      record = read_keys(in);
      break;
    case 1:
      record = read_receipt(in);
      break;
    case 2:
      record = KeyWant{RunTag{in.u32()}, read_key_number(in)};
      break;
    case 3:
      record = KeyWithheld{RunTag{in.u32()}, read_key_number(in)};
      break;
    default:
      in.reject();
  }
  return in.ok() ? std::optional{std::move(record)} : std::nullopt;
}

}  // namespace tidemesh
