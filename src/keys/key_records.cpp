#include "keys/key_records.h"

#include "base/overloaded.h"
#include "keys/key_ring.h"
#include "meeting/fields.h"

namespace tidemesh {
namespace {

static_assert(std::variant_size_v<KeyRecord> == kKindsOfKeyRecord);

// Whoever passes it on must fit it into a datagram.
constexpr size_t kMostSealedKeyBytes = 800;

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
                        [&](const ClosedKeyWant& m) { meeting::Packer{out}(m.run, m.listener, m.way_back); },
                        [&](const SealedKeys& m) { meeting::Packer{out}(m.run, m.way_back, m.keys); },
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
    case 4:
      record = ClosedKey{RunTag{in.u32()}, read_key_number(in)};
      break;
    case 5: {
      auto& m = record.emplace<ClosedKeyWant>();
      meeting::Unpacker{in}(m.run, m.listener, m.way_back);
      if (m.way_back.size() > ClosedKeyWant::kMostHops) in.reject();
      break;
    }
    case 6: {
      auto& m = record.emplace<SealedKeys>();
      meeting::Unpacker{in}(m.run, m.way_back, m.keys);
      if (m.way_back.size() > ClosedKeyWant::kMostHops || m.keys.rows.size() != 1 ||
          m.keys.cipher_text.size() > kMostSealedKeyBytes)
        in.reject();
      break;
    }
    default:
      in.reject();
  }
  return in.ok() ? std::optional{std::move(record)} : std::nullopt;
}

}  // namespace tidemesh
